package custody.core.restore;

import custody.core.standby.Standbys;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Fetches the states of lost jobs. A recovery gives a job up only once every other zone has said
 * that it has none, since the operator then retires the job. Silence says nothing.
 */
final class MissingStates {
  private final Standbys standbys;
  private final Set<String> nowhere = new HashSet<>();
  private Set<String> unsureZones = Set.of();

  MissingStates(Standbys standbys) {
    this.standbys = standbys;
  }

  void fetch(List<String> jobs) {
    standbys.fetch(
        jobs,
        (asked, unsure) -> {
          unsureZones = unsure;
          if (unsure.isEmpty()) {
            nowhere.addAll(asked);
          }
        });
  }

  /** Whether no zone had a state of the job left to give. */
  boolean isNowhere(String job) {
    return nowhere.contains(job);
  }

  /** The zones that could not say, the last time that they were asked. */
  Set<String> unsureZones() {
    return unsureZones;
  }

  void forget() {
    nowhere.clear();
  }
}
