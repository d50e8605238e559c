package custody.drill.run;

import custody.api.Protection;
import custody.client.CustodyClient;
import custody.drill.Await;
import custody.drill.scenario.Op;
import custody.keys.Rotation;
import custody.lineage.StandbyNote;
import java.time.Duration;
import java.util.Optional;

/** Names zones' standbys, and waits for their copies. */
record StandbyNotes(Stage stage, CustodyClient client) {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  void set(Op.Standby line) {
    long version = protection(line.zone()).getHighestVersion() + 1;
    StandbyNote note =
        Rotation.signStandbyNote(
            stage.layout().site(line.zone()), version, line.in(), line.afterMs());
    var _ = CustodyClient.await(client.zone(line.zone()).setStandbys(note.note()));
  }

  /** Returns once every job that can have a copy has one. It fails only if copying stalls. */
  void awaitCopies(String zone) {
    long left = Long.MAX_VALUE;
    while (left > 0) {
      long before = left;
      left =
          Await.value(
              PATIENCE,
              POLL_INTERVAL,
              () ->
                  Optional.of(protection(zone))
                      .filter(Protection::getKnownToSink)
                      .map(Protection::getWaitingJobs)
                      .filter(waiting -> waiting < before),
              zone + " is not copying its jobs to its standbys.");
    }
  }

  private Protection protection(String zone) {
    return CustodyClient.await(client.zone(zone).info()).getProtection();
  }
}
