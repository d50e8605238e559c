package custody.client.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class JobTesterTest {
  private static final Instant CUT_OFF = Instant.parse("2027-03-01T17:00:00Z");

  /** Pays the sum of its instructions, and a fee, at the cut-off. */
  private record Netting(LongSupplier fee) implements LiveJob {
    @Override
    public String kind() {
      return "netting";
    }

    @Override
    public Step step(ByteString state, StepContext context) {
      long net = Long.parseLong(state.toStringUtf8());
      for (Instruction each : context.instructions()) {
        net += Long.parseLong(each.body().toStringUtf8());
      }
      return context.time().isBefore(CUT_OFF)
          ? new Step.Await(List.of(), ByteString.copyFromUtf8("" + net), CUT_OFF)
          : new Step.Finish(List.of(Effect.newBuilder().setAmount(net + fee.getAsLong()).build()));
    }

    @Override
    public String query(ByteString state, String question) {
      return state.toStringUtf8();
    }
  }

  private static JobTester start(LongSupplier fee) {
    return new JobTester(new Netting(fee), ByteString.copyFromUtf8("0"), CUT_OFF.minusSeconds(60));
  }

  @Test
  void runsAJobToItsCutOffAndNoSooner() throws Exception {
    JobTester job = start(() -> 0);
    job.send("100", "20");
    job.advance(Duration.ofSeconds(59));
    assertThat(job.query("")).isEqualTo("120");
    assertThat(job.effects()).isEmpty();

    job.advanceTo(CUT_OFF);

    assertThat(job.effects()).extracting(Effect::getAmount).containsExactly(120L);
    assertThatThrownBy(() -> job.send("1")).isInstanceOf(IllegalStateException.class);
  }

  /** Pays a hundred times the state that it inherits. */
  private static final class InCents implements Job {
    @Override
    public String kind() {
      return "netting";
    }

    @Override
    public int version() {
      return 2;
    }

    @Override
    public ByteString upgrade(ByteString state, int fromVersion) {
      return state.concat(ByteString.copyFromUtf8("00"));
    }

    @Override
    public Step step(ByteString state, long number) {
      return new Step.Finish(
          List.of(Effect.newBuilder().setAmount(Long.parseLong(state.toStringUtf8())).build()));
    }
  }

  @Test
  void aLaterVersionGoesOnFromTheConvertedState() throws Exception {
    JobTester job = start(() -> 0);
    job.send("12");

    job.upgradeTo(new InCents());
    job.advanceTo(CUT_OFF);

    assertThat(job.effects()).extracting(Effect::getAmount).containsExactly(1200L);
    job.checkReplay(new Netting(() -> 0));
    job.checkReplay(new InCents());
  }

  @Test
  void findsAStepThatIsNotDeterministic() {
    JobTester job = start(new AtomicLong()::incrementAndGet);
    assertThatThrownBy(() -> job.advanceTo(CUT_OFF)).hasMessageContaining("step 2 gave");
  }

  @Test
  void findsCodeThatCouldNotReplayTheJob() {
    JobTester job = start(() -> 0);
    job.advanceTo(CUT_OFF);

    job.checkReplay(new Netting(() -> 0));
    assertThatThrownBy(() -> job.checkReplay(new Netting(() -> 1)))
        .hasMessageContaining("step 2 gave");
  }

  @Test
  void namesTheStepThatThrew() {
    JobTester job = start(() -> 0);
    assertThatThrownBy(() -> job.send("no number"))
        .hasMessage("step 2 threw")
        .hasCauseInstanceOf(NumberFormatException.class);
  }
}
