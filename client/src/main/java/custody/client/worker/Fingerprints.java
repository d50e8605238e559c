package custody.client.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.stream.Stream;

/**
 * What tells a build of a job from others.
 *
 * @param present covers all that the job's loader serves from its jars, and their order
 * @param former what 0.5.0 computed for the same jars, by which a zone may have accepted them
 */
public record Fingerprints(String present, String former) {
  /** Of a job that came from no jar. */
  public static final Fingerprints NONE = new Fingerprints("", "");

  private static final int DIGITS = 16;

  static Fingerprints of(Job job) {
    return job.getClass().getClassLoader() instanceof JobLoader loader ? loader.fingerprints : NONE;
  }

  /** {@code named} is the job's own jar, and the libraries that the worker was given. */
  static Fingerprints of(List<JarCopy> path, List<JarCopy> named) {
    return new Fingerprints(
        hash(path.stream().map(it -> it.hash)),
        hash(named.stream().map(it -> it.formerHash).sorted()));
  }

  private static String hash(Stream<String> ofJars) {
    Hasher hasher = Hashing.sha256().newHasher();
    ofJars.forEach(it -> hasher.putString(it, UTF_8));
    return hasher.hash().toString().substring(0, DIGITS);
  }
}
