package custody.client.worker;

import custody.api.JobVersions;
import custody.api.Versions;
import java.util.HashSet;
import java.util.OptionalInt;
import java.util.Set;

/** The versions that a worker has of one kind. */
final class KindVersions {
  private final Set<Integer> all = new HashSet<>();
  private final Set<Integer> live = new HashSet<>();

  void add(Job job) {
    all.add(job.version());
    if (job instanceof LiveJob) {
      live.add(job.version());
    }
  }

  /** If so, the worker need not ask which to use. The sink refuses it if the job needs another. */
  boolean hasOnlyTheFirst() {
    return all.isEmpty() || (all.size() == 1 && all.contains(Versions.FIRST));
  }

  boolean hasTheFirst() {
    return all.isEmpty() || all.contains(Versions.FIRST);
  }

  int any() {
    return all.iterator().next();
  }

  boolean hasLive() {
    return !live.isEmpty();
  }

  boolean isLive(int version) {
    return live.contains(version);
  }

  /** One that is missing here, and that the job needs to go on from this step. */
  OptionalInt lackedAfter(long step, JobVersions job) {
    return Versions.neededAfter(job, step).filter(version -> !all.contains(version)).findFirst();
  }
}
