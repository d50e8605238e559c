package custody.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import custody.core.log.ClockAdjustments;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Compares {@link System#nanoTime}, which is Linux's {@code CLOCK_MONOTONIC}, with the clock that
 * NTP does not slew and the one that counts suspensions. See clock_gettime(2).
 */
@SuppressWarnings("restricted")
final class KernelClocks {
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final int CLOCK_BOOTTIME = 7;
  private static final long MS = 1_000_000;

  private static final @Nullable MethodHandle CLOCK_GETTIME =
      System.getProperty("os.name").equals("Linux") ? link() : null;

  private KernelClocks() {}

  /** Returns null on other systems. */
  static @Nullable ClockAdjustments adjustments() {
    if (CLOCK_GETTIME == null) {
      return null;
    }
    while (true) {
      long monotonic = System.nanoTime();
      long raw = nanos(CLOCK_GETTIME, CLOCK_MONOTONIC_RAW);
      long sinceBoot = nanos(CLOCK_GETTIME, CLOCK_BOOTTIME);
      // A pause between the readings would look like an adjustment.
      if (System.nanoTime() - monotonic < MS) {
        return ClockAdjustments.newBuilder()
            .setMonotonicMs(Math.floorDiv(monotonic, MS))
            .setSlewedMs((monotonic - raw) / MS)
            .setSuspendedMs((sinceBoot - monotonic) / MS)
            .build();
      }
    }
  }

  /**
   * Names the monotonic clock, which counts from the boot plus a container's own offset. Returns 0
   * if the boot is unknown, as where a container masks its id with an empty file.
   */
  static long boot(Path proc) {
    Path offsets = proc.resolve("self/timens_offsets");
    try {
      String boot = Files.readString(proc.resolve("sys/kernel/random/boot_id"));
      String clock = Files.exists(offsets) ? boot + Files.readString(offsets) : boot;
      return boot.isBlank() ? 0 : Hashing.sha256().hashString(clock, UTF_8).asLong();
    } catch (IOException _) {
      return 0;
    }
  }

  private static MethodHandle link() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("clock_gettime"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
        Linker.Option.critical(/* allowHeapAccess= */ true));
  }

  private static long nanos(MethodHandle clockGettime, int clock) {
    long[] timespec = new long[2];
    int result;
    try {
      result = (int) clockGettime.invokeExact(clock, MemorySegment.ofArray(timespec));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call clock_gettime", e);
    }
    if (result != 0) {
      throw new IllegalStateException("the kernel has no clock " + clock);
    }
    return timespec[0] * 1_000_000_000 + timespec[1];
  }
}
