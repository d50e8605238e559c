package custody.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Member;
import custody.api.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScrapeJobsTest {
  private static List<Site> sitesAt(List<String> hosts) {
    return IntStream.range(0, hosts.size())
        .mapToObj(i ->
            Site.newBuilder()
                .setName("z" + i)
                .addReplicas(Member.newBuilder().setAddress(hosts.get(i) + ":" + (7000 + 10 * i)))
                .build())
        .toList();
  }

  private static List<Integer> jobsAt(String... hosts) {
    List<Site> sites = sitesAt(List.of(hosts));
    return sites.stream().map(new ScrapeJobs(sites)::of).toList();
  }

  @Test
  void sitesThatCouldVouchForOneHostAreScrapedApart() {
    assertThat(jobsAt("a.example", "b.example")).containsExactly(0, 0);
    assertThat(jobsAt("a.example", "b.example", "A.example")).containsExactly(1, 0, 2);
    assertThat(jobsAt("a.example", "b.example", "example")).containsExactly(1, 1, 2);
    assertThat(jobsAt("[::1]", "[0:0:0:0:0:0:0:1]")).containsExactly(1, 2);
  }

  @Test
  void oneSiteTooManyIsStillScrapedAndIsNamed() {
    List<Site> sites = sitesAt(Collections.nCopies(ScrapeJobs.APART + 1, "127.0.0.1"));
    var jobs = new ScrapeJobs(sites);
    assertThat(jobs.sitesOf(0)).containsExactly(sites.getLast());
    assertThat(jobs.crowded()).containsExactly(sites.getLast().getName());
  }

  @Test
  void prometheusHasEveryJob() throws IOException {
    List<String> lines = Files.readAllLines(Path.of("../deploy/prometheus.yml"));
    for (int job = 1; job <= ScrapeJobs.APART; job++) {
      String file = "authorities-" + job + ".pem";
      assertThat(lines)
          .filteredOn(line -> line.contains(file))
          .singleElement()
          .asString()
          .contains("regex: '" + job + "'");
    }
  }
}
