package custody.client.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JarClassesTest {
  @TempDir Path directory;

  @Test
  void twoJarsMayShareAClassOnlyIfItIsTheSame() throws IOException {
    Path first = jar("first.jar", "old");
    assertThatThrownBy(() -> Jobs.load(List.of(first, jar("second.jar", "new"))))
        .hasMessageContainingAll("first.jar", "second.jar", "different versions of Loan.class");
    assertThatThrownBy(() -> Jobs.load(List.of(first, jar("copy.jar", "old"))))
        .hasMessageContaining("no job is declared");
  }

  private Path jar(String name, String code) throws IOException {
    try (var out = new JarOutputStream(Files.newOutputStream(directory.resolve(name)))) {
      out.putNextEntry(new JarEntry("Loan.class"));
      out.write(code.getBytes(UTF_8));
    }
    return directory.resolve(name);
  }
}
