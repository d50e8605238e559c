package custody.core.zone;

import com.google.protobuf.StringValue;
import custody.api.Advert;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.Limits;
import custody.api.Policy;
import custody.api.Site;
import custody.api.UpdateDrainRequest;
import custody.core.Feature;
import custody.core.Key;
import custody.core.Refused;
import custody.core.log.AdoptPolicy;
import custody.lineage.StandbyNote;
import java.util.Objects;

/** What operators and peers change about a zone: its policy, drains, keys and neighbours. */
public record Governance(ZoneState zone, long timeMs) {
  /** The drain that would enforce a policy's {@code stay} rule. */
  public static DrainPlan.Builder eviction(Policy policy) {
    String reason = "policy " + policy.getVersion() + ", stay: " + policy.getStay();
    int length = Math.min(reason.codePointCount(0, reason.length()), Limits.REASON_CHARS / 2);
    return DrainPlan.newBuilder()
        .setId("policy-" + policy.getVersion())
        .setUnless(policy.getStay())
        .setReason(reason.substring(0, reason.offsetByCodePoints(0, length)));
  }

  void adopt(AdoptPolicy command) {
    Policy policy = command.getPolicy();
    zone.checkDecidedBy(policy.getVersion() - 1, true);
    if (command.hasEviction()) {
      startDrain(command.getEviction());
    }
    if (!policy.getStay().equals(zone.policy().getStay())) {
      cancelEvictionsExcept(command.getEviction().getPlan().getId());
    }
    zone.readvertise().setPolicy(policy);
  }

  /** A rule that has been replaced moves no more jobs. */
  private void cancelEvictionsExcept(String current) {
    for (DrainInfo drain : zone.drains().unfinished().toList()) {
      String id = drain.getPlan().getId();
      if (isEviction(id) && !id.equals(current)) {
        zone.drains()
            .update(
                UpdateDrainRequest.newBuilder()
                    .setId(id)
                    .setState(DrainInfo.State.CANCELLED)
                    .build(),
                timeMs);
      }
    }
  }

  public static boolean isEviction(String drain) {
    return drain.startsWith("policy-");
  }

  /** The leader has counted the jobs that it selects, unless it takes them all. */
  void startDrain(DrainInfo asked) {
    DrainPlan plan = asked.getPlan();
    if (zone.drains().find(plan.getId()) != null) {
      return;
    }
    zone.drains().checkRoom(plan, zone.format().has(Feature.DRAIN_LIMITS_APART));
    zone.routing().destinations(plan);
    long total = Drains.takesEverything(plan) ? zone.jobs().countHeld() : asked.getTotal();
    long bytes =
        Drains.takesEverything(plan) && zone.format().has(Feature.DRAIN_UNDO)
            ? zone.jobs().heldStateBytes()
            : asked.getTotalBytes();
    zone.drains()
        .start(
            asked.toBuilder().setTotal(total).setTotalBytes(bytes).setStartedMs(timeMs),
            zone.archive().tree().size());
    if (Drains.takesEverything(plan)) {
      zone.readvertise().setClosed(true);
    }
  }

  void reopen() {
    zone.drains()
        .unfinished()
        .map(DrainInfo::getPlan)
        .filter(Drains::takesEverything)
        .findFirst()
        .ifPresent(plan -> {
          throw Refused.notNow(
              "drain " + plan.getId() + " is emptying the zone; wait for it or cancel it");
        });
    zone.readvertise().setClosed(false).setEmptied(false);
  }

  void learnSite(Site site) {
    zone.trust().learn(site, zone.format());
    if (site.getName().equals(zone.name())) {
      zone.readvertise();
    }
  }

  void setRoster(String note) {
    if (learnRoster(zone.name(), note)) {
      zone.onDated(timeMs);
      zone.archive().append(zone.roster());
      zone.readvertise();
    } else if (!zone.roster().note().equals(note)) {
      throw Refused.notNow(
          "roster " + zone.roster().version() + " is in force; send a higher version");
    }
  }

  void setStandbys(String text, long sinkTimeMs) {
    StandbyNote note = zone.trust().openStandbyNote(zone.name(), text);
    note.standbys().forEach(zone.routing()::checkZone);
    if (zone.trust().learn(note)) {
      zone.onDated(timeMs);
      zone.archive().append(note, timeMs, sinkTimeMs);
      zone.readvertise();
    } else if (!zone.standbyNote().equals(text)) {
      throw Refused.notNow(
          "standby note %d is in force; send a higher version"
              .formatted(zone.trust().standbyNoteVersion(zone.name())));
    }
  }

  /** A peer may move its replicas and change its TLS authority, but only speaks for itself. */
  void learnAdvert(Advert advert) {
    Site site = advert.getSite();
    Site known = zone.trust().site(site.getName());
    if (known != null && site.getVersion() > known.getVersion()) {
      zone.trust().learn(site);
    }
    learnRoster(site.getName(), advert.getRoster());
    if (!advert.getStandbyNote().isEmpty() && zone.format().has(Feature.STANDBYS)) {
      zone.trust().learn(zone.trust().openStandbyNote(site.getName(), advert.getStandbyNote()));
    }
    zone.peers().learn(advert);
    zone.peers().acceptRecovery(site.getName(), zone.trust());
  }

  /** Old rosters are kept, so that copies of records certified under them can still be checked. */
  boolean learnRoster(String name, String note) {
    boolean isNew = zone.trust().learn(name, note);
    if (isNew) {
      long version = Objects.requireNonNull(zone.trust().roster(name)).version();
      zone.store().put(Key.of(Keys.ROSTERS, name, version), StringValue.of(note));
    }
    return isNew;
  }
}
