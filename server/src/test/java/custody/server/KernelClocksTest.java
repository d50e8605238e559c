package custody.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.core.log.ClockAdjustments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class KernelClocksTest {
  /** It asks the kernel itself, since some containers fake /proc/uptime. */
  private static final String READER =
      """
      #include <stdio.h>
      #include <time.h>

      static void print(clockid_t clock) {
        struct timespec now;
        clock_gettime(clock, &now);
        printf("%lld\\n", now.tv_sec * 1000LL + now.tv_nsec / 1000000);
      }

      int main(void) {
        print(CLOCK_BOOTTIME);
        print(CLOCK_MONOTONIC_RAW);
      }
      """;

  /** Each of ours is made of two rounded numbers. */
  @Test
  @Tag("gcc")
  @EnabledOnOs(OS.LINUX)
  void theAdjustmentsLeadToTheClocksThatACProgramReads(@TempDir Path directory) throws Exception {
    String reader = directory.resolve("reader").toString();
    Path source = Files.writeString(directory.resolve("reader.c"), READER);
    var _ = run("gcc", "-o", reader, source.toString());

    List<Long> before = run(reader).stream().map(Long::valueOf).toList();
    ClockAdjustments read = requireNonNull(KernelClocks.adjustments());
    List<Long> after = run(reader).stream().map(Long::valueOf).toList();

    assertThat(read.getMonotonicMs() + read.getSuspendedMs())
        .isBetween(before.getFirst() - 2, after.getFirst() + 2);
    assertThat(read.getMonotonicMs() - read.getSlewedMs())
        .isBetween(before.getLast() - 2, after.getLast() + 2);
  }

  /** Every boot would otherwise seem to be the same, and its clock would keep a false origin. */
  @Test
  void aBootIdThatAContainerHidesNamesNoBoot(@TempDir Path proc) throws IOException {
    Path id = Files.createDirectories(proc.resolve("sys/kernel/random")).resolve("boot_id");
    assertThat(KernelClocks.boot(proc)).isZero();

    Files.writeString(id, "");
    assertThat(KernelClocks.boot(proc)).isZero();

    Files.writeString(id, "0f8fad5b-d9cb-469f-a165-70867728950e\n");
    assertThat(KernelClocks.boot(proc)).isNotZero();
  }

  private static List<String> run(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    List<String> lines = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as("%s", lines).isZero();
    return lines;
  }
}
