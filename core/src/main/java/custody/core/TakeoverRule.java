package custody.core;

import custody.api.Absence;
import custody.api.RecordType;
import custody.lineage.ChainEnd;
import custody.lineage.Succession;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * T7: who may take a job over. The sink judges by this, and zones use it to see what to try.
 *
 * @param absences gives a zone's absence, unless it has none or that has ended
 * @param isLost says whether a zone is declared lost
 */
public record TakeoverRule(Function<String, @Nullable Absence> absences, Predicate<String> isLost) {
  /** The absence that lets this zone take over a job with this head, or null if none does. */
  public @Nullable Absence permitting(String taker, ChainEnd head) {
    if (head.type() == RecordType.RETIRE || absences.apply(taker) != null) {
      return null;
    } else if (Succession.opensEpoch(head.type())) {
      return naming(taker, head.zone());
    }
    boolean isAborted = head.type() == RecordType.ABORT;
    String sender = isAborted ? head.peer() : head.zone();
    Absence ofReceiver = absences.apply(isAborted ? head.zone() : head.peer());
    if (taker.equals(sender)) {
      return ofReceiver;
    }
    Absence ofSender = naming(taker, sender);
    // A sender that may come back could have an Admit, and have called the move done.
    return isAborted ? ofSender : ofSender != null && isLost.test(sender) ? ofReceiver : null;
  }

  private @Nullable Absence naming(String standby, String zone) {
    Absence absence = absences.apply(zone);
    return absence != null && absence.getStandbysList().contains(standby) ? absence : null;
  }
}
