package custody.core.term;

import com.google.protobuf.ByteString;
import custody.api.Envelopes;
import custody.api.Head;
import custody.core.zone.ZoneState;
import custody.lineage.HashedRecord;
import custody.lineage.LineageException;
import custody.lineage.Succession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the zone's rules say of one message's jobs. Under costly rules that takes many turns. */
public final class Rulings {
  private record Question(String kind, String labels, String from) {}

  private final ZoneState zone;
  private final List<ByteString> seals;
  private final Map<Question, Optional<String>> objections = new HashMap<>();
  private long policyVersion;
  private int next;

  public Rulings(ZoneState zone, Envelopes envelopes) {
    this.zone = zone;
    this.seals = envelopes.getSeals().getRecordsList();
  }

  /**
   * Judges more jobs while there is time. Returns whether the policy in force has judged them all.
   */
  public boolean advance(RuleTime time) {
    if (policyVersion != zone.policy().getVersion()) {
      policyVersion = zone.policy().getVersion();
      objections.clear();
      next = 0;
    }
    if (zone.policy().getEnter().isEmpty() && zone.policy().getStay().isEmpty()) {
      return true;
    }
    try {
      for (; next < seals.size() && !time.isUp(); next++) {
        Head job = Succession.headAfter(null, HashedRecord.parse(seals.get(next)));
        var _ = time.spend(() -> objectionTo(job));
      }
    } catch (LineageException _) {
      // The message is refused when this Seal is read again.
      next = seals.size();
    }
    return next == seals.size();
  }

  /** Why the rules do not admit the job, or null if they do. */
  @Nullable String objectionTo(Head job) {
    return objections
        .computeIfAbsent(
            new Question(job.getKind(), job.getLabels(), job.getZone()),
            _ -> Optional.ofNullable(zone.routing().objectionToEntry(job, job.getZone())))
        .orElse(null);
  }
}
