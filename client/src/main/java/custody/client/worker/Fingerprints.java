package custody.client.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What tells a build of a job from others.
 *
 * @param present covers all that the job's loader serves from its jars, and their order where that
 *     decides what it serves
 * @param former what 0.5.0 computed for the same jars, by which a zone may have accepted them. It
 *     is empty if 0.5.0 let the job read another version's jar, so that an operator must accept the
 *     build again
 */
public record Fingerprints(String present, String former) {
  /** Of a job that came from no jar. */
  public static final Fingerprints NONE = new Fingerprints("", "");

  private static final int DIGITS = 16;

  static Fingerprints of(Job job) {
    return job.getClass().getClassLoader() instanceof JobLoader loader ? loader.fingerprints : NONE;
  }

  static Fingerprints of(JobPath path) {
    Stream<String> jars = path.inFixedOrder().stream().map(it -> it.hash);
    return new Fingerprints(
        hash(Stream.concat(jars, contestedFiles(path))),
        !path.missed().isEmpty()
            ? ""
            : hash(path.named().stream().map(it -> it.formerHash).sorted()));
  }

  /** Each name under which jars have different contents, with those in the order served. */
  private static Stream<String> contestedFiles(JobPath path) {
    return path.jars().stream()
        .flatMap(JarCopy::names)
        .distinct()
        .sorted()
        .flatMap(name -> {
          List<JarCopy> having = path.having(name);
          if (having.size() < 2) {
            return Stream.empty();
          }
          List<HashCode> contents = having.stream().map(jar -> jar.hashOf(name)).toList();
          return Set.copyOf(contents).size() == 1 ? Stream.empty() : Stream.of(name + contents);
        });
  }

  private static String hash(Stream<String> ofJars) {
    Hasher hasher = Hashing.sha256().newHasher();
    ofJars.forEach(it -> hasher.putString(it, UTF_8));
    return hasher.hash().toString().substring(0, DIGITS);
  }
}
