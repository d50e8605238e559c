package custody.replication.rows;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.replication.proto.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Recognises bytes in memory that are part of a logged entry. It goes by the identity of their
 * array, so it knows a slice of an entry, and not a copy of one. Thread-safe.
 */
final class LoggedBytes {
  /** A smaller entry holds no value that is worth finding again. */
  private static final int LEAST_ENTRY_BYTES = 4 << 10;

  /** Neighbouring bytes of a {@link ByteString}, in the array that it keeps them in. */
  @SuppressWarnings("ArrayRecordComponent") // Its identity is what counts.
  record Slice(byte[] array, int from, int bytes) {}

  /** A place in the log: so many bytes before the end of an entry. */
  record Origin(long index, int beforeEnd) {}

  /** It must not refer to its array, which would then never be collected. */
  private record Logged(int from, int bytes, Origin origin) {}

  private final Map<Object, List<Logged>> byArray = new WeakHashMap<>();

  synchronized void add(LogRecord record) {
    int beforeEnd = record.getCommand().size();
    if (beforeEnd >= LEAST_ENTRY_BYTES) {
      for (Slice slice : slicesOf(record.getCommand())) {
        var logged = new Logged(slice.from, slice.bytes, new Origin(record.getIndex(), beforeEnd));
        byArray.computeIfAbsent(slice.array, _ -> new ArrayList<>(1)).add(logged);
        beforeEnd -= slice.bytes;
      }
    }
  }

  /** Where the latest entry that has all of the slice has it. */
  synchronized @Nullable Origin find(Slice slice) {
    for (Logged logged : byArray.getOrDefault(slice.array, List.of()).reversed()) {
      int skipped = slice.from - logged.from;
      if (skipped >= 0 && skipped + slice.bytes <= logged.bytes) {
        return new Origin(logged.origin.index, logged.origin.beforeEnd - skipped);
      }
    }
    return null;
  }

  static List<Slice> slicesOf(ByteString bytes) {
    var slicer = new Slicer();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, slicer);
    } catch (IOException e) {
      throw new AssertionError("the slicer throws nothing", e);
    }
    return slicer.slices;
  }

  /** A {@link ByteString} shows its arrays only to one of these. What is not in one is copied. */
  private static final class Slicer extends ByteOutput {
    final List<Slice> slices = new ArrayList<>(1);

    @Override
    public void writeLazy(byte[] array, int from, int bytes) {
      slices.add(new Slice(array, from, bytes));
    }

    @Override
    public void writeLazy(ByteBuffer buffer) {
      write(buffer);
    }

    @Override
    public void write(byte value) {
      writeLazy(new byte[] {value}, 0, 1);
    }

    @Override
    public void write(byte[] array, int from, int bytes) {
      writeLazy(Arrays.copyOfRange(array, from, from + bytes), 0, bytes);
    }

    @Override
    public void write(ByteBuffer buffer) {
      var copy = new byte[buffer.remaining()];
      buffer.get(copy);
      writeLazy(copy, 0, copy.length);
    }
  }
}
