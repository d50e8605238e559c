package custody.replication.raft;

import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Majorities: of the voters, and also of the former voters while a change is under way. */
final class Quorums {
  private Quorums() {}

  static boolean agree(Membership membership, Predicate<Member> agrees) {
    return reached(membership, member -> agrees.test(member) ? 1 : 0) == 1;
  }

  /** The highest value that a quorum has reached. */
  static long reached(Membership membership, ToLongFunction<Member> value) {
    return Math.min(
        median(membership.getVotersList(), value), median(membership.getFormerVotersList(), value));
  }

  private static long median(List<Member> members, ToLongFunction<Member> value) {
    long[] values = new long[members.size()];
    Arrays.setAll(values, i -> value.applyAsLong(members.get(i)));
    Arrays.sort(values);
    return values.length == 0 ? Long.MAX_VALUE : values[(values.length - 1) / 2];
  }
}
