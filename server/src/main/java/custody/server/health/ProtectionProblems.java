package custody.server.health;

import static custody.server.health.Problem.Kind.JOBS_UNPROTECTED;
import static custody.server.health.Problem.Kind.STANDBY_UNFIT;
import static custody.server.health.Problem.Kind.ZONE_ABSENT;

import custody.api.Absence;
import custody.api.Protection;
import custody.api.SinkInfo;
import custody.api.StandbyInfo;
import custody.api.ZoneInfo;
import custody.lineage.StandbyNote;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** What keeps a zone's standbys from protecting its jobs. Rules that forbid a copy are no fault. */
final class ProtectionProblems {
  private static final long STALLED_MS = 30_000;

  private ProtectionProblems() {}

  static void checkAbsences(SinkInfo sink, List<Problem> problems) {
    for (Absence absence : sink.getAbsencesList()) {
      if (absence.getStandbysCount() == 0) {
        continue; // Only a write-off begins such an absence, and that is reported itself.
      }
      problems.add(
          ZONE_ABSENT.saying(
              "%1$s is absent%2$s, so its standbys (%3$s) take over its jobs. `custody status %1$s` says what to do next",
              absence.getZone(),
              (absence.getRequestedBy().isEmpty() ? "" : " by order of " + absence.getRequestedBy())
                  + (absence.getReason().isEmpty() ? "" : " (" + absence.getReason() + ")"),
              String.join(", ", absence.getStandbysList())));
    }
  }

  static void check(Protection protection, List<Problem> problems) {
    if (hasForgottenItsNote(protection)) {
      problems.add(
          JOBS_UNPROTECTED.saying(
              "it has forgotten the standbys that it last named. Run `custody standby set` again, or `custody standby clear`"));
    } else if (protection.getShardsWithoutNoteCount() > 0) {
      problems.add(
          JOBS_UNPROTECTED.saying(
              "its standby note is not in force at %s. Finalize the sink, or run `custody standby set` again",
              String.join(", ", protection.getShardsWithoutNoteList())));
    }
    for (StandbyInfo standby : protection.getStandbysList()) {
      if (!standby.getShortfall().isEmpty()) {
        problems.add(
            STANDBY_UNFIT.saying(
                "its standby %s %s, so some jobs would not pay after a takeover. Fix that, or name another standby",
                standby.getZone(), standby.getShortfall()));
      }
      if (!standby.getLocksOut().isEmpty()) {
        problems.add(
            STANDBY_UNFIT.saying(
                "its standby %1$s would lock out the sender %2$s after a takeover. The operator of %1$s should run `custody sender allow %2$s`, with the limits in `custody sender list`",
                standby.getZone(), standby.getLocksOut()));
      }
    }
    List<StandbyInfo> faulty =
        protection.getStandbysList().stream().filter(it -> !it.getProblem().isEmpty()).toList();
    String causes =
        faulty.stream()
            .map(it -> " Its standby %s %s.".formatted(it.getZone(), it.getProblem()))
            .collect(Collectors.joining());
    if (protection.getStalledMs() > STALLED_MS) {
      problems.add(
          JOBS_UNPROTECTED.saying(
              "it has made no standby copy for %d s, with %s waiting for one.%s See `custody standby show`",
              protection.getStalledMs() / 1000, Health.jobs(protection.getWaitingJobs()), causes));
    } else if (hasLostCopies(protection, faulty)) {
      problems.add(
          JOBS_UNPROTECTED.saying(
              "it has %s with no standby copy that counts.%s See `custody standby show`",
              Health.jobs(protection.getWaitingJobs()), causes));
    }
  }

  /** The sink has a later one, so the zone was restored or rebuilt. */
  static boolean hasForgottenItsNote(Protection protection) {
    String note = protection.getNote();
    return protection.getHighestVersion()
        > (note.isEmpty() ? 0 : StandbyNote.unchecked(note).version());
  }

  /** A new job waits a second for its copy, and that is no fault even while a standby is down. */
  private static boolean hasLostCopies(Protection protection, List<StandbyInfo> faulty) {
    return protection.getWaitingJobs() > 0
        && !faulty.isEmpty()
        && (protection.getRemaking()
            || faulty.size() == protection.getStandbysCount()
            || faulty.stream().anyMatch(it -> it.getCopies() > 0));
  }

  /**
   * Finds a zone that has never chosen whether to have standbys, though it has had jobs from a zone
   * that does.
   */
  static void checkArrivals(ZoneInfo zone, List<SiteReport> sites, List<Problem> problems) {
    if (zone.hasProtection() || zone.getHeld() == 0) {
      return;
    }
    String name = zone.getSite().getName();
    var sources = new TreeSet<String>();
    for (SiteReport site : sites) {
      ZoneInfo other = site.zone();
      SinkInfo shard = site.sink();
      if (other != null
          && other.getProtection().getStandbysCount() > 0
          && other.getLinksList().stream()
              .anyMatch(it -> it.getZone().equals(name) && it.getAdmitted() > 0)) {
        sources.add(site.name());
      } else if (shard != null) {
        shard.getAbsencesList().stream()
            .filter(it -> it.getStandbysList().contains(name))
            .forEach(it -> sources.add(it.getZone()));
      }
    }
    if (!sources.isEmpty()) {
      problems.add(
          JOBS_UNPROTECTED.saying(
              "it names no standby, so any job that it has from %1$s has lost its protection. Run `custody standby set %2$s --in ZONE`, or accept that with `custody standby clear %2$s`",
              String.join(", ", sources), name));
    }
  }
}
