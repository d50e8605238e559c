package custody.replication.raft;

import custody.replication.proto.Capacity;
import custody.replication.proto.Condition;
import custody.replication.proto.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** What a leader has heard of its followers' disks and heaps. */
final class Capacities {
  static final Capacity UNMEASURED =
      Capacity.newBuilder().setFreeDiskBytes(Long.MAX_VALUE).setHeapBytes(Long.MAX_VALUE).build();

  private final Map<Member, Capacity> reported = new HashMap<>();

  /** Well over the least, so that disks which fill together do not stop one of their replicas. */
  static boolean hasDiskToSpare(Capacity capacity) {
    return capacity.getFreeDiskBytes() >= 2 * Raft.LEAST_FREE_BYTES;
  }

  void onReport(Member member, Condition condition) {
    if (condition.hasCapacity()) {
      reported.put(member, condition.getCapacity());
    } else {
      reported.remove(member);
    }
  }

  /**
   * That of the poorest replica in the best majority. One that does not say is taken to be like the
   * leader.
   *
   * @param inTouch the other voters that answer. The room of one that is down helps nobody
   */
  Capacity ofMajority(Capacity own, List<Member> inTouch, int voters) {
    List<Capacity> all =
        Stream.concat(Stream.of(own), inTouch.stream().map(it -> reported.getOrDefault(it, own)))
            .toList();
    int majority = Math.min(all.size(), voters / 2 + 1);
    return Capacity.newBuilder()
        .setFreeDiskBytes(leastOfBest(majority, all, Capacity::getFreeDiskBytes))
        .setHeapBytes(leastOfBest(majority, all, Capacity::getHeapBytes))
        .build();
  }

  private static long leastOfBest(int count, List<Capacity> all, ToLongFunction<Capacity> figure) {
    return all.stream().mapToLong(figure).sorted().toArray()[all.size() - count];
  }
}
