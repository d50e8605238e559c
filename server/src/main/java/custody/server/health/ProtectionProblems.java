package custody.server.health;

import static custody.server.health.Problem.Kind.JOBS_UNPROTECTED;
import static custody.server.health.Problem.Kind.STANDBY_UNFIT;
import static custody.server.health.Problem.Kind.ZONE_ABSENT;

import custody.api.Absence;
import custody.api.Protection;
import custody.api.SinkInfo;
import custody.api.StandbyInfo;
import java.util.List;
import java.util.stream.Collectors;

/** What keeps a zone's standbys from protecting its jobs. Rules that forbid a copy are no fault. */
final class ProtectionProblems {
  private static final long STALLED_MS = 30_000;

  private ProtectionProblems() {}

  static void checkAbsences(SinkInfo sink, List<Problem> problems) {
    for (Absence absence : sink.getAbsencesList()) {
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
    if (protection.getShardsWithoutNoteCount() > 0) {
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
    }
    if (protection.getStalledMs() > STALLED_MS) {
      String causes =
          protection.getStandbysList().stream()
              .filter(standby -> !standby.getProblem().isEmpty())
              .map(standby ->
                  " Its standby %s %s.".formatted(standby.getZone(), standby.getProblem()))
              .collect(Collectors.joining());
      problems.add(
          JOBS_UNPROTECTED.saying(
              "it has made no standby copy for %d s, with %s waiting for one.%s See `custody standby show`",
              protection.getStalledMs() / 1000, Health.jobs(protection.getWaitingJobs()), causes));
    }
  }
}
