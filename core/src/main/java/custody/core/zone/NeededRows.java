package custody.core.zone;

import custody.api.Parcel;
import custody.core.Committed;
import custody.core.log.Command;
import custody.core.log.TakeoverStep;
import java.util.ArrayList;
import java.util.List;

/** The jobs whose rows applying an entry will probably read. A wrong guess costs only time. */
final class NeededRows {
  final List<String> pastJobs = new ArrayList<>();
  final List<String> copies = new ArrayList<>();

  /** On any thread. */
  NeededRows(Committed entry, PendingTakeovers pending) {
    for (PreparedSeals preparedSeals : entry.allPreparedSeals()) {
      preparedSeals.arrivals.forEach(arrival -> add(arrival, preparedSeals.parcel(arrival)));
    }
    for (Command command : entry.commands()) {
      switch (command.getCommandCase()) {
        case CREATE -> pastJobs.add(command.getCreate().getJob());
        case STORE_COPIES ->
            command.getStoreCopies().getCopiesList().forEach(copy -> copies.add(copy.getJob()));
        case ERASE_COPIES -> copies.addAll(command.getEraseCopies().getJobsList());
        case TAKEOVER -> {
          List<String> jobs = jobsOf(command.getTakeover(), pending);
          pastJobs.addAll(jobs);
          copies.addAll(jobs);
        }
        default -> {}
      }
    }
  }

  private void add(Arrival arrival, Parcel parcel) {
    pastJobs.add(arrival.sealed().id);
    if (arrival.admit() != null && parcel.getFromCopy()) {
      copies.add(arrival.sealed().id);
    }
  }

  private static List<String> jobsOf(TakeoverStep step, PendingTakeovers pending) {
    return step.hasSettle()
        ? pending.jobsOf(step.getSettle().getBatch())
        : step.getWrite().getJobsList().stream().map(it -> it.getCited().getJob()).toList();
  }
}
