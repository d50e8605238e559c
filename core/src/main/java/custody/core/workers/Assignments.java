package custody.core.workers;

import custody.core.Feature;
import custody.core.log.AssignJob;
import custody.core.log.AssignJobs;
import custody.core.log.Command;
import custody.core.zone.ZoneState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gathers the jobs that go from one worker to another for one reason into one command. */
final class Assignments {
  private record Group(String from, String to, String why) {}

  private final ZoneState state;
  private final Map<Group, AssignJobs.Builder> groups = new LinkedHashMap<>();

  Assignments(ZoneState state) {
    this.state = state;
  }

  /** {@code why} is worded to follow the name of the worker that had the job. */
  void add(String job, long epoch, String from, String to, String why) {
    groups.computeIfAbsent(new Group(from, to, why), this::begin).addJobs(job).addEpochs(epoch);
  }

  private AssignJobs.Builder begin(Group group) {
    return AssignJobs.newBuilder()
        .setEach(
            AssignJob.newBuilder()
                .setFenced(state.workers().isLive(group.from()))
                .setKeepsEpoch(keepsEpochs())
                .setWorker(group.to())
                .setReason("worker " + group.from() + " " + group.why()));
  }

  /** Z2: a restored zone signs no Reassign, so its jobs change workers within their epochs. */
  private boolean keepsEpochs() {
    return state.restoration().isRestored() && state.format().has(Feature.KEPT_EPOCHS);
  }

  /** The commands for all that has been added since the last call. */
  List<Command.Builder> take() {
    var commands = new ArrayList<Command.Builder>();
    for (AssignJobs.Builder group : groups.values()) {
      if (state.format().has(Feature.BULK_ASSIGNMENT)) {
        commands.add(Command.newBuilder().setAssignJobs(group));
        continue;
      }
      for (int i = 0; i < group.getJobsCount(); i++) {
        var one = group.getEach().toBuilder().setJob(group.getJobs(i)).setEpoch(group.getEpochs(i));
        commands.add(Command.newBuilder().setAssign(one));
      }
    }
    groups.clear();
    return commands;
  }
}
