package custody.replication.raft;

import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import custody.replication.proto.Floor;
import custody.replication.proto.Member;
import custody.replication.proto.Position;
import custody.replication.proto.Standing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Way 1 to a floor: every other replica's standing, twice, with no restart between its answers.
 *
 * <p>This replica's own idea of who the others are may be as old as its disk, so it takes the
 * members from the longest log that it has heard of. It waits for learners too: one may have been
 * promoted and elected by entries that only this replica's lost disk shared with it.
 *
 * <p>Every log that it hears may be from before the group grew. So it may also wait for newcomers
 * that only the site's description lists.
 */
final class Survey {
  static final Comparator<Standing> BY_LOG =
      Comparator.comparing(Survey::reach, Node.POSITIONS)
          .thenComparingLong(Standing::getSettledIndex);

  /** The most terms that a restarted majority skips. */
  static final int MOST_SKIPPED = 1 << 16;

  /** Half of the library's terms. The rest are kept for elections. */
  private static final long LAST_SKIPPED_TERM = 1 << 30;

  private record Answer(long start, Standing standing) {}

  private final Member self;
  private final Standing own;
  private final Set<Member> listed;
  private final int highestLogged;
  private Standing longest;
  private long round;
  private long highestTerm;
  private Map<Member, Answer> first = Map.of();
  private Map<Member, Answer> answers = new HashMap<>();

  /** Rounds are numbered upwards from the one given. */
  Survey(Node node, long round) {
    self = node.self;
    own = node.standing();
    listed = node.host.listed();
    highestLogged = node.highestNumber();
    this.round = round;
    longest = own;
  }

  long round() {
    return round;
  }

  /** Where the log ends that the standing's members are from. */
  static Position reach(Standing standing) {
    return Comparators.max(standing.getLast(), standing.getDropped(), Node.POSITIONS);
  }

  /** The voters and learners that a standing names. */
  static Set<Member> named(Standing standing) {
    var members = new LinkedHashSet<>(standing.getVotersList());
    members.addAll(standing.getAwaitedList());
    return members;
  }

  Set<Member> members() {
    return Sets.union(named(longest), newcomers());
  }

  /**
   * Listed replicas that may have joined unknown to every log so far. A majority of the old voters
   * would have stored that, so each of those must have lost its data. Only a minority of the grown
   * group may, apart from those that were removed and then emptied.
   */
  private Set<Member> newcomers() {
    int highest =
        named(longest).stream().mapToInt(Member::getNumber).reduce(highestLogged, Math::max);
    Set<Member> newcomers =
        listed.stream()
            .filter(it -> it.getNumber() > highest)
            .sorted(Comparator.comparingInt(Member::getNumber))
            .collect(toCollection(LinkedHashSet::new));
    int voters = longest.getVotersCount();
    long emptied = longest.getAwaitedList().stream().filter(this::mayHaveBeenEmptied).count();
    return emptied + (voters + newcomers.size() - 1) / 2 > voters / 2 ? newcomers : Set.of();
  }

  private boolean mayHaveBeenEmptied(Member member) {
    Answer answer = member.equals(self) ? new Answer(0, own) : answers.get(member);
    return !listed.contains(member) && answer != null && !answer.standing().getWhole();
  }

  /** Those to ask. A suspended voter is among them, since it may have the longest log. */
  List<Member> unanswered() {
    return members().stream().filter(this::isSilent).toList();
  }

  /** Those for whom this round still waits. When there are none, the survey is over. */
  List<Member> missing() {
    return Stream.concat(longest.getAwaitedList().stream(), newcomers().stream())
        .filter(this::isSilent)
        .toList();
  }

  void onAnswer(Member from, long start, Standing standing) {
    if (standing.getRound() != round || !members().contains(from)) {
      return;
    }
    highestTerm = Math.max(highestTerm, standing.getTerm());
    if (BY_LOG.compare(standing, longest) > 0) {
      boolean namesOthers = !namesTheSame(standing, longest);
      longest = standing;
      if (namesOthers) {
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
    List<Member> voters = longest.getVotersList();
    long blank = ofVoters(answers).filter(this::hasLostData).count();
    return 2 * (blank + (hasLostData(own) && voters.contains(self) ? 1 : 0)) > voters.size();
  }

  /** The highest that the voters have answered so far. A learner's log could elect nobody. */
  Floor floor() {
    Position highest =
        Stream.concat(ofVoters(first), ofVoters(answers))
            .map(Standing::getLast)
            .reduce(own.getLast(), BinaryOperator.maxBy(Node.POSITIONS));
    return Floor.newBuilder()
        .setTerm(haveMostRestarted() ? termAfterRestart(highest) : highestTerm)
        .setPosition(highest)
        .setFounders(longest.getFounders())
        .build();
  }

  Optional<Fork> fork() {
    var voters = new HashMap<>(Map.of(self, own));
    first.forEach((member, answer) -> voters.put(member, answer.standing()));
    answers.forEach((member, answer) -> voters.put(member, answer.standing()));
    voters.keySet().retainAll(longest.getVotersList());
    return Fork.among(voters);
  }

  /** Whoever is awaited in vain may be restarting. */
  private boolean haveMostRestarted() {
    List<Member> voters = longest.getVotersList();
    long restarting = silentVoters() + ofVoters(answers).filter(Standing::getRestarting).count();
    return 2 * (restarting + (voters.contains(self) ? 1 : 0)) > voters.size();
  }

  private long silentVoters() {
    return missing().stream().filter(longest.getVotersList()::contains).count();
  }

  /**
   * A majority that has restarted may have been restored, and have forgotten later terms. Logs are
   * matched by their terms, so it skips a random number of them, which all its members work out
   * alike. It also ends the term of a leader that may have run on, since only a new leader checks
   * for a restore.
   */
  private long termAfterRestart(Position highest) {
    boolean mayBeLed = silentVoters() > 0 || ofVoters(answers).anyMatch(Standing::getLeading);
    long term = mayBeLed ? Math.max(highestTerm, own.getTerm()) + 1 : highestTerm;
    long lots = own.getLot() + ofVoters(answers).mapToLong(Standing::getLot).sum();
    long skippedTo = highest.getTerm() + Math.floorMod(lots, MOST_SKIPPED);
    return highest.getIndex() == 0 ? term : Math.max(term, Math.min(skippedTo, LAST_SKIPPED_TERM));
  }

  /** Data that was given up is no loss while a voter's log goes further, as the floor then will. */
  private boolean hasLostData(Standing standing) {
    return standing.getBlank()
        && !(standing.hasDropped()
            && Node.POSITIONS.compare(floor().getPosition(), standing.getDropped()) >= 0);
  }

  private boolean isSilent(Member member) {
    return !member.equals(self) && !answers.containsKey(member);
  }

  private Stream<Standing> ofVoters(Map<Member, Answer> given) {
    return longest.getVotersList().stream()
        .map(given::get)
        .filter(Objects::nonNull)
        .map(Answer::standing);
  }

  private static boolean namesTheSame(Standing a, Standing b) {
    return Set.copyOf(a.getVotersList()).equals(Set.copyOf(b.getVotersList()))
        && Set.copyOf(a.getAwaitedList()).equals(Set.copyOf(b.getAwaitedList()));
  }

  private void beginRound(Map<Member, Answer> completedFirst) {
    round++;
    first = completedFirst;
    answers = new HashMap<>();
  }
}
