package custody.cli;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Calls;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Site;
import custody.cli.e2e.Result;
import custody.keys.SiteKeys;
import custody.loopback.Loopback;
import custody.transport.FederationFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each command runs with a federation file that is one change old. It acts as with the new file, or
 * fails and blames the file.
 */
class OldFederationFileTest {
  /** Some commands would otherwise wait for what these sites never do. */
  private static final int MOST_CALLS = 30;

  private static final List<String> OTHERS =
      List.of(
          "audit",
          "drain undo z01 d --dry-run",
          "federation refresh",
          "federation targets",
          "job pause --label=a=b",
          "job upgrade bond --to=2",
          "keys issue z01 operator ada",
          "keys renew-tls z01",
          "lineage departures z01",
          "lineage export j",
          "lineage show j",
          "lineage visits z01 j",
          "lineage where j --at=now",
          "replica remove z01 1",
          "replica vouch z01 1",
          "takeover undo z01 --dry-run");

  /** They run until they are stopped, or need storage that a running sink has written. */
  private static final String PROCESSES_AND_STORAGE =
      "console,deliver,demo,down,drill,node,sink,up,worker,ledger check-backup,ledger check-database,ledger recover";

  /**
   * They ask no site. A readdress must work while its site is down, and is signed from `site.json`.
   */
  private static final String OFFLINE =
      "completion,federation add,init,keys add-signing,keys list,keys sign,ledger init-archive,"
          + "ledger init-offsite,replica found,replica readdress,scenario,simulate,verify";

  enum Change {
    THE_ZONE_OF_THE_JOB_JOINED,
    ANOTHER_ZONE_JOINED,
    A_ZONE_MOVED,
    A_ZONE_GOT_A_NEW_AUTHORITY
  }

  /** Ids and times differ from run to run, so the lines are compared without their digits. */
  private record Outcome(int exitCode, String out, Set<String> changes) {}

  @TempDir Path scratch;

  private static List<String> commands() {
    return Stream.of(
            RefusalsTest.CHANGING,
            RefusalsTest.CHANGING_FULL_SITES,
            UnknownAnswersTest.READING,
            OTHERS)
        .flatMap(List::stream)
        .toList();
  }

  @Test
  void everyCommandIsListed() {
    List<String> leftOut = List.of(String.join(",", PROCESSES_AND_STORAGE, OFFLINE).split(","));

    assertThat(RefusalsTest.names(Main.withEveryCommand()))
        .allMatch(name ->
            leftOut.contains(name)
                || commands().stream().anyMatch(it -> (it + " ").startsWith(name + " ")));
  }

  @ParameterizedTest
  @EnumSource
  void aCommandActsAsWithTheNewFileOrBlamesTheOld(Change change) throws IOException {
    Path jobs = Files.writeString(scratch.resolve("jobs.csv"), "job\nj\n");
    var softly = new SoftAssertions();
    try (var sites =
        new ScriptedFederation(
            Files.createDirectory(scratch.resolve("home")),
            home -> make(change, home.resolve("z01")))) {
      sites.areReplicasReady = true;
      for (String command : commands()) {
        String line = command.replace("FILE", jobs.toString());
        Path current = copyOf(sites.home);
        Path old = copyOf(sites.home);
        FederationFile.write(
            old.resolve("federation.json"), FederationFile.of(before(change, sites.founded)));
        Set<String> expected = recordChanges(sites);
        Outcome wanted = outcomeOf(sites.run(line, current), current, expected);
        Set<String> made = recordChanges(sites);
        Result result = sites.run(line, old);

        if (!blamesTheFile(result) && !isMeantToChangeTheFile(result)) {
          softly.assertThat(outcomeOf(result, old, made)).as("%s", result).isEqualTo(wanted);
        }
      }
    }
    softly.assertAll();
  }

  private static void make(Change change, Path zone) {
    switch (change) {
      case A_ZONE_MOVED -> SiteKeys.readdress(zone, List.of(Loopback.freeAddress()));
      case A_ZONE_GOT_A_NEW_AUTHORITY -> ScriptedFederation.rotateTls(zone);
      case THE_ZONE_OF_THE_JOB_JOINED, ANOTHER_ZONE_JOINED -> {}
    }
  }

  private static List<Site> before(Change change, List<Site> founded) {
    String lacking =
        switch (change) {
          case THE_ZONE_OF_THE_JOB_JOINED -> "z01";
          case ANOTHER_ZONE_JOINED -> "z02";
          case A_ZONE_MOVED, A_ZONE_GOT_A_NEW_AUTHORITY -> "";
        };
    return founded.stream().filter(it -> !it.getName().equals(lacking)).toList();
  }

  private static boolean blamesTheFile(Result result) {
    String said = result.out() + result.err();
    return result.exitCode() != Exit.OK
        && (said.contains("federation file") || said.contains("the federation has"));
  }

  private static boolean isMeantToChangeTheFile(Result result) {
    return result.command().startsWith("federation refresh")
        && result.out().contains("now has version 2 of z01");
  }

  private static Set<String> recordChanges(ScriptedFederation sites) {
    Set<String> changes = ConcurrentHashMap.newKeySet();
    var calls = new AtomicInteger();
    sites.script =
        (site, request) -> {
          if (!request.hasGetSites() && calls.incrementAndGet() > MOST_CALLS) {
            var refusal = Refusal.newBuilder().setCode(Refusal.Code.FAILED_PRECONDITION);
            return Reply.newBuilder().setRefusal(refusal.setMessage("no more")).build();
          } else if (Calls.changes(request)) {
            changes.add(site + " " + request.getCallCase());
          }
          return sites.fullAnswer(site, request);
        };
    return changes;
  }

  private static Outcome outcomeOf(Result result, Path home, Set<String> changes) {
    String out =
        result
            .out()
            .replace(home.toString(), "HOME")
            .replaceAll("\\b(?!z0)\\w*\\d\\w*|-[a-f]{4,8}\\b", "");
    return new Outcome(result.exitCode(), out.replaceAll("[ -]+", " "), Set.copyOf(changes));
  }

  private Path copyOf(Path home) throws IOException {
    Path copy = Files.createTempDirectory(scratch, "copy");
    copy(home, copy);
    return copy;
  }

  static void copy(Path from, Path into) {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.skip(1).toList()) {
        Files.copy(path, into.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
