package custody.client.worker;

import com.google.protobuf.ByteString;
import java.time.Instant;
import org.jspecify.annotations.NullMarked;

/**
 * A message that was sent to a {@link LiveJob}.
 *
 * @param number its place among the job's instructions, from 1
 * @param time when the sink accepted it
 */
@NullMarked
public record Instruction(long number, Instant time, ByteString body) {}
