package custody.drill.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.client.worker.Job;
import custody.client.worker.Step;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/**
 * This build's stand-in job, for the workers of another build, whose own may know less. They load
 * it as they load any user's job, and so it needs a kind of its own.
 */
public final class PortableJob implements Job {
  public static final String KIND = "drill-settlement";

  /** Writes the jar for {@code worker --jobs}. */
  public static void writeJar(Path file) throws IOException {
    try (var jar = new JarOutputStream(Files.newOutputStream(file))) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + Job.class.getName()));
      jar.write(PortableJob.class.getName().getBytes(UTF_8));
      for (Class<?> type : List.of(PortableJob.class, Settlement.class)) {
        String name = type.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new JarEntry(name));
        try (InputStream code = requireNonNull(type.getResourceAsStream("/" + name))) {
          code.transferTo(jar);
        }
      }
    }
  }

  @Override
  public String kind() {
    return KIND;
  }

  @Override
  public Step.Continue step(ByteString state, long number) {
    return Settlement.step(state, number);
  }
}
