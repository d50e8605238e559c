package custody.core.zone;

import com.google.protobuf.ByteString;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A job's stored state that has yet to be read from the disk.
 *
 * @param read is for any thread. It may give another state, or null, if the job's has changed.
 * @param isUnchanged is for the state's thread, and says whether what has been read can be used
 */
public record LaterState(Supplier<@Nullable ByteString> read, BooleanSupplier isUnchanged) {}
