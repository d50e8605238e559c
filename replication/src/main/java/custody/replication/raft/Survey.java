package custody.replication.raft;

import custody.replication.proto.Floor;
import custody.replication.proto.Member;
import custody.replication.proto.Position;
import custody.replication.proto.Standing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Way 1 to a floor: every other replica's standing, twice, with no restart between its answers.
 *
 * <p>This replica's own idea of who the others are may be as old as its disk, so it takes the
 * members from the longest log that it has heard of.
 */
final class Survey {
  private static final Comparator<Standing> BY_LOG =
      Comparator.comparing(Standing::getLast, Node.POSITIONS)
          .thenComparingLong(Standing::getSettledIndex);

  private record Answer(long start, Standing standing) {}

  private final Member self;
  private final Standing own;
  private Standing longest;
  private Set<Member> members;
  private long round;
  private long highestTerm;
  private Map<Member, Answer> first = Map.of();
  private Map<Member, Answer> answers = new HashMap<>();

  /** Rounds are numbered upwards from the one given. */
  Survey(Member self, Standing own, long round) {
    this.self = self;
    this.own = own;
    this.round = round;
    longest = own;
    members = new LinkedHashSet<>(own.getMembersList());
  }

  long round() {
    return round;
  }

  Set<Member> members() {
    return members;
  }

  /** Those who have yet to answer this round. When there are none, the survey is over. */
  List<Member> missing() {
    return members.stream().filter(m -> !m.equals(self) && !answers.containsKey(m)).toList();
  }

  void onAnswer(Member from, long start, Standing standing) {
    if (standing.getRound() != round || !members.contains(from)) {
      return;
    }
    highestTerm = Math.max(highestTerm, standing.getTerm());
    if (BY_LOG.compare(standing, longest) > 0) {
      longest = standing;
      var named = new LinkedHashSet<>(standing.getMembersList());
      if (!named.equals(members)) {
        members = named;
        beginRound(Map.of());
        return;
      }
    }
    Answer earlier = first.get(from);
    if (earlier != null && earlier.start != start) {
      beginRound(Map.of());
      return;
    }
    answers.put(from, new Answer(start, standing));
    if (first.isEmpty() && missing().isEmpty()) {
      beginRound(answers);
    }
  }

  /** Whether more than a minority have no data, so that no floor could protect what they held. */
  boolean mostAreBlank() {
    long blank = answers.values().stream().filter(answer -> answer.standing.getBlank()).count();
    return 2 * (blank + (own.getBlank() && members.contains(self) ? 1 : 0)) > members.size();
  }

  /** The highest that the voters have answered so far. A learner's log could elect nobody. */
  Floor floor() {
    Position highest =
        Stream.concat(first.values().stream(), answers.values().stream())
            .map(answer -> answer.standing.getLast())
            .reduce(own.getLast(), BinaryOperator.maxBy(Node.POSITIONS));
    return Floor.newBuilder()
        .setTerm(highestTerm)
        .setPosition(highest)
        .setFounders(longest.getFounders())
        .build();
  }

  private void beginRound(Map<Member, Answer> completedFirst) {
    round++;
    first = completedFirst;
    answers = new HashMap<>();
  }
}
