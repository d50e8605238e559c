package custody.core.takeover;

import custody.api.Head;
import custody.api.SinkJob;
import custody.core.Feature;
import custody.core.peers.SinkLink;
import custody.core.rows.CopyRow;
import custody.core.rows.JobRow;
import custody.core.standby.MissingStates;
import custody.core.takeover.Verdict.Fetch;
import custody.core.takeover.Verdict.Never;
import custody.core.takeover.Verdict.NotNow;
import custody.core.takeover.Verdict.Take;
import custody.core.zone.Taker;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import custody.lineage.SaltTags;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives the {@link Verdict} on one shard's jobs. The takeover, its dry run, its explanations and a
 * write-off's wait all go by it.
 */
final class Judge {
  private final ZoneState zone;
  private final SinkLink shard;
  private final String site;
  private final MissingStates missing;
  private final NotNow underWay;

  /** The jobs whose records here follow a gap that only a lost zone could fill. */
  private final Set<String> beyondAGap = new HashSet<>();

  Judge(ZoneState zone, SinkLink shard, String site, MissingStates missing) {
    this.zone = zone;
    this.shard = shard;
    this.site = site;
    this.missing = missing;
    this.underWay = new NotNow(zone.name() + " is still taking over what it can", "");
  }

  MissingStates missing() {
    return missing;
  }

  void onAwaitsLostZone(String job) {
    beyondAGap.add(job);
  }

  /** Why the zone can do nothing about any of the shard's jobs, or null if it can. */
  @Nullable NotNow whyIdle() {
    String name = zone.name();
    if (!zone.format().has(Feature.TAKEOVERS)) {
      return new NotNow(name + " is not finalized", "Run `custody finalize " + name + "`");
    }
    return shard.hasCompared() && shard.isReachable()
        ? null
        : new NotNow(name + " cannot reach " + site, "Mend that link");
  }

  /**
   * Changes nothing.
   *
   * @param cited the record that the Takeover would follow
   * @param atSink has the job's salt tag, if that is known
   * @param planned how many other jobs the zone is about to take over
   */
  Verdict judge(Head cited, SinkJob atSink, long planned) {
    ZoneJob job = zone.jobs().find(cited.getJob());
    Verdict objection = objectionToRecord(job, cited);
    if (objection != null) {
      return objection;
    }
    boolean isSealedHere = job.standing() == JobRow.Standing.SEALED;
    CopyRow copy = zone.copies().find(job.id());
    boolean hasState = copy != null || isSealedHere;
    if (!cited.getZone().equals(zone.name())) {
      // A sender takes its job back whatever the rules say, as it does with a Return.
      objection = objectionToArrival(cited, hasState, planned);
    } else if (!isSealedHere) {
      objection = new Never(zone.name() + " has no open move of it");
    }
    if (objection != null) {
      return objection;
    } else if (copy != null && SaltTags.isOfAnotherJob(copy.getSalt(), atSink)) {
      return new Fetch(copy);
    } else if (isSealedHere && SaltTags.isOfAnotherJob(job.stay().getSalt(), atSink)) {
      return new Never(zone.name() + " has the state of another job that had this id");
    } else if (hasState) {
      return new Take(copy);
    }
    return missing.isNowhere(job.id()) ? new Never(noneFound()) : new Fetch(null);
  }

  private @Nullable Verdict objectionToRecord(ZoneJob job, Head cited) {
    String name = zone.name();
    NotNow idle = whyIdle();
    if (idle != null) {
      return idle;
    } else if (zone.restoration().isRestored()) {
      return new NotNow(zone.restoration().objection(), "See `custody zone recover --help`");
    } else if (zone.takeovers().isPending(job.id())) {
      return new NotNow(name + " waits for the sink to judge its Takeover", "");
    } else if (Taker.isFreeToTakeOver(job, cited, zone.format())) {
      return null;
    }
    String why = name + " has records of it that the sink has not taken";
    return job.awaitsSink() && !beyondAGap.contains(job.id())
        ? new NotNow(why, "See `custody status " + name + "`")
        : new Never(why);
  }

  /** T3: a copy may be left over from before either zone's present rules. */
  private @Nullable Verdict objectionToArrival(Head cited, boolean hasState, long planned) {
    String forbidden = zone.routing().objectionToCopy(cited, cited.getZone(), zone.name());
    if (forbidden != null) {
      return new Never(hasState ? forbidden : noCopy() + ", since that is " + forbidden);
    } else if (zone.isClosed()) {
      return new NotNow(
          zone.name() + " is closed to arrivals", "Run `custody zone open " + zone.name() + "`");
    }
    String lack = zone.room().lackForStored(planned + 1);
    return lack == null ? null : new NotNow(lack, "Give them more, or move jobs out of that zone");
  }

  /** What the jobs wait for that the zone is dealing with. */
  NotNow underWay() {
    return underWay;
  }

  String noCopy() {
    return zone.name() + " has no copy";
  }

  /** What a job whose verdict is {@link Fetch} waits for during a takeover. */
  NotNow fetching(String job) {
    Set<String> unsure = missing.unsureZones(job);
    String keeper = missing.keeperOfUnchecked(job);
    if (keeper != null) {
      return new NotNow(
          "%s of %s, and cannot check the one in %s, since the sink has no hash of it"
              .formatted(noCopy(), job, keeper),
          "Only a standby is trusted with such a state, so the job cannot be saved");
    } else if (unsure.isEmpty()) {
      return new NotNow(noCopy() + ", and is asking the other zones for one", "");
    }
    // An absent zone cannot be expected to answer, and a write-off waits for it anyway.
    List<String> awaited = unsure.stream().filter(it -> shard.absenceOf(it) == null).toList();
    return awaited.isEmpty()
        ? new NotNow(noneFound(), "")
        : new NotNow(
            "%s, and is still asking %s for one".formatted(noCopy(), String.join(", ", awaited)),
            "A big state takes time. Otherwise see `custody status`, and mend those zones and their links");
  }

  private String noneFound() {
    return noCopy() + ", and has found none in another zone";
  }
}
