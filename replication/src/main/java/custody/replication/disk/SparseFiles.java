package custody.replication.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Linux's calls for files with holes, which Java lacks. A hole reads as zeros and takes no disk.
 */
public final class SparseFiles {
  /** The bytes of a file from one offset up to, but not including, another. */
  public record Range(long from, long to) {}

  private static final int O_WRONLY = 1;
  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final int FALLOC_FL_PUNCH_HOLE = 2;
  private static final int AT_FDCWD = -100;
  private static final int STATX_BASIC_STATS = 0x7ff;

  // The layout of struct statx, which is the same on every architecture.
  private static final int STATX_BYTES = 256;
  private static final int STX_NLINK = 16;
  private static final int STX_BLOCKS = 48;
  private static final int BLOCK_BYTES = 512;

  private static final @Nullable MethodHandle OPEN = find("open", ADDRESS, JAVA_INT);
  private static final @Nullable MethodHandle CLOSE = find("close", JAVA_INT);
  private static final @Nullable MethodHandle FALLOCATE =
      find("fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final @Nullable MethodHandle STATX =
      find("statx", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS);

  private SparseFiles() {}

  /** Turns the ranges into holes. Returns false if that fails, as on a file system without them. */
  public static boolean punch(Path file, List<Range> ranges) {
    try (var arena = Arena.ofConfined()) {
      int descriptor = call(OPEN, arena.allocateFrom(file.toString()), O_WRONLY);
      if (descriptor < 0) {
        return false;
      }
      int mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
      boolean punched =
          ranges.stream()
              .allMatch(it -> call(FALLOCATE, descriptor, mode, it.from, it.to - it.from) == 0);
      return call(CLOSE, descriptor) == 0 && punched;
    }
  }

  /** The disk that a file takes, shared equally among its names. It is 0 for one that is gone. */
  public static long diskBytes(Path file) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(file.toString());
      MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
      if (call(STATX, AT_FDCWD, name, 0, STATX_BASIC_STATS, status) != 0) {
        return file.toFile().length();
      }
      int names = Math.max(1, status.get(JAVA_INT, STX_NLINK));
      return status.get(JAVA_LONG, STX_BLOCKS) * BLOCK_BYTES / names;
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle find(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(address -> linker.downcallHandle(address, FunctionDescriptor.of(JAVA_INT, arguments)))
        .orElse(null);
  }

  /** A function that this system lacks fails, as -1. */
  private static int call(@Nullable MethodHandle function, Object... arguments) {
    try {
      return function == null ? -1 : (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
  }
}
