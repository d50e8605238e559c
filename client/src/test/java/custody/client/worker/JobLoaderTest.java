package custody.client.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.ClassPath;
import custody.api.Query;
import custody.api.Start;
import custody.knownbug.KnownBug;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class JobLoaderTest {
  private static final String GERMAN_FEE =
      "Long.parseLong(java.util.ResourceBundle.getBundle(\"fees\", java.util.Locale.GERMAN).getString(\"fee\"))";

  @TempDir Path directory;

  /** Of the jar that is being made, and of its job. */
  private String name = "Card";

  private String query = "return question;";

  @Test
  void aJobsOwnLibraryWinsOverTheWorkers() throws Exception {
    write(
        "LongMath.java",
        """
        package com.google.common.math;
        public class LongMath { public static long mean(long a, long b) { return b; } }
        """);
    assertThat(amountOf("com.google.common.math.LongMath.mean(100, 101)")).isEqualTo(101);
  }

  @Test
  void aJobThatBringsNoSuchLibraryGetsTheWorkers() throws Exception {
    assertThat(amountOf("com.google.common.math.LongMath.mean(100, 101)")).isEqualTo(100);
  }

  @Test
  void protobufsUtilitiesAreOfTheSameReleaseAsItsCore() throws Exception {
    write(
        "Durations.java",
        """
        package com.google.protobuf.util;
        public class Durations {
          public static long toSeconds(com.google.protobuf.Duration time) { throw new NoSuchMethodError(); }
        }
        """);
    String minute = "com.google.protobuf.Duration.newBuilder().setSeconds(60).build()";
    assertThat(amountOf("com.google.protobuf.util.Durations.toSeconds(" + minute + ")"))
        .isEqualTo(60);
  }

  @Test
  void aStepFindsTheServicesOfItsJars() throws Exception {
    write("Rates.java", "public class Rates implements Runnable { public void run() {} }");
    write("META-INF/services/java.lang.Runnable", "Rates");
    assertThat(amountOf("java.util.ServiceLoader.load(Runnable.class).stream().count()")).isOne();
  }

  @Test
  void eachJarOfJobsReadsItsOwnResources() throws Exception {
    String fee = "Long.parseLong(java.util.ResourceBundle.getBundle(\"fees\").getString(\"fee\"))";
    write("fees.properties", "fee=30");
    Path card = jarThatPays(fee);
    name = "Wire";
    write("fees.properties", "fee=1500");
    List<Job> jobs = Jobs.load(List.of(card, jarThatPays(fee)));
    assertThat(List.of(amountOf(jobs.get(0)), amountOf(jobs.get(1)))).containsExactly(30L, 1500L);
  }

  @Test
  void librariesThatDifferAreRefusedIfSeveralJarsCouldMeanEither() throws Exception {
    var jars = new ArrayList<Path>();
    for (String team : List.of("Card", "Wire")) {
      name = team;
      jars.add(jarThatPays("1"));
      name = team + "Fees";
      write("fees.properties", "fee=" + team);
      write("LICENSE.txt", team);
      jars.add(jar());
    }
    assertThatThrownBy(() -> Jobs.load(jars)).hasMessageContaining("versions of fees.properties");
  }

  @Test
  void aKindThatNoZoneWouldTakeIsRefused() {
    assertThatThrownBy(() -> Jobs.byKind(List.of(new ScriptedJob("loan ", Counter.every(1)::step))))
        .hasMessageContaining("no space at either end");
  }

  @Test
  void aLibraryThatIsNamedFirstOverridesALoneJarOfJobsAndIsRefusedBesideSeveral() throws Exception {
    write("fees.properties", "fee=1000");
    Path card =
        jarThatPays(
            "Long.parseLong(java.util.ResourceBundle.getBundle(\"fees\").getString(\"fee\"))");
    name = "Wire";
    Path wire = jarThatPays("1");
    name = "Site";
    write("fees.properties", "fee=25");
    Path site = jar();
    assertThat(amountOf(Jobs.load(List.of(site, card)).getFirst())).isEqualTo(25);
    assertThatThrownBy(() -> Jobs.load(List.of(site, card, wire)))
        .hasMessageContaining("versions of fees.properties");
  }

  @Test
  void aStepFailsIfItAsksForAFileOfAnotherJobsJarEvenIfTheErrorIsCaught() throws Exception {
    write("fees.properties", "fee=999");
    Path card = jarThatPays(GERMAN_FEE);
    name = "Wire";
    write("fees_de.properties", "fee=100");
    List<Job> jobs = Jobs.load(List.of(card, jarThatPays("1")));

    assertThat(resultOf(jobs.getFirst()).toString()).contains("fees_de.properties", "Wire.jar");
    assertThat(amountOf(jobs.getLast())).isOne();
  }

  @Test
  void orOfTheFolderThatItsJarIsIn() throws Exception {
    write("fees.properties", "fee=999");
    Path card = jarThatPays(GERMAN_FEE);
    Path manifest = Files.writeString(directory.resolve("manifest"), "Class-Path: .\n");
    run("jar", "ufm", card.toString(), manifest.toString());
    assertThat(amountOf(Jobs.load(List.of(card)).getFirst())).isEqualTo(999);

    Files.writeString(directory.resolve("fees_de.properties"), "fee=100");

    assertThat(resultOf(Jobs.load(List.of(card)).getFirst()).toString())
        .contains("fees_de.properties", "outside its build");
  }

  @Test
  void aVersionThatLacksAnothersProviderOrNamedClassIsNoBuildOfTheLastRelease() throws Exception {
    String providers = "java.util.ServiceLoader.load(Runnable.class).stream().count()";
    String optional = "Class.forName(getClass().getModule(), \"com.bank.Rates\") == null ? 1 : 2";
    write("Rates.java", "package com.bank; public class Rates {}");
    Path rates = versionThatPays(1, "1");
    write("Fees.java", "public class Fees implements Runnable { public void run() {} }");
    write("META-INF/services/java.lang.Runnable", "Fees");
    Path fees = versionThatPays(2, "1");

    for (List<Path> jars :
        List.of(
            List.of(rates, versionThatPays(3, optional)),
            List.of(fees, versionThatPays(4, providers)))) {
      Fingerprints alone = Fingerprints.of(Jobs.load(List.of(jars.getLast())).getFirst());
      assertThat(alone.former()).isNotEmpty();
      var beside = new Fingerprints(alone.present(), "");
      assertThat(Fingerprints.of(Jobs.load(jars).getLast())).isEqualTo(beside);
      assertThat(Fingerprints.of(Jobs.load(jars.reversed()).getFirst())).isEqualTo(beside);
      assertThat(Fingerprints.of(Jobs.load(jars).getFirst()).former()).isNotEmpty();
      assertThat(resultOf(Jobs.load(jars).getLast())).isInstanceOf(Computed.Stepped.class);
    }
  }

  @Test
  void aVersionFailsIfItComputesTheNameOfAnothersClassOrFile() throws Exception {
    write("Rates.java", "package com.bank; public class Rates {}");
    write("fees_de.properties", "fee=100");
    Path other = versionThatPays(1, "1");
    write("fees.properties", "fee=999");
    Path readsFile = versionThatPays(2, GERMAN_FEE);
    Path loadsClass =
        versionThatPays(
            3,
            "Class.forName(getClass().getModule(), \"com.bank.\".concat(\"Rates\")) == null ? 1 : 2");

    for (Path jar : List.of(readsFile, loadsClass)) {
      assertThat(
              List.of(
                  Jobs.load(List.of(other, jar)).getLast(),
                  Jobs.load(List.of(jar, other)).getFirst()))
          .allSatisfy(job ->
              assertThat(resultOf(job).toString()).contains("Card-1.jar", "outside its build"));
    }
  }

  /** On the last release it found both files. */
  @Test
  @KnownBug(value = "version-misses-another-versions-provider", failsWith = "passes for the build")
  void aVersionThatCollectsEveryFileOfANameMissesNoneUnnoticed() throws Exception {
    write("fees.txt", "100");
    Path first = versionThatPays(1, "1");
    write("fees.txt", "999");
    Path second = versionThatPays(2, "getClass().getClassLoader().resources(\"fees.txt\").count()");
    Job job = Jobs.load(List.of(first, second)).getLast();

    boolean missesOne = resultOf(job) instanceof Computed.Stepped && amountOf(job) == 1;

    assertThat(missesOne && !Fingerprints.of(job).former().isEmpty())
        .as("it pays less, and passes for the build that 0.5.0 accepted")
        .isFalse();
  }

  @Test
  void aClassPathMayNameAFileThatIsNoJar() throws Exception {
    Path card = jarThatPays("1");
    Files.writeString(directory.resolve("parent.pom"), "<project/>");
    Path manifest =
        Files.writeString(
            directory.resolve("manifest"), "Class-Path: parent.pom lib\\a.jar ${b}\n");
    run("jar", "ufm", card.toString(), manifest.toString());

    assertThat(amountOf(Jobs.load(List.of(card)).getFirst())).isOne();
    assertThatThrownBy(() -> Jobs.load(List.of(card, directory.resolve("parent.pom"))))
        .hasMessageContaining("parent.pom as a jar");
  }

  /** Each expression is compared with what an ordinary class loader makes of it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Read.scanned()",
        "Read.inJar(\"rules\")",
        "Read.size(\"./fee.txt\")",
        "Read.size(\"fees/../fee.txt\")",
        "Read.size(\"fees\")",
        "Read.size(\"\")",
        "Read.asFile(\"fee.txt\").length()",
        "Read.asFile(\"fees/\").list().length"
      })
  void aJobCanListItsJarsAndFolders(String expression) throws Exception {
    Files.createDirectories(directory.resolve("conf/fees"));
    Files.writeString(directory.resolve("conf/fee.txt"), "100");
    Files.writeString(directory.resolve("conf/fees/2027.txt"), "1000");
    Path card = jarThatReads(expression);
    Path manifest = Files.writeString(directory.resolve("manifest"), "Class-Path: conf/\n");
    run("jar", "ufm", card.toString(), manifest.toString());
    long ordinary;
    try (var loader = new URLClassLoader(new URL[] {card.toUri().toURL()})) {
      ordinary = amountOf((Job) loader.loadClass(name).getConstructor().newInstance());
    }
    Job job = Jobs.load(List.of(card)).getFirst();

    MoreFiles.deleteRecursively(directory.resolve("conf"), RecursiveDeleteOption.ALLOW_INSECURE);
    Files.delete(card);

    assertThat(amountOf(job)).isEqualTo(ordinary).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Read.scanned()", "Read.inJar(\"rules\")"})
  void butFailsIfAnotherJobsJarWouldAddToTheList(String expression) throws Exception {
    Path card = jarThatReads(expression);
    name = "Wire";
    write("rules/wire.txt", "");

    assertThat(resultOf(Jobs.load(List.of(card, jarThatPays("1"))).getFirst()).toString())
        .contains("Wire.jar", "outside its build");
  }

  private Path jarThatReads(String expression) throws IOException {
    write("rules/a.txt", "");
    write(
        "Read.java",
        """
        class Read {
          static final ClassLoader LOADER = Read.class.getClassLoader();
          static long scanned() throws Exception {
            return com.google.common.reflect.ClassPath.from(LOADER).getResources().stream()
                .filter(it -> it.getResourceName().startsWith("rules/")).count();
          }
          static long inJar(String folder) throws Exception {
            return LOADER.getResources(folder).nextElement().openConnection() instanceof java.net.JarURLConnection jar
                ? jar.getJarFile().stream().filter(it -> it.getName().startsWith(folder)).count() : 0;
          }
          static long size(String name) throws Exception {
            var found = ((java.net.URLClassLoader) LOADER).findResource(name);
            return found == null ? 0 : found.openStream().readAllBytes().length;
          }
          static java.io.File asFile(String name) { return new java.io.File(LOADER.getResource(name).getPath()); }
        }
        """);
    return jarThatPays("1 + " + expression);
  }

  @Test
  void aQueryThatIsRefusedAFileHarmsNoStepAndNoLaterQuery() throws Exception {
    write("fees.properties", "fee=999");
    query =
        "return java.util.ResourceBundle.getBundle(\"fees\", java.util.Locale.of(question)).getString(\"fee\");";
    Path card = jarThatPays("1");
    name = "Wire";
    write("fees_de.properties", "fee=100");
    Job job = Jobs.load(List.of(card, jarThatPays("1"))).getFirst();

    assertThat(answersOf(job, Long.MAX_VALUE, "de", "fr"))
        .satisfiesExactly(
            it -> assertThat(it).contains("fees_de.properties"),
            it -> assertThat(it).isEqualTo("999"));
    assertThat(amountOf(job)).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "while (!question.isEmpty()) { try { kept.add(new long[999]); } catch (Error e) {} }",
        "java.util.stream.Stream.generate(() -> new long[999]).takeWhile(it -> !question.isEmpty()).forEach(kept::add);"
      })
  void aQueryThatFillsTheHeapIsStopped(String loop) throws Exception {
    query = "var kept = new java.util.LinkedList<long[]>(); " + loop + " return \"fine\";";
    Job job = Jobs.load(List.of(jarThatPays("1"))).getFirst();

    assertThat(answersOf(job, Long.MAX_VALUE, "all", ""))
        .satisfiesExactly(
            it -> assertThat(it).contains("filling the worker's heap"),
            it -> assertThat(it).isEqualTo("fine"));
  }

  /** A thread that it kept would have the second refused. */
  @Test
  void soIsOneThatComputesForEver() throws Exception {
    query = "while (true) {}";
    Job job = Jobs.load(List.of(jarThatPays("1"))).getFirst();

    assertThat(answersOf(job, 1, "", "")).allMatch(it -> it.contains("the query hung for"));
  }

  /** This shows the cause. Such a loop that also kept what it made would end this process. */
  @Test
  @KnownBug(value = "runaway-query-ends-workers", failsWith = "queries that still run")
  void andOneThatLoopsInTheJdkAlone() throws Exception {
    String flag = "custody.test.released";
    query =
        "return \"\" + java.util.stream.Stream.generate(question::toString).anyMatch(Boolean::getBoolean);";
    Job job = Jobs.load(List.of(jarThatPays("1"))).getFirst();
    var run = new RunningJob(Start.getDefaultInstance(), "fee", 0);
    var task = new Task(run, new Room(1 << 20), Query.newBuilder().setQuestion(flag).build());

    try (var runner = new QueryRunner(Duration.ofSeconds(2), () -> {}, _ -> {})) {
      runner.add(task, job);
      for (int nowMs = 0; nowMs < 4000; nowMs += 100) {
        runner.supervise(nowMs);
        Thread.sleep(100);
      }
      assertThat(runner.kindsThatHang()).as("queries that still run").isEmpty();
    } finally {
      System.setProperty(flag, "true");
    }
  }

  /** It has thousands of methods with loops, handlers and objects under construction. */
  @Test
  void aWholeLibraryStillVerifiesOnceItCanBeStopped() throws Exception {
    Path guava =
        Path.of(ClassPath.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    Job job = Jobs.load(List.of(jarThatPays("1"), guava)).getFirst();
    ClassLoader loader = new QueryCode().of(job).getClass().getClassLoader();
    Thread.currentThread().setContextClassLoader(getClass().getClassLoader());
    JarCopy jar = JarCopy.of(guava);
    int changed = 0;

    for (JarEntry entry : jar.entries()) {
      if (entry.getName().matches("com/.*[^-]{5}\\.class")) {
        // This links the class, which verifies it.
        var _ =
            loader.loadClass(entry.getName().replace(".class", "").replace('/', '.')).getMethods();
        changed += StopChecks.addedTo(jar.read(entry)).length > jar.read(entry).length ? 1 : 0;
      }
    }
    assertThat(changed).isGreaterThan(1500);
  }

  /**
   * Asks each once the one before has given its thread back. Each gives its answer or its problem.
   */
  private static List<String> answersOf(Job job, long timeoutMs, String... questions)
      throws InterruptedException {
    var answers = new ArrayList<String>();
    Consumer<Computed> onComputed =
        it -> answers.add(it instanceof Computed.Answered good ? good.answer() : it.toString());
    try (var runner = new QueryRunner(Duration.ofMillis(timeoutMs), () -> {}, onComputed)) {
      long nowMs = 0;
      for (String question : questions) {
        var run = new RunningJob(Start.getDefaultInstance(), "fee", 0);
        int asked = answers.size();
        runner.add(
            new Task(run, new Room(1 << 20), Query.newBuilder().setQuestion(question).build()),
            job);
        while (answers.size() == asked || !runner.kindsThatHang().isEmpty()) {
          runner.supervise(nowMs++);
          Thread.sleep(1);
        }
      }
    }
    return answers;
  }

  /** It has the files that were written since the last one. */
  private Path versionThatPays(int version, String amount) throws IOException {
    Path jar =
        Files.move(jarThatPays(amount, version), directory.resolve("Card-" + version + ".jar"));
    MoreFiles.deleteRecursively(directory.resolve(name), RecursiveDeleteOption.ALLOW_INSECURE);
    return jar;
  }

  private long amountOf(String expression) throws Exception {
    return amountOf(Jobs.load(List.of(jarThatPays(expression))).getFirst());
  }

  private static long amountOf(Job job) throws InterruptedException {
    return ((Computed.Stepped) resultOf(job)).writes().getFirst().getEffects(0).getAmount();
  }

  private static Computed resultOf(Job job) throws InterruptedException {
    var wakes = new Semaphore(0);
    var results = new ArrayList<Computed>();

    try (var runner =
        new StepRunner(job, Duration.ofDays(1), new CarrierThreads(), wakes::release)) {
      runner.add(new Task(new RunningJob(Start.getDefaultInstance(), "fee", 0), new Room(1 << 20)));
      runner.supervise(0);
      wakes.acquire();
      runner.collect(results::add);
    }
    return results.getFirst();
  }

  private Path jarThatPays(String amount) throws IOException {
    return jarThatPays(amount, 1);
  }

  private Path jarThatPays(String amount, int version) throws IOException {
    write("META-INF/services/" + Job.class.getName(), name);
    write(
        name + ".java",
        """
        import custody.client.worker.*;
        public class %1$s implements Job {
          public String kind() { return "%1$s"; }
          public int version() { return %3$d; }
          public String query(com.google.protobuf.ByteString state, String question) { %4$s }
          public Step step(com.google.protobuf.ByteString state, long number) throws Exception {
            return new Step.Finish(java.util.List.of(custody.api.Effect.newBuilder()
                .setPayer("a").setPayee("b").setCurrency("EUR").setAmount(%2$s).build()));
          }
        }
        """
            .formatted(name, amount, version, query));
    String folder = directory.resolve(name).toString();
    var javac = new ArrayList<>(List.of("-proc:none", "-d", folder));
    try (var files = Files.list(Path.of(folder))) {
      files.map(Path::toString).filter(file -> file.endsWith(".java")).forEach(javac::add);
    }
    run("javac", javac.toArray(String[]::new));
    return jar();
  }

  private Path jar() {
    String folder = directory.resolve(name).toString();
    run("jar", "cf", folder + ".jar", "-C", folder, ".");
    return Path.of(folder + ".jar");
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  private void write(String path, String text) throws IOException {
    Path file = directory.resolve(name).resolve(path);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }
}
