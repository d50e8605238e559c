package custody.client.worker;

import com.google.protobuf.ByteString;
import custody.api.BankAnswer;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.NullMarked;

/**
 * A message that was sent to a {@link LiveJob}, or the bank's answer to one of its payments.
 *
 * @param number its place among the job's instructions, from 1
 * @param time when the sink accepted it
 * @param body empty if it is an answer
 * @param answer only {@code custody deliver} can send one
 */
@NullMarked
public record Instruction(long number, Instant time, ByteString body, Optional<BankAnswer> answer) {
  public Instruction(long number, Instant time, ByteString body) {
    this(number, time, body, Optional.empty());
  }
}
