package custody.client.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JarVersionsTest {
  private static final String SOURCE =
      """
      import custody.client.worker.*;
      public class Loan implements Job {
        public String kind() { return "loan"; }
        public int version() { return VERSION; }
        public int fee() { return FEE; }
        public Step step(com.google.protobuf.ByteString state, long number) { return null; }
      }
      """;

  @TempDir Path directory;

  @Test
  void twoJarsMayHaveTwoVersionsOfOneClass() throws IOException {
    assertThat(Jobs.load(List.of(jar(1, 5), jar(2, 6))))
        .extracting(Job::version)
        .containsExactly(1, 2);
  }

  @Test
  void butNotTwoBuildsOfOneVersion() {
    assertThatThrownBy(() -> Jobs.load(List.of(jar(1, 5), jar(1, 6))))
        .hasMessageContaining("Loan.class");
  }

  @Test
  void aFingerprintChangesWithTheCodeAndNotWithTheManifest() throws IOException {
    assertThat(fingerprint(jar(1, 5)))
        .isEqualTo(fingerprint(jar(1, 5)))
        .isNotEqualTo(fingerprint(jar(1, 6)));
  }

  private static String fingerprint(Path jar) {
    return Fingerprints.of(Jobs.load(List.of(jar)).getFirst()).present();
  }

  /** Each has a manifest of its own. */
  private Path jar(int version, int fee) throws IOException {
    Path build = Files.createTempDirectory(directory, "build");
    Path source =
        Files.writeString(
            build.resolve("Loan.java"),
            SOURCE.replace("VERSION", "" + version).replace("FEE", "" + fee));
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
        .isZero();
    try (var out = new JarOutputStream(Files.newOutputStream(build.resolve("loan.jar")))) {
      out.putNextEntry(new JarEntry("META-INF/MANIFEST.MF"));
      out.write(("Build: " + build.getFileName() + "\n").getBytes(UTF_8));
      out.putNextEntry(new JarEntry("Loan.class"));
      Files.copy(build.resolve("Loan.class"), out);
      out.putNextEntry(new JarEntry("META-INF/services/" + Job.class.getName()));
      out.write("Loan\n".getBytes(UTF_8));
    }
    return build.resolve("loan.jar");
  }
}
