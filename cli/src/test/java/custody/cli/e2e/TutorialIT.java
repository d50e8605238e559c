package custody.cli.e2e;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs every `sh` block of docs/tutorial.md, as one script in an empty directory. */
@Tag("downloads")
@Tag("python3")
class TutorialIT {
  private static final Pattern BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

  @Test
  void aJobOfOnesOwnSurvivesAMoveAndAKilledWorker(@TempDir Path directory) throws IOException {
    String tutorial = Files.readString(Custody.ROOT.resolve("docs/tutorial.md"));
    String script = BLOCK.matcher(tutorial).results().map(it -> it.group(1)).collect(joining());
    Path jars = Custody.ROOT.toRealPath().resolve("cli/target/lib");
    Path repository = repositoryWithoutCustody(directory);
    Result result;
    try {
      result =
          Programs.run(
              directory,
              "env",
              "--unset=CUSTODY_HOME",
              "PATH=" + Custody.in(directory).launcher().getParent() + ":" + System.getenv("PATH"),
              "JAVA_HOME=" + System.getProperty("java.home"),
              "MAVEN_OPTS=-Dmaven.repo.local=" + repository,
              "CUSTODY_LIB=" + jars,
              "CUSTODY_JARS=" + jars,
              "CUSTODY_EXAMPLES=" + Custody.ROOT.resolve("examples"),
              "bash",
              "-euc",
              "trap 'jobs -p | xargs -r kill 2>/dev/null || true' EXIT\n"
                  + script
                  + usingTheClient());
    } finally {
      Custody.in(directory).run("down", "--home", "loans/.custody");
      // It follows no link. JUnit would not either, but would warn of each.
      MoreFiles.deleteRecursively(repository, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    assertThat(result.exits(0).out())
        .containsSubsequence("create", "seal to z02", "admit from z01", "reassign", "retire")
        .contains("Verified loan-1");
    List<String[]> payments =
        Files.readAllLines(directory.resolve("loans/payments.csv")).stream()
            .skip(1)
            .map(line -> line.split(",", -1))
            .toList();
    assertThat(payments.stream().map(row -> row[3] + " " + row[2]).distinct())
        .startsWith("z01 1", "z02 2", "z02 3");
    for (int step = 1; step <= payments.size(); step++) {
      String tag = payments.getFirst()[payments.getFirst().length - 1].split("-", -1)[0];
      assertThat(payments.get(step - 1))
          .startsWith("loan-1", Integer.toString(step))
          .endsWith("100", "EUR", (1_000_000 - 100 * step) + " left", tag + "-" + step + "-1");
    }
    assertThat(result.out())
        .containsSubsequence(
            "already had the key invoice-1",
            "net-1: paused",
            "1 in its inbox",
            "balance 115",
            "net-1: resumed",
            "1 upgraded",
            "reassign paused=true",
            "sanctions check",
            "reassign version=2",
            "Verified net-1");
    String[] net =
        Iterables.getOnlyElement(Files.readAllLines(directory.resolve("loans/net.csv")))
            .split(",", -1);
    Instant cutOff = Instant.parse(net[net.length - 2]);
    assertThat(net).containsSubsequence("north", "south", "119", "EUR");
    int timeColumn =
        List.of(
                Files.readAllLines(directory.resolve("loans/payments.csv"))
                    .getFirst()
                    .split(",", -1))
            .indexOf("time");
    assertThat(Instant.parse(net[timeColumn])).isAfterOrEqualTo(cutOff);

    List<String> books = Files.readAllLines(directory.resolve("loans/books.jsonl"));
    assertThat(books).filteredOn(it -> it.contains("loan-1")).hasSameSizeAs(payments);
    assertThat(books).hasSize(payments.size() + 3);
    assertThat(books).anyMatch(it -> it.contains("\"closed\"") && it.contains("\"rejected\""));
    assertThat(books).anyMatch(it -> it.contains("\"savings\"") && it.contains("\"paid\""));
    assertThat(result.out()).containsPattern("the bank +rejected AC04");
  }

  /** Compiles the Java of docs/api.md, with the dependency that it gives. */
  private static String usingTheClient() throws IOException {
    String page = Files.readString(Custody.ROOT.resolve("docs/api.md"));
    return """
    cat > dependency.xml <<'EOF'
    %s
    EOF
    sed -i '/<dependencies>/r dependency.xml' pom.xml
    cat > src/main/java/Gateway.java <<'EOF'
    import custody.api.MoveReply;
    import custody.client.CustodyClient;
    void main() {
    %s
    }
    EOF
    mvn -q compile
    """
        .formatted(firstBlock(page, "xml"), firstBlock(page, "java"));
  }

  private static String firstBlock(String page, String language) {
    int start = page.indexOf('\n', page.indexOf("```" + language));
    return page.substring(start, page.indexOf("```", start));
  }

  /** Shares the user's downloads, but neither sees nor replaces what they have installed. */
  private static Path repositoryWithoutCustody(Path directory) throws IOException {
    Path own = Files.createDirectory(directory.resolve("repository"));
    try (var groups = Files.newDirectoryStream(Path.of(System.getProperty("localRepository")))) {
      for (Path group : groups) {
        if (!group.endsWith("custody")) {
          Files.createSymbolicLink(own.resolve(group.getFileName()), group);
        }
      }
    }
    return own;
  }
}
