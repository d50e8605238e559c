package custody.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ManualLinksTest {
  @Test
  void everyLinkLeadsToAPageAndAHeading() throws IOException {
    assertThat(Manual.brokenLinks(Path.of(".."), "docs", "journal")).isEmpty();
  }
}
