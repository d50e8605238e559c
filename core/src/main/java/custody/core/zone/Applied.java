package custody.core.zone;

import custody.core.Refused;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one command.
 *
 * @param refusal why it changed nothing, if it was refused
 * @param leaves of the verdicts on envelopes, new or stored; or of a Create, if it is new
 */
public record Applied(@Nullable Refused refusal, List<Long> leaves) {
  static final Applied OK = new Applied(null, List.of());

  /** Throws the refusal, if there is one. */
  public void check() {
    if (refusal != null) {
      throw refusal;
    }
  }
}
