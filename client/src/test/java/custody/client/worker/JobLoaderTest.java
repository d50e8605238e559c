package custody.client.worker;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Start;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class JobLoaderTest {
  @TempDir Path directory;

  @Test
  void aJobsOwnLibraryWinsOverTheWorkers() throws Exception {
    write(
        "LongMath.java",
        """
        package com.google.common.math;
        public class LongMath { public static long mean(long a, long b) { return b; } }
        """);
    assertThat(amountOf("com.google.common.math.LongMath.mean(100, 101)")).isEqualTo(101);
  }

  @Test
  void aJobThatBringsNoSuchLibraryGetsTheWorkers() throws Exception {
    assertThat(amountOf("com.google.common.math.LongMath.mean(100, 101)")).isEqualTo(100);
  }

  @Test
  void aStepFindsTheServicesOfItsJars() throws Exception {
    write("Rates.java", "public class Rates implements Runnable { public void run() {} }");
    write("META-INF/services/java.lang.Runnable", "Rates");
    assertThat(amountOf("java.util.ServiceLoader.load(Runnable.class).stream().count()")).isOne();
  }

  private long amountOf(String expression) throws Exception {
    var wakes = new Semaphore(0);
    var results = new ArrayList<Computed>();
    Job job = Jobs.load(List.of(jarThatPays(expression))).getFirst();
    try (var runner = new StepRunner(job, Duration.ofDays(1), wakes::release)) {
      runner.add(new Task(new Run(Start.getDefaultInstance(), "fee", 0), new Room(1 << 20)));
      runner.supervise(0);
      wakes.acquire();
      runner.collect(results::add);
    }
    return ((Computed.Stepped) results.getFirst()).writes().getFirst().getEffects(0).getAmount();
  }

  private Path jarThatPays(String amount) throws IOException {
    write("META-INF/services/" + Job.class.getName(), "Fee");
    write(
        "Fee.java",
        """
        import custody.client.worker.*;
        public class Fee implements Job {
          public String kind() { return "fee"; }
          public Step step(com.google.protobuf.ByteString state, long number) {
            return new Step.Finish(java.util.List.of(custody.api.Effect.newBuilder()
                .setPayer("a").setPayee("b").setCurrency("EUR").setAmount(%s).build()));
          }
        }
        """
            .formatted(amount));
    String folder = directory.resolve("job").toString();
    var javac = new ArrayList<>(List.of("-proc:none", "-d", folder));
    try (var files = Files.list(Path.of(folder))) {
      files.map(Path::toString).filter(name -> name.endsWith(".java")).forEach(javac::add);
    }
    run("javac", javac.toArray(String[]::new));
    run("jar", "cf", folder + ".jar", "-C", folder, ".");
    return Path.of(folder + ".jar");
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  private void write(String name, String text) throws IOException {
    Path file = directory.resolve("job").resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }
}
