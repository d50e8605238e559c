package custody.client.worker;

import custody.api.Effects;
import custody.api.Rehearse;
import custody.api.Start;
import java.util.HashSet;
import java.util.Set;

/** Steps that are computed only to show that this worker can run a kind. None is ever written. */
final class Rehearsals {
  private final Room room;
  private final FailingKinds kinds;
  private final Set<Run> underWay = new HashSet<>();

  Rehearsals(Room room, FailingKinds kinds) {
    this.room = room;
    this.kinds = kinds;
  }

  Task begin(Rehearse order) {
    var start =
        Start.newBuilder()
            .setJob(order.getJob())
            .setState(order.getState())
            .setStep(order.getStep());
    var run = new Run(start.build(), order.getKind(), /* shard= */ 0);
    underWay.add(run);
    return new Task(run, room);
  }

  boolean has(Run run) {
    return !underWay.isEmpty() && underWay.contains(run);
  }

  void onComputed(Computed computed) {
    Run run = computed.task().run;
    switch (computed) {
      case Computed.Stepped stepped ->
          end(run, Effects.objection(stepped.writes().getFirst().getEffectsList()) == null);
      // A step that says how much room it needs has been computed.
      case Computed.Stalled(_, long neededBytes) -> end(run, neededBytes > 0);
      case Computed.Failed _ -> end(run, false);
      case Computed.Answered _ -> throw new IllegalStateException("only a query is answered");
      // If the zone heard that a fatal step had failed, it would have the next worker try it.
      case Computed.Fatal _, Computed.Slow _, Computed.PutBack _, Computed.Interrupted _ -> {}
    }
  }

  private void end(Run run, boolean hasPassed) {
    underWay.remove(run);
    room.leave(run);
    kinds.onRehearsed(run.kind, hasPassed);
  }
}
