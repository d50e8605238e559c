package custody.core.leader;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.core.Refused;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each job takes a millisecond. */
class ScansTest {
  private long nowMs;
  private final Scans scans = new Scans(() -> nowMs);
  private final List<String> done = new ArrayList<>();

  @Test
  void aLongScanTakesOneSliceATickAndLetsAShorterOnePass() {
    start("long", 100 * Scans.SLICE_MS);
    start("short", 3 * Scans.SLICE_MS);
    while (done.size() < 2) {
      long beforeMs = nowMs;
      scans.tick();
      assertThat(nowMs - beforeMs).isEqualTo(Scans.SLICE_MS);
    }
    assertThat(done).containsExactly("short", "long");
    assertThat(nowMs).isEqualTo(103 * Scans.SLICE_MS);
  }

  @Test
  void oneTooManyIsRefused() {
    nCopies(Scans.MAX_SCANS, "long").forEach(name -> start(name, 100));
    assertThatThrownBy(() -> start("more", 100)).isInstanceOf(Refused.class);
  }

  private void start(String name, int jobs) {
    scans.start(nCopies(jobs, "job"), _ -> nowMs++, () -> done.add(name));
  }
}
