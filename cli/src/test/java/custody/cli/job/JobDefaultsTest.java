package custody.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.WorkerInfo;
import custody.api.ZoneInfo;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobDefaultsTest {
  private static final ZoneInfo NO_WORKER = ZoneInfo.getDefaultInstance();

  private final JobDefaults defaults = new JobDefaults();

  @Test
  void anIdOrLabelThatOnlyLooksLikeAnotherIsRefused() {
    assertThat(defaults.request("loan-é", "k", Map.of("city", "Zürich"), null).getJob())
        .isEqualTo("loan-é");
    String joined = "وام\u200cها";
    assertThat(defaults.request(joined, "k", Map.of(), null).getJob()).isEqualTo(joined);
    for (String twin :
        List.of("loan-e\u0301", "\ufeffloan-é", "loan\u200d-é", "loan-é\u200e", "loan-é\u00a0")) {
      assertThatThrownBy(() -> defaults.request(twin, "k", Map.of(), null))
          .hasMessageContaining("not what it looks like");
      assertThatThrownBy(() -> defaults.request("loan", "k", Map.of("of", twin), null))
          .hasMessageContaining("not what it looks like");
    }
  }

  @Test
  void waitsForAZonesFirstWorkerAndThenAsksNoMore() {
    var answers = new ArrayDeque<>(List.of(NO_WORKER, NO_WORKER, running("settlement")));

    assertThat(defaults.kindIn("z1", answers::remove, "")).isEqualTo("settlement");
    assertThat(defaults.kindIn("z1", answers::remove, "")).isEqualTo("settlement");
    assertThat(answers).isEmpty();
  }

  @Test
  void aZoneWithoutTheStandInNeedsAKind() {
    var answers = new ArrayDeque<>(List.of(running("loan")));

    assertThatThrownBy(() -> defaults.kindIn("z1", answers::remove, ""))
        .hasMessageContaining("--kind");
    assertThat(defaults.kindIn("z2", answers::remove, "loan")).isEqualTo("loan");
  }

  private static ZoneInfo running(String kind) {
    return ZoneInfo.newBuilder().addWorkers(WorkerInfo.newBuilder().addKinds(kind)).build();
  }
}
