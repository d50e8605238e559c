package custody.client.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/** Tells builds of a job apart. A jar's name, its dates and its manifest do not count. */
final class BuildFingerprints {
  private static final int DIGITS = 16;

  private BuildFingerprints() {}

  /** Empty if the job came from no jar. */
  static String of(Job job) {
    return job.getClass().getClassLoader() instanceof JobLoader loader ? loader.fingerprint : "";
  }

  static String of(List<Path> jars) {
    Hasher hasher = Hashing.sha256().newHasher();
    jars.stream().map(BuildFingerprints::ofJar).sorted().forEach(it -> hasher.putString(it, UTF_8));
    return hasher.hash().toString().substring(0, DIGITS);
  }

  private static String ofJar(Path path) {
    Hasher hasher = Hashing.sha256().newHasher();
    try (var jar = new JarFile(path.toFile())) {
      for (JarEntry entry : jar.stream().sorted(comparing(JarEntry::getName)).toList()) {
        if (JarClasses.isCode(entry.getName()) || JarClasses.isCodeOrResource(entry.getName())) {
          try (InputStream in = jar.getInputStream(entry)) {
            hasher.putString(entry.getName(), UTF_8);
            hasher.putLong(in.transferTo(Funnels.asOutputStream(hasher)));
          }
        }
      }
    } catch (IOException e) {
      throw Jobs.unreadable(path, e);
    }
    return hasher.hash().toString();
  }
}
