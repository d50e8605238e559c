package custody.replication.raft;

import static com.google.common.collect.Comparators.max;
import static com.google.common.collect.Comparators.min;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import custody.replication.proto.Floor;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import custody.replication.proto.Position;
import custody.replication.proto.Standing;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * R11. An old copy of a disk looks like a good one, so after every start a replica stays out of
 * Raft until it has a floor: a term and a log position that cover all it may have promised before.
 */
final class RestartCheck {
  /** A new floor spends a vote, so elections get time to finish in between. */
  private static final int RESURVEY_TICKS = 20;

  /** Far longer than two round trips take, even on a starved machine. */
  private static final int STALLED_TICKS = 100;

  private final Node node;
  private final Runnable onFloor;
  private @Nullable Position floor;
  private @Nullable Survey survey;

  /** What the last survey had heard when it stalled. */
  private Floor stalled = Floor.getDefaultInstance();

  /** Those whose history is known to be false. Their terms are higher, so their logs would win. */
  private final Set<Member> condemned = new LinkedHashSet<>();

  /** What the last survey proved. No floor is taken until an operator has chosen a history. */
  private @Nullable Fork fork;

  /** A leader has committed an entry in an earlier term than this log's last. */
  private boolean isPastLeader;

  private long round;
  private int surveyTicks;
  private int stuckTicks;
  private boolean vouched;

  /** Whether the survey under way may end without the silent replicas. */
  private boolean waived;

  private boolean open;

  RestartCheck(Node node, Runnable onFloor) {
    this.onFloor = onFloor;
    this.node = node;
  }

  /** Whether this replica may acknowledge entries. */
  boolean hasFloor() {
    return floor != null;
  }

  /** Whether a candidate whose log ends here may have this replica's vote. */
  boolean mayVoteFor(Position last) {
    return floor != null && Node.POSITIONS.compare(last, floor) >= 0;
  }

  /** Whether this replica may campaign, sign and serve. */
  boolean isOpen() {
    return open;
  }

  /** Those whom the gate needs links to. */
  Set<Member> surveyed() {
    return survey == null ? Set.of() : survey.members();
  }

  void start() {
    survey = new Survey(node, ++round);
    surveyTicks = 0;
    waived = false;
    condemned.clear();
    ask();
  }

  /** In place of {@link #start}, for a replica that has dropped its log but never stopped. */
  void resume(Position promised) {
    floor = promised;
    onFloor.run();
  }

  /** The floor that would stand in for the log. Only a replica with a floor takes entries. */
  Position promised() {
    return max(requireNonNull(floor), node.log.last(), Node.POSITIONS);
  }

  void tick(boolean leaderless) {
    if (floor != null && (open || !leaderless)) {
      stuckTicks = 0;
      survey = null;
    } else if (survey != null && waived) {
      if (++surveyTicks < RESURVEY_TICKS) {
        ask();
      } else {
        takeOnTrust(survey, survey.floor());
      }
    } else if (survey != null && !survey.missing().isEmpty()) {
      if (++surveyTicks < STALLED_TICKS) {
        ask();
      } else {
        // The log that said whom to wait for may since have lost its end.
        stalled = survey.floor();
        fork = null;
        start();
      }
    } else if (++stuckTicks % RESURVEY_TICKS == 0) {
      // The floor may be an uncommitted entry that every replica has since lost.
      start();
    }
  }

  /** A blank replica with nothing to catch up on may not belong to the group, so it leads none. */
  void openIfCaughtUp() {
    if (!open
        && mayVoteFor(node.log.positionAt(node.log.synced()))
        && (vouched || !node.isBlank())) {
      open = true;
      node.onCaughtUp();
    }
  }

  /** Way 1: asks those who have yet to answer, or takes the floor if all have. */
  void ask() {
    if (survey == null) {
      return;
    }
    round = survey.round();
    Message question = node.message().setSurvey(round).build();
    survey.unanswered().forEach(member -> node.host.request(member, question));
    if (survey.missing().isEmpty() && !isForked(survey) && !survey.mostAreBlank()) {
      take(survey.floor());
    }
  }

  private boolean isForked(Survey heard) {
    fork = floor == null ? heard.fork().orElse(null) : null;
    return fork != null || isPastLeader;
  }

