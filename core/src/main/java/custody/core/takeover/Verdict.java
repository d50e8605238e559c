package custody.core.takeover;

import custody.core.rows.CopyRow;
import custody.core.term.Term;
import custody.core.workers.Footprints;
import custody.core.zone.ZoneState;
import org.jspecify.annotations.Nullable;

/** Whether this zone takes a job over, once the sink permits that. */
sealed interface Verdict {
  /** It does, from this copy, or from the state of its own Seal if that is null. */
  record Take(@Nullable CopyRow copy) implements Verdict {
    long step(ZoneState zone, String job) {
      return copy == null ? zone.jobs().find(job).step() : copy.getStep();
    }

    long footprintBytes(Term term, String job) {
      return copy == null
          ? term.pool().footprints().toStart(term.state().jobs().find(job))
          : Footprints.toStart(copy.getState().getBytes(), copy.getFootprintBytes());
    }
  }

  /** It would if it had the state, which another zone may have. Any copy here is of another job. */
  record Fetch(@Nullable CopyRow foreignCopy) implements Verdict {}

  /** It may yet, so a write-off waits (T10). The remedy is empty if the wait ends by itself. */
  record NotNow(String why, String remedy) implements Verdict {
    String withRemedy() {
      return remedy.isEmpty() ? why : why + ". " + remedy;
    }

    /** The one to tell the operator of. */
    static NotNow worse(@Nullable NotNow first, NotNow second) {
      return first == null || (first.remedy.isEmpty() && !second.remedy.isEmpty()) ? second : first;
    }
  }

  /** The rules forbid it, no zone has the state, or the job's records conflict. */
  record Never(String why) implements Verdict {}
}
