package custody.core.zone;

import custody.core.Refused;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one command.
 *
 * @param refusal why it changed nothing, if it was refused
 * @param verdicts for envelopes, the leaves of the verdicts on them, new or stored
 */
public record Applied(@Nullable Refused refusal, List<Long> verdicts) {
  static final Applied OK = new Applied(null, List.of());

  /** Throws the refusal, if there is one. */
  public void check() {
    if (refusal != null) {
      throw refusal;
    }
  }
}
