package custody.core.zone;

import custody.api.Advert;
import custody.api.CustodyRecord;
import custody.api.DrainName;
import custody.api.DrainPlan;
import custody.api.Head;
import custody.api.LeftJob;
import custody.api.MoveReply.Outcome;
import custody.api.Policy;
import custody.api.RecordType;
import custody.core.Feature;
import custody.core.Inputs;
import custody.core.Lru;
import custody.core.Refused;
import custody.core.log.CreateJob;
import custody.core.policy.Ruling;
import custody.core.rows.Episode;
import custody.lineage.Labels;
import custody.lineage.Succession;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where jobs may be and go, by the zone's policy and its peers' adverts. It changes no state, and
 * only the leader asks it about rules (R15).
 */
public final class Routing {
  private final ZoneState zone;
  private final Rules rules = new Rules();

  Routing(ZoneState zone) {
    this.zone = zone;
  }

  /** Why the job may not be sealed to a known zone, by this zone's policy and that one's advert. */
  public @Nullable Obstacle obstacle(Head job, String to) {
    return obstacle(job, to, zone.policy());
  }

  /** The same, if this zone had that policy. */
  public @Nullable Obstacle obstacle(Head job, String to, Policy own) {
    if (zone.restoration().isRestored()) {
      return new Obstacle(Outcome.FORBIDDEN, zone.restoration().objection(), false);
    } else if (to.equals(zone.name())) {
      return new Obstacle(Outcome.ALREADY_THERE, "", false);
    }
    Advert advert = zone.peers().get(to).getAdvert();
    String objection = rules.objectionToExit(own, job, zone.name(), to);
    if (objection != null) {
      return new Obstacle(Outcome.FORBIDDEN, objection, false);
    }
    objection = rules.objectionToEntry(advert.getPolicy(), job, zone.name(), to);
    if (objection != null) {
      return new Obstacle(Outcome.FORBIDDEN, objection, true);
    }
    if (advert.getClosed()) {
      return new Obstacle(Outcome.DESTINATION_CLOSED, closedMessage(to), true);
    }
    String sender = zone.senders().lockedOut(job, zone.name(), to).orElse(null);
    return sender == null
        ? null
        : new Obstacle(
            Outcome.FORBIDDEN,
            "%1$s would lock out the job's sender %2$s; its operator can run `custody sender allow %2$s`"
                .formatted(to, sender),
            true);
  }

  /** Why this zone's rule does not let the job be here, or null if it does. */
  public @Nullable String objectionToStay(Head job) {
    return rules.objectionToStay(zone.policy(), job, zone.name());
  }

  /** Why this zone's rules would not admit the job from that one, or null if they would. */
  public @Nullable String objectionToEntry(Head job, String from) {
    return rules.objectionToEntry(zone.policy(), job, from, zone.name());
  }

  /**
   * T3: why the two zones' rules, as this zone knows them, keep the job's copy from the standby.
   */
  public @Nullable String objectionToCopy(Head job, String holder, String standby) {
    String objection = objectionToLeaving(job, holder, standby);
    return objection != null
        ? objection
        : rules.objectionToEntry(policyOf(standby), job, holder, standby);
  }

  /** The same, by the holder's rule alone. */
  public @Nullable String objectionToLeaving(Head job, String holder, String standby) {
    return rules.objectionToExit(policyOf(holder), job, holder, standby);
  }

  private Policy policyOf(String name) {
    return name.equals(zone.name())
        ? zone.policy()
        : zone.peers().get(name).getAdvert().getPolicy();
  }

  /** Why it would not admit a job that they allow, even if it had the job's state. */
  public @Nullable String objectionToArrival(String from, boolean reclaimed) {
    String objection = lastingObjectionToArrival(from, reclaimed);
    return objection != null ? objection : zone.room().lackForStored(1);
  }

  /** The same but for a lack of room, which may pass with no new advert. */
  public @Nullable String lastingObjectionToArrival(String from, boolean reclaimed) {
    if (reclaimed) {
      return "reclaimed by " + from;
    }
    return zone.isClosed() ? closedMessage(zone.name()) : null;
  }

  /** Whether that zone's newest known policy refuses the job, so that its state must stay here. */
  public boolean isRefusedBy(String to, Head job) {
    Policy theirs = zone.peers().get(to).getAdvert().getPolicy();
    return rules.objectionToEntry(theirs, job, zone.name(), to) != null;
  }

  /** Throws {@link Refused} if the zone would not hold this new job. */
  public void checkMayCreate(CreateJob job) {
    if (zone.restoration().isRestored()) {
      throw zone.restoration().refusal();
    }
    if (zone.isClosed()) {
      throw Refused.notNow(
          closedMessage(zone.name()) + "; reopen it, or create the job in another zone");
    }
    String lack = zone.room().lackForNew(1, job.getState().size());
    if (lack != null) {
      throw Refused.notNow(lack + "; give them more, or create the job in another zone");
    }
    Head head = Head.newBuilder().setKind(job.getKind()).setLabels(job.getLabels()).build();
    String objection = rules.objectionToStay(zone.policy(), head, zone.name());
    if (objection != null) {
      throw Refused.notNow(objection + "; create the job in a zone that may hold it");
    }
  }