  void onStanding(Member from, long startId, Standing standing) {
    if (floor == null && standing.getCondemned() && !node.isCondemned() && !node.isBlank()) {
      condemned.add(from);
      return;
    }
    condemned.remove(from);
    if (survey != null && !open) {
      survey.onAnswer(from, startId, standing);
      if (survey.round() != round || survey.missing().isEmpty()) {
        ask();
      }
    }
  }

  /** Way 2. With no floor this replica acknowledges nothing, so the majority did not count it. */
  void onFreshEntry(Floor committed) {
    if (floor == null && condemned.isEmpty()) {
      isPastLeader = node.log.last().getTerm() > committed.getTerm();
      if (!isPastLeader) {
        take(committed);
      }
    }
  }

  /** Way 3. The operator's word stands in for the silent replicas, not for those that answered. */
  void vouch() {
    if (open || !condemned.isEmpty() || fork != null || (survey != null && isForked(survey))) {
      return;
    }
    vouched = true;
    if (floor == null && survey != null) {
      takeOnTrust(survey, higher(survey.floor(), stalled));
    } else {
      // Whoever gave the floor may be gone, which only a new survey can show.
      start();
      waived = true;
      openIfCaughtUp();
    }
  }

  /** What the closed gate waits for, in words for an operator. */
  String waitingFor() {
    if (floor != null) {
      return floor.getIndex() == 0
          ? "a leader to send it the log"
          : "its log to catch up with entry %d of term %d, which another replica had at its start"
              .formatted(floor.getIndex(), floor.getTerm());
    }
    if (!condemned.isEmpty()) {
      return named(condemned)
          + " to start with an empty data directory, since a halt there would replace its own"
          + " data; if that was not put back from before a restore, empty this replica instead";
    }
    if (fork != null) {
      return ("one of two histories to be given up: %s lacks entry %d of term %d, which %s"
              + " committed. If only %1$s has run on a backup, stop it, move its data directory"
              + " aside, and start it; if only the others have, do that for each of them")
          .formatted(
              named(List.of(fork.apart())),
              fork.entry().getIndex(),
              fork.entry().getTerm(),
              named(fork.others()));
    }
    if (isPastLeader) {
      return "one of two histories to be given up: its log has later terms than its leader's. If"
          + " only this replica has run on a backup, stop it, move its data directory aside, and"
          + " start it";
    }
    if (survey == null) {
      return "its start";
    }
    if (survey.missing().isEmpty()) {
      return "its group's data: most replicas have none, and init did not make their directories."
          + " Only if the site has never run, use `custody replica found`";
    }
    return survey.missing().stream()
            .map(member -> "replica " + member.getNumber() + " at " + member.getAddress())
            .collect(joining(" and ", "an answer from ", ""))
        + ", or a leader elected without it, or an operator to vouch for its disk";
  }

  private static String named(Collection<Member> members) {
    return members.stream().map(it -> "replica " + it.getNumber()).collect(joining(" and "));
  }

  private static Floor higher(Floor a, Floor b) {
    Floor further = Node.POSITIONS.compare(a.getPosition(), b.getPosition()) >= 0 ? a : b;
    return further.toBuilder().setTerm(Math.max(a.getTerm(), b.getTerm())).build();
  }

  /** A silent replica may have what this one stored and then dropped, so the floor covers that. */
  private void takeOnTrust(Survey ended, Floor heard) {
    Position least = ended.missing().isEmpty() ? heard.getPosition() : node.standing().getDropped();
    take(heard.toBuilder().setPosition(max(heard.getPosition(), least, Node.POSITIONS)).build());
  }

  private void take(Floor next) {
    node.learnFounders(next.getFounders());
    if (node.term() <= next.getTerm()) {
      // It may have voted in that term before, so the vote goes to the one who cannot use it.
      node.vote(next.getTerm(), node.self);
    }
    // Either covers its promises, and the higher may be an entry that is about to be lost.
    floor = floor == null ? next.getPosition() : min(floor, next.getPosition(), Node.POSITIONS);
    condemned.clear();
    fork = null;
    survey = null;
    stuckTicks = 0;
    openIfCaughtUp();
    onFloor.run();
  }
}
