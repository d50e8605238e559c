package custody.replication.raft;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import custody.replication.proto.Member;
import custody.replication.proto.Position;
import custody.replication.proto.Standing;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Proof that a group's disks hold two histories, as when true data is put back beside a replica
 * that has run on a backup. The log that would win an election lacks an entry that most voters had
 * before they could have elected that log's leader. Raft allows no such election.
 *
 * @param apart the voter with that log
 * @param others the voters that have the entry
 */
record Fork(Member apart, List<Member> others, Position entry) {
  static Optional<Fork> among(Map<Member, Standing> voters) {
    if (voters.isEmpty()) {
      return Optional.empty();
    }
    Member apart =
        Collections.max(voters.entrySet(), comparing(it -> it.getValue().getLast(), Node.POSITIONS))
            .getKey();
    Standing highest = voters.getOrDefault(apart, Standing.getDefaultInstance());
    return voters.values().stream()
        .flatMap(it -> it.getTermEndsList().reversed().stream())
        .map(entry -> new Fork(apart, holders(voters, entry, highest), entry))
        .filter(fork -> 2 * fork.others().size() > highest.getVotersCount())
        .findFirst();
  }

  /** Those that had the entry before the highest log went on without it. */
  private static List<Member> holders(
      Map<Member, Standing> voters, Position entry, Standing highest) {
    long partedIn = termWithout(entry, highest.getTermEndsList());
    return voters.entrySet().stream()
        // One that has been in a later term may have got the entry from that term's leader.
        .filter(it ->
            it.getValue().getTerm() <= partedIn
                && Past.holds(it.getValue().getTermEndsList(), entry))
        // A majority of other members could have elected that leader.
        .filter(it ->
            Set.copyOf(it.getValue().getVotersList()).equals(Set.copyOf(highest.getVotersList())))
        .map(Map.Entry::getKey)
        .sorted(comparingInt(Member::getNumber))
        .toList();
  }

  /**
   * The earliest term in which a log can have gone on without the entry, or -1 if it may have it.
   */
  private static long termWithout(Position entry, List<Position> ends) {
    for (int i = 0; i < ends.size(); i++) {
      if (ends.get(i).getTerm() > entry.getTerm()) {
        long beganBy = i == 0 ? ends.get(i).getIndex() : ends.get(i - 1).getIndex() + 1;
        long term = i == 0 ? entry.getTerm() + 1 : ends.get(i).getTerm();
        return beganBy <= entry.getIndex() ? term : -1;
      }
    }
    return -1;
  }
}
