package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BusyLinksTest {
  private static final List<String> ZONES = IntStream.range(10, 50).mapToObj(n -> "z" + n).toList();

  private final BusyLinks links = new BusyLinks();

  @Test
  void aLinkThatWasNeverUsedIsNotKept() {
    assertThat(links.sample(ZONES, zone -> zone.equals("z20") ? 1 : 0)).containsExactly("z20");
    assertThat(links.sample(ZONES, _ -> 0)).containsExactly("z20");
  }

  @Test
  void onlyAClearlyBusierLinkTakesAnothersPlace() {
    Set<String> first = links.sample(ZONES, _ -> 100);
    assertThat(first).hasSize(BusyLinks.MOST).doesNotContain("z49");
    assertThat(links.sample(ZONES, zone -> first.contains(zone) ? 100 : 150)).isEqualTo(first);
    assertThat(links.sample(ZONES, zone -> zone.equals("z49") ? 1000 : 0))
        .hasSize(BusyLinks.MOST)
        .contains("z49");
  }
}
