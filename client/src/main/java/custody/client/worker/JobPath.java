package custody.client.worker;

import static java.util.Comparator.comparing;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The jars of a job's build, and those beside it.
 *
 * @param jars where the job looks, in order
 * @param named its own jar, and then the libraries that the worker was given
 * @param otherKinds other jobs' jars that are no part of the build
 * @param otherVersions the jars of the job's other versions, which are none either
 * @param missed the files that those would add, and that the build is known to ask for
 */
record JobPath(
    List<JarCopy> jars,
    List<JarCopy> named,
    List<JarCopy> otherKinds,
    List<JarCopy> otherVersions,
    Set<String> missed) {
  /** Most jars have these, each with its own contents. */
  private static final Pattern NOTES =
      Pattern.compile(
          "(?i)META-INF/(MANIFEST\\.MF|INDEX\\.LIST|DEPENDENCIES)|(.*/)?module-info\\.class"
              + "|(META-INF/)?(LICEN[CS]E|NOTICE|README)(\\.txt|\\.md)?");

  static boolean isNote(String name) {
    return NOTES.matcher(name).matches();
  }

  /** In the order served. That of notes is fixed, or every order of jars would be another build. */
  List<JarCopy> having(String name) {
    return (isNote(name) ? inFixedOrder() : jars)
        .stream().filter(jar -> jar.find(name) != null).toList();
  }

  List<JarCopy> inFixedOrder() {
    Stream<JarCopy> sorted = jars.stream().sorted(comparing(it -> it.hash));
    return Stream.concat(Stream.of(named.getFirst()), sorted).distinct().toList();
  }
}
