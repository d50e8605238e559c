package custody.client.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.Reference;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** J4: under one fingerprint, a job reads the same bytes. */
class FingerprintsTest {
  private static final String SERVICES = Jobs.SERVICE_FILE;

  @TempDir static Path classes;
  @TempDir Path directory;

  /** By name, each jar's entries. */
  private final Map<String, Map<String, byte[]>> jars = new LinkedHashMap<>();

  @BeforeAll
  static void compile() throws IOException {
    var sources = new ArrayList<>(List.of("-proc:none", source("Rates", "{ static int fee; }")));
    Map.of("Loan", "0", "Mortgage", "Rates.fee", "Card", "\"/loans.csv\".intern().length()")
        .forEach((name, uses) -> sources.add(jobSource(name, uses)));
    sources.add(jobSource("Wire", "\"version\".hashCode()"));
    sources.add(jobSource("Swap", "java.util.ServiceLoader.load(Runnable.class).hashCode()"));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, sources.toArray(String[]::new)))
        .isZero();
  }

  private static String jobSource(String name, String uses) {
    return source(
        name,
        """
        implements custody.client.worker.Job {
          public String kind() { return "%s"; }
          public int fee() { return %s; }
          public custody.client.worker.Step step(com.google.protobuf.ByteString state, long n) { return null; }
        }
        """
            .formatted(name, uses));
  }

  private static String source(String name, String body) {
    try {
      Path file = classes.resolve(name + ".java");
      return Files.writeString(file, "public class " + name + " " + body).toString();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  @BeforeEach
  void describeJars() throws IOException {
    put(
        "loans",
        JarFile.MANIFEST_NAME,
        "Multi-Release: true\nClass-Path: named.jar tables/\nFee: 1\n");
    put("loans", SERVICES, "Loan\n");
    putClasses("loans", "Loan", "Rates");
    for (String name : List.of("loans.csv", "licence-fees.csv", "a b/50%.csv", "META-INF/fees")) {
      put("loans", name, "1");
    }
    put("loans", "META-INF/versions/21/loans.csv", "2");
    put("named", "named.csv", "3");
    put("first", "fees.csv", "4");
    put("second", "fees.csv", "5");
    for (String kind : List.of("Mortgage", "Card", "Wire", "Swap")) {
      put(kind, SERVICES, kind + "\n");
      putClasses(kind, kind);
    }
  }

  @Test
  void eachChangeOfAnEntryChangesTheFingerprintOrNothingThatAJobReads() throws IOException {
    List<String> given = List.of("loans", "first", "Mortgage", "Card", "Wire");
    Map<String, Build> before = builds(given);
    assertThat(before).hasSize(4);
    int changedReads = 0;
    for (Map<String, byte[]> entries : jars.values()) {
      for (String name : List.copyOf(entries.keySet())) {
        byte[] old = requireNonNull(entries.get(name));
        for (byte[] changed : changesOf(name, old)) {
          entries.put(name, changed);
          changedReads += compare(before, builds(given), name);
        }
        entries.put(name, old);
      }
    }
    assertThat(changedReads).isGreaterThan(30);
  }

  private static List<byte[]> changesOf(String name, byte[] old) {
    String text = new String(old, ISO_8859_1);
    List<String> changes =
        name.equals(JarFile.MANIFEST_NAME)
            ? List.of(
                text.replace("true", "false"),
                text.replace("named.jar", "second.jar"),
                text.replace("Fee: 1", "Fee: 9"),
                text + "Implementation-Version: 9\n")
            : List.of(name.endsWith(".class") ? text.replace(".java", ".JAVA") : text + "#\n");
    return changes.stream().map(it -> it.getBytes(ISO_8859_1)).toList();
  }

  @Test
  void soDoesEachOrderOfTheJars() throws IOException {
    List<String> given = List.of("loans", "first", "second");
    int changedReads = 0;
    for (List<String> order : Collections2.permutations(given)) {
      changedReads += compare(builds(given), builds(order), order.toString());
    }
    assertThat(changedReads).isEqualTo(3);
  }

  /** Returns how many of the kinds read something else. */
  private static int compare(Map<String, Build> before, Map<String, Build> after, String change) {
    int changed = 0;
    for (var was : before.entrySet()) {
      Build is = requireNonNull(after.get(was.getKey()));
      if (!was.getValue().reads().equals(is.reads())) {
        changed++;
        assertThat(is.fingerprint())
            .as("%s, after a change of %s", was.getKey(), change)
            .isNotEqualTo(was.getValue().fingerprint());
      }
    }
    return changed;
  }

  @Test
  void aJobStillFindsWhatItNamesInAnotherJobsJarAndOtherJobsDoNotDependOnThat() throws IOException {
    put("loans", "version.properties", "build=1");
    put("loans", "META-INF/services/java.lang.Runnable", "Rates");
    String[] all = {"loans", "Mortgage", "Card", "Wire", "Swap"};

    assertThat(build("Mortgage", all).reads().get("Rates.class")).hasSize(1);
    assertThat(build("Card", all).reads().get("loans.csv")).containsExactly(hex("2"));
    assertThat(build("Swap", all).reads().get("META-INF/services/java.lang.Runnable")).hasSize(1);
    assertThat(build("Wire", all)).isEqualTo(build("Wire", "Wire"));
    assertThat(build("Loan", all)).isEqualTo(build("Loan", "loans"));
  }

  @Test
  void anOrderThatDecidesNothingDoesNotCountNorDoesASecondJarOfJobs() throws IOException {
    for (String jar : List.of("Wire", "first", "named")) {
      put(jar, JarFile.MANIFEST_NAME, "Implementation-Title: " + jar + "\n");
      put(jar, "META-INF/LICENSE", jar);
      put(jar, "same.csv", "1");
    }
    Build wire = build("Wire", "first", "named", "Wire");

    assertThat(build("Wire", "Wire", "named", "first")).isEqualTo(wire);
    assertThat(build("Wire", "first", "named", "Wire", "Swap")).isEqualTo(wire);
  }

  @Test
  void aResourceOpensFromTheTextOfItsUrl() throws IOException {
    ClassLoader loader = load(List.of("loans")).getFirst().getClass().getClassLoader();
    String url = requireNonNull(loader.getResource("a b/50%.csv")).toString();

    try (InputStream in = URI.create(url).toURL().openStream()) {
      assertThat(in).hasContent("1");
    } finally {
      Reference.reachabilityFence(loader);
    }
  }

  @Test
  void aJarThatIsOverwrittenOrReplacedUnderARunningWorkerChangesNothing() throws Exception {
    Map<String, List<String>> before = build("Loan", "loans").reads();
    Job running = load(List.of("loans")).getFirst();

    put("loans", "licence-fees.csv", "999");
    put("named", "named.csv", "999");
    requireNonNull(jars.get("loans")).remove("Rates.class");
    Files.delete(directory.resolve("named.jar"));
    writeJars();

    assertThat(readsOf(running)).isEqualTo(before);
    assertThat(running.getClass().getClassLoader().loadClass("Rates")).isNotNull();
  }

  @Test
  void aFolderThatAManifestNamesIsPartOfTheBuild() throws IOException {
    Path fees = Files.createDirectory(directory.resolve("tables")).resolve("fees.csv");
    Files.writeString(fees, "9");
    Build before = build("Loan", "first", "loans");
    assertThat(build("Loan", "loans", "first").reads().get("fees.csv"))
        .containsExactly(hex("9"), hex("4"));

    Files.writeString(fees, "8");

    assertThat(build("Loan", "first", "loans").fingerprint()).isNotEqualTo(before.fingerprint());
  }

  @Test
  void theFormerFingerprintIsTheOneThatTheLastReleaseComputes() throws IOException {
    put("first", "META-INF/fees", "6");
    put("first", "licence-fees.csv", "7");
    put("first", "META-INF/versions/21/Rates.class", "8");
    writeJars();
    var copies =
        List.of("second", "first", "named").stream()
            .map(it -> JarCopy.of(directory.resolve(it + ".jar")))
            .toList();

    assertThat(
            Fingerprints.of(new JobPath(copies, copies, List.of(), List.of(), Set.of())).former())
        .isEqualTo("ba5944603e31df2b");
  }

  /** {@code reads} has, by name, the contents of each resource that the job finds, in order. */
  private record Build(String fingerprint, Map<String, List<String>> reads) {}

  private Build build(String kind, String... given) throws IOException {
    return requireNonNull(builds(List.of(given)).get(kind));
  }

  private Map<String, Build> builds(List<String> given) throws IOException {
    var builds = new TreeMap<String, Build>();
    for (Job job : load(given)) {
      builds.put(job.kind(), new Build(Fingerprints.of(job).present(), readsOf(job)));
    }
    return builds;
  }

  private List<Job> load(List<String> given) throws IOException {
    writeJars();
    return Jobs.load(given.stream().map(it -> directory.resolve(it + ".jar")).toList());
  }

  private Map<String, List<String>> readsOf(Job job) throws IOException {
    var reads = new TreeMap<String, List<String>>();
    var names = new ArrayList<>(List.of("Rates.class"));
    jars.values().forEach(it -> names.addAll(it.keySet()));
    for (String name : names) {
      var contents = new ArrayList<String>();
      for (URL found : served(job.getClass().getClassLoader(), name)) {
        try (InputStream in = found.openStream()) {
          contents.add(HexFormat.of().formatHex(in.readAllBytes()));
        }
      }
      reads.put(name, contents);
    }
    return reads;
  }

  /** A refusal fails the step. The job may still get the first of the files without one. */
  private static List<URL> served(ClassLoader loader, String name) throws IOException {
    try {
      return Collections.list(loader.getResources(name));
    } catch (LinkageError _) {
      try {
        return Stream.ofNullable(loader.getResource(name)).toList();
      } catch (LinkageError e) {
        assertThat(e).hasMessageContaining("outside its build");
        return List.of();
      }
    }
  }

  private static String hex(String text) {
    return HexFormat.of().formatHex(text.getBytes(UTF_8));
  }

  private void put(String jar, String name, String text) {
    jars.computeIfAbsent(jar, _ -> new LinkedHashMap<>()).put(name, text.getBytes(UTF_8));
  }

  private void putClasses(String jar, String... names) throws IOException {
    for (String name : names) {
      requireNonNull(jars.get(jar))
          .put(name + ".class", Files.readAllBytes(classes.resolve(name + ".class")));
    }
  }

  private void writeJars() throws IOException {
    for (var jar : jars.entrySet()) {
      Path file = directory.resolve(jar.getKey() + ".jar");
      try (var out = new JarOutputStream(Files.newOutputStream(file))) {
        for (var entry : jar.getValue().entrySet()) {
          out.putNextEntry(new JarEntry(entry.getKey()));
          out.write(entry.getValue());
        }
      }
    }
  }
}
