package custody.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import custody.replication.proto.Capacity;
import custody.replication.proto.Condition;
import custody.replication.proto.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapacitiesTest {
  private static final Member B = Member.newBuilder().setNumber(2).build();
  private static final Member C = Member.newBuilder().setNumber(3).build();

  private final Capacities capacities = new Capacities();

  @Test
  void aSiteHasTheRoomOfThePoorestInItsBestMajority() {
    report(B, of(10, 3));
    report(C, of(20, 2));

    assertThat(capacities.ofMajority(of(90, 1), List.of(B, C), 3)).isEqualTo(of(20, 2));
  }

  @Test
  void aReplicaThatIsDownLendsNoRoom() {
    report(B, of(10, 1));
    report(C, of(80, 1));

    assertThat(capacities.ofMajority(of(90, 1), List.of(B), 3)).isEqualTo(of(10, 1));
  }

  @Test
  void aReplicaThatDoesNotSayIsTakenToBeLikeTheLeader() {
    report(B, of(10, 1));
    capacities.onReport(B, Condition.getDefaultInstance());
    capacities.onReport(C, Condition.getDefaultInstance());

    assertThat(capacities.ofMajority(of(90, 5), List.of(B, C), 3)).isEqualTo(of(90, 5));
  }

  private void report(Member member, Capacity capacity) {
    capacities.onReport(member, Condition.newBuilder().setCapacity(capacity).build());
  }

  private static Capacity of(long diskBytes, long heapBytes) {
    return Capacity.newBuilder().setFreeDiskBytes(diskBytes).setHeapBytes(heapBytes).build();
  }
}
