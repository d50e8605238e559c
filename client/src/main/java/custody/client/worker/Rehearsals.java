package custody.client.worker;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import custody.api.Effects;
import custody.api.JobVersions;
import custody.api.Rehearse;
import custody.api.Start;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Serves a zone's leader of 0.4.1 during an upgrade. That leader sends no canary. Before it admits
 * a drain's jobs, it has the worker compute one of their steps, which is never written.
 */
final class Rehearsals {
  private final Room room;

  /** Hears of each rehearsal's kind, and whether it has passed. */
  private final BiConsumer<String, Boolean> listener;

  private final Set<RunningJob> underWay = new HashSet<>();
  private final List<Task> toCompute = new ArrayList<>();
  private final Multiset<String> ended = HashMultiset.create();

  Rehearsals(Room room, BiConsumer<String, Boolean> listener) {
    this.room = room;
    this.listener = listener;
  }

  /** That leader's jobs are all at their first version. */
  void begin(Rehearse order, KindVersions code) {
    var start =
        Start.newBuilder()
            .setJob(order.getJob())
            .setState(order.getState())
            .setStep(order.getStep());
    var run = new RunningJob(start.build(), order.getKind(), code, /* shard= */ 0);
    run.versions = JobVersions.getDefaultInstance();
    if (code.hasTheFirst()) {
      underWay.add(run);
      toCompute.add(new Task(run, room));
    } else {
      end(run, false);
    }
  }

  void moveTasksTo(List<Task> tasks) {
    tasks.addAll(toCompute);
    toCompute.clear();
  }

  boolean has(RunningJob run) {
    return !underWay.isEmpty() && underWay.contains(run);
  }

  /** The leader sees that a rehearsal has failed when this grows. */
  long countEnded(String kind) {
    return ended.count(kind);
  }

  void onComputed(Computed computed) {
    RunningJob run = computed.task().run;
    switch (computed) {
      case Computed.Stepped stepped ->
          end(run, Effects.objection(stepped.writes().getFirst().getEffectsList()) == null);
      // A step that says how much room it needs has been computed.
      case Computed.Stalled(_, long neededBytes) -> end(run, neededBytes > 0);
      case Computed.Failed _, Computed.Overflowed _ -> end(run, false);
      // If the zone heard that a fatal step had failed, it would have the next worker try it.
      default -> {}
    }
  }

  private void end(RunningJob run, boolean hasPassed) {
    underWay.remove(run);
    room.leave(run);
    ended.add(run.kind);
    listener.accept(run.kind, hasPassed);
  }
}