  /**
   * The other zones in service that last said that they lack the feature. One that has never been
   * heard is new, and so has it.
   */
  public List<String> zonesLacking(Feature feature) {
    return zone.otherZones().stream()
        .filter(peer -> zone.peers().get(peer).hasAdvert() && !zone.trust().isWrittenOff(peer))
        .filter(peer -> !zone.peers().format(peer).has(feature))
        .toList();
  }

  /** Throws {@link Refused} unless every zone has the feature, since a job can move to any. */
  public void checkEveryZoneHas(Feature feature, String what) {
    List<String> lacking = zonesLacking(feature);
    if (!lacking.isEmpty()) {
      throw Refused.notNow(
          "%s needs every zone to be finalized or written off, and %s has not heard that of %s; run `custody finalize %s`"
              .formatted(what, zone.name(), String.join(", ", lacking), String.join(" ", lacking)));
    }
  }

  /** Throws {@link Refused} unless the name is that of a zone in the federation. */
  public void checkZone(String name) {
    if (!zone.trust().isZone(Inputs.name("a zone's name", name))) {
      throw Refused.notFound(
          "%s knows no zone %s; it knows %s"
              .formatted(zone.name(), name, String.join(", ", zone.otherZones())));
    }
  }

  /** Only the leader checks this, since one of 0.4.1 starts such a drain as a plain one. */
  public void checkStandbys(DrainPlan plan) {
    if (plan.getToStandbys() && zone.standbyNote().isEmpty()) {
      throw Refused.notNow(zone.name() + " has named no standby; drain it without --to-standbys");
    }
  }

  /** Where a drain may send jobs. Throws {@link Refused} if its list is wrong. */
  public List<String> destinations(DrainPlan plan) {
    plan.getToList().forEach(this::checkZone);
    if (plan.getToList().contains(zone.name())) {
      throw Refused.invalid(zone.name() + " cannot be drained into itself; list other zones");
    }
    return plan.getToCount() == 0
        ? zone.otherZones()
        : plan.getToList().stream().distinct().toList();
  }

  /** Which jobs a drain takes. It takes none on which its {@code unless} rule fails. */
  public Predicate<Head> selector(DrainPlan plan) {
    Predicate<Head> labelled = labelled(plan.getLabelsMap());
    return job ->
        labelled.test(job)
            && (plan.getUnless().isEmpty() || unless(plan, job).forbids())
            && (!plan.hasUndoes() || cameBy(plan.getUndoes(), zone.jobs().find(job.getJob())));
  }

  /** Whether the job's present stay began with that takeover, or a Seal that has the drain's id. */
  private boolean cameBy(DrainName drain, ZoneJob job) {
    if (drain.getTakeover()) {
      CustodyRecord first =
          Succession.lastTakeoverEpoch(job.epoch) == 0 ? null : zone.archive().arrivalOf(job);
      return first != null
          && first.getType() == RecordType.TAKEOVER
          && first.getPeer().equals(drain.getZone());
    }
    Episode arrival = zone.history().arrivalOf(job, zone.archive());
    if (arrival == null) {
      return false;
    }
    CustodyRecord seal = zone.archive().record(arrival.getRecords(1));
    return seal.getZone().equals(drain.getZone()) && seal.getRequestId().equals(drain.getId());
  }

  /** Names a job if the drain's rule fails on it, and says why. */
  public Function<Head, @Nullable LeftJob> failures(DrainPlan plan) {
    Predicate<Head> labelled = labelled(plan.getLabelsMap());
    return job -> {
      String failure = labelled.test(job) ? unless(plan, job).failure() : null;
      return failure == null
          ? null
          : LeftJob.newBuilder()
              .setJob(job.getJob())
              .setReason(failure)
              .setRuleFailed(true)
              .build();
    };
  }

  /** What the plan's {@code unless} rule says of the job. */
  public Ruling unless(DrainPlan plan, Head job) {
    return rules.judge(plan.getUnless(), job, zone.name(), zone.name());
  }

  /** Which jobs carry all of these labels. */
  public static Predicate<Head> labelled(Map<String, String> labels) {
    var answers = new Lru<String, Boolean>(256);
    return job ->
        labels.isEmpty()
            || answers.get(
                job.getLabels(),
                text -> Labels.decode(text).entrySet().containsAll(labels.entrySet()));
  }

  private static String closedMessage(String zone) {
    return zone + " is closed to arrivals";
  }
}
