package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.core.Committed;
import custody.core.MemoryStore;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.core.log.RefuseMove;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefusedMovesTest {
  private static final MoveReply REPLY =
      MoveReply.newBuilder()
          .setOutcome(MoveReply.Outcome.EPOCH_NOT_HELD)
          .setDetail("x".repeat(16 << 10))
          .build();
  private static final int TOO_MANY = (int) (RefusedMoves.FIRST_BYTES >> 14);

  private final MemoryStore store = new MemoryStore();
  private ZoneState zone = new ZoneState("z1", store);

  @Test
  void inventedRequestsFillOnlyTheirRoomAndNoneIsForgotten() {
    int kept = fill();
    store.writeHeldBack();
    zone = new ZoneState("z1", store);

    assertThat(kept).isBetween(TOO_MANY * 9 / 10, TOO_MANY - 1);
    assertThat(refuse(-1, /* ifRoom= */ true).refusal()).hasMessageContaining("EPOCH_NOT_HELD");
    assertThat(zone.refusedMoves().find(request(-1))).isNull();
    assertThat(zone.refusedMoves().find(request(0))).isEqualTo(REPLY);
  }

  @Test
  void anOperatorsAbortIsAlwaysKeptAndHistoryMakesRoom() {
    var _ = fill();
    refuse(-1, /* ifRoom= */ false).check();
    for (int i = 0; i <= 2 * REPLY.getSerializedSize() / RefusedMoves.BYTES_FOR_EACH_LEAF; i++) {
      apply(Command.newBuilder().setCreate(CreateJob.newBuilder().setJob("job-" + i))).check();
    }
    refuse(-2, /* ifRoom= */ true).check();

    assertThat(zone.refusedMoves().find(request(-1))).isEqualTo(REPLY);
    assertThat(zone.refusedMoves().find(request(-2))).isEqualTo(REPLY);
  }

  @Test
  void aStartThatCannotReadThemAllStillFindsEach() {
    int count = 60_000;
    for (int i = 0; i < count; i++) {
      apply(Command.newBuilder().setRefuseMove(RefuseMove.newBuilder().setRequest(request(i))))
          .check();
    }
    store.writeHeldBack();
    RefusedMoves restarted = new ZoneState("z1", store).refusedMoves();

    assertThat(IntStream.range(0, count)).allMatch(i -> restarted.find(request(i)) != null);
  }

  private int fill() {
    int kept = 0;
    while (kept < TOO_MANY && refuse(kept, /* ifRoom= */ true).refusal() == null) {
      kept++;
    }
    return kept;
  }

  private Applied refuse(int number, boolean ifRoom) {
    var command = RefuseMove.newBuilder().setRequest(request(number)).setReply(REPLY);
    return apply(Command.newBuilder().setRefuseMove(command.setIfRoom(ifRoom)));
  }

  private Applied apply(Command.Builder command) {
    var entry = new Committed(Committed.entry(1, List.of(command.build())));
    return zone.apply(entry, Changes.IGNORED).getFirst();
  }

  private static MoveRequest request(int number) {
    return MoveRequest.newBuilder().setJob("nobody-" + number).setEpoch(1).build();
  }
}
