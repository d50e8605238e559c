package custody.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;

import custody.client.worker.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packs a test's job for a worker's {@code --jobs}. */
final class JobJar {
  private JobJar() {}

  /** The job must need no other class of the tests. */
  static Path of(Class<? extends Job> job, Path file) throws IOException {
    String entry = job.getName().replace('.', '/') + ".class";
    try (var out = new JarOutputStream(Files.newOutputStream(file));
        var in = job.getResourceAsStream("/" + entry)) {
      out.putNextEntry(new JarEntry(entry));
      in.transferTo(out);
      out.putNextEntry(new JarEntry("META-INF/services/" + Job.class.getName()));
      out.write(job.getName().getBytes(UTF_8));
    }
    return file;
  }
}
