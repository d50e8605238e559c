package custody.cli.practice;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class OptimizerTest {
  @Test
  void onlyTheOptimizingCompilerGivesWay() throws IOException {
    List<String> usual = niceAndPolicyOf("C1 Compiler");
    assertThat(niceAndPolicyOf("C2 Compiler")).isEqualTo(usual);

    Optimizer.find().lowerPriority();

    assertThat(niceAndPolicyOf("C2 Compiler")).isNotEqualTo(usual);
    assertThat(niceAndPolicyOf("C1 Compiler")).isEqualTo(usual);
  }

  private static List<String> niceAndPolicyOf(String name) throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        String stat = Files.readString(thread.resolve("stat"));
        if (stat.contains("(" + name)) {
          List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.indexOf(')')));
          return List.of(fields.get(17), fields.get(39));
        }
      }
    }
    throw new AssertionError("no thread is called " + name);
  }
}
