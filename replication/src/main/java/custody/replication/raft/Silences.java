package custody.replication.raft;

import custody.replication.proto.Append;
import custody.replication.proto.Appended;
import custody.replication.proto.Member;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * For how many ticks each voter has answered no leader. Each leader counts on from what the last
 * one told it, so that elections put off no suspension.
 *
 * <p>A voter that only the leader cannot reach could still stand in for it. So followers ask each
 * silent voter too, and an answer to them ends its silence.
 */
final class Silences {
  /** A voter that is well answers more often, so that most requests carry nothing. */
  private static final int LEAST_TOLD_TICKS = 20;

  /** By the voters' numbers. */
  private Map<Integer, Long> ticks = new HashMap<>();

  private final Set<Member> heard = new LinkedHashSet<>();
  private long followedTicks;

  long ticks(Member member) {
    return ticks.getOrDefault(member.getNumber(), 0L);
  }

  /** Only while this replica leads. */
  void tick(List<Member> voters, Member self) {
    var next = new HashMap<Integer, Long>();
    voters.forEach(voter -> next.put(voter.getNumber(), ticks(voter) + 1));
    next.remove(self.getNumber());
    ticks = next;
  }

  /** Only while this replica follows a leader. */
  void askTheSilent(Node node) {
    if (++followedTicks % LEAST_TOLD_TICKS == 0) {
      node.membership().getVotersList().stream()
          .filter(voter -> ticks(voter) > 0 && !voter.equals(node.self))
          .forEach(node::probe);
    }
  }

  void onStanding(Member member) {
    if (ticks(member) > 0) {
      heard.add(member);
    }
  }

  void report(Appended.Builder answer) {
    answer.addAllHeard(heard);
    heard.clear();
  }

  void onAnswer(Member member) {
    ticks.remove(member.getNumber());
  }

  void tell(Append.Builder append) {
    ticks.forEach((number, silent) -> {
      if (silent >= LEAST_TOLD_TICKS) {
        append.putSilentTicks(number, silent);
      }
    });
  }

  void onTold(Append append) {
    ticks.clear();
    ticks.putAll(append.getSilentTicksMap());
  }
}
