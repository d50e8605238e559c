package custody.cli.zone;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainInfo;
import custody.api.LeftJob;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainWatchTest {
  @Test
  void anEvictionThatStartsAgainBeforeItsNamesAreReadIsFollowedToItsNextEnd() {
    var finished = DrainInfo.newBuilder().setState(DrainInfo.State.FINISHED);
    DrainInfo first = finished.setLeft(854).setEndedMs(1).build();
    DrainInfo second = finished.setLeft(1).setEndedMs(2).build();
    List<LeftJob> left = List.of(LeftJob.newBuilder().setJob("a").build());

    var ending =
        DrainWatch.awaitEnding(
            List.of(first, second).iterator()::next,
            List.of(List.<LeftJob>of(), left).iterator()::next);

    assertThat(ending).isEqualTo(new DrainWatch.Ending(second, left));
  }
}
