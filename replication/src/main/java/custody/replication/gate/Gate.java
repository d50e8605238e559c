package custody.replication.gate;

import static java.util.stream.Collectors.joining;

import custody.replication.proto.Floor;
import custody.replication.proto.Frame;
import custody.replication.proto.Member;
import custody.replication.proto.Position;
import custody.replication.proto.Standing;
import java.util.Comparator;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * R11. An old copy of a disk looks like a good one, so after every start a replica stays out of
 * Raft until it has a floor: a term and a log position that cover all it may have promised before.
 *
 * <p>Owned by the Raft thread. It has no clock, socket or disk of its own.
 */
public final class Gate {
  public static final Comparator<Position> POSITIONS =
      Comparator.comparingLong(Position::getTerm).thenComparingLong(Position::getIndex);

  /** A new floor spends a vote, so elections get time to finish in between. */
  private static final int RESURVEY_TICKS = 10;

  private static final int REJOIN_TICKS = 3;
  private static final Frame REJOIN = Frame.newBuilder().setRejoin(true).build();

  /** The rest of the replica. */
  public interface Host {
    Standing standing();

    Position last();

    void send(Member to, Frame request);

    /** Must durably take the floor's term and spend its vote, unless already past that term. */
    void onFloor(Floor floor);
  }

  private final Member self;
  private final Set<Member> configured;
  private final Host host;
  private @Nullable Floor floor;
  private @Nullable Survey survey;
  private long round;
  private boolean mostAreBlank;
  private int stuckTicks;

  public Gate(Member self, Set<Member> configured, Host host) {
    this.self = self;
    this.configured = configured;
    this.host = host;
  }

  /** Whether a candidate whose log ends here may have this replica's vote. */
  public boolean mayVoteFor(Position last) {
    return floor != null && POSITIONS.compare(last, floor.getPosition()) >= 0;
  }

  /** Whether this replica may campaign, sign and serve. */
  public boolean isOpen() {
    return mayVoteFor(host.last());
  }

  /** Those whom the gate needs links to. */
  public Set<Member> surveyed() {
    return survey == null ? Set.of() : survey.members();
  }

  public void start() {
    survey = new Survey(self, host.standing(), configured, ++round);
    proceed(survey);
  }

  public void tick(boolean leaderless) {
    if (floor != null && (!leaderless || isOpen())) {
      stuckTicks = 0;
      survey = null;
      return;
    }
    stuckTicks++;
    if (survey != null) {
      if (floor == null && stuckTicks % REJOIN_TICKS == 0) {
        survey.members().forEach(member -> host.send(member, REJOIN));
      }
      proceed(survey);
    } else if (stuckTicks % RESURVEY_TICKS == 0) {
      // The floor may be an uncommitted entry that every replica has since lost.
      start();
    }
  }

  public void onLinked() {
    if (survey != null) {
      proceed(survey);
    }
  }

  /** Way 1. */
  public void onStanding(Member from, long start, Standing standing) {
    if (survey != null) {
      survey.onAnswer(from, start, standing);
      if (survey.round() != round || survey.missing().isEmpty()) {
        proceed(survey);
      }
    }
  }

  /** Way 2. With no floor this replica acknowledges nothing, so the majority did not count it. */
  public void onRejoined(Floor freshEntry) {
    if (floor == null) {
      take(freshEntry);
    }
  }

  /** Way 3. */
  public void vouch() {
    if (!isOpen()) {
      Standing own = host.standing();
      take(Floor.newBuilder().setTerm(own.getTerm()).setPosition(own.getLast()).build());
    }
  }

  /** What the gate waits for, in words for an operator; empty if it is open. */
  public String waitingFor() {
    if (floor != null) {
      return isOpen()
          ? ""
          : "its log to catch up with entry %d of term %d, which another replica had at its start"
              .formatted(floor.getPosition().getIndex(), floor.getPosition().getTerm());
    }
    if (mostAreBlank) {
      return "its group's data: most replicas have none, and init did not make their directories;"
          + " restore the disks, or accept the loss by vouching for a majority";
    }
    if (survey == null) {
      return "its start";
    }
    return survey.missing().stream()
            .map(member -> "replica " + member.getNumber() + " at " + member.getAddress())
            .collect(joining(" and ", "an answer from ", ""))
        + ", or a leader elected without it, or an operator to vouch for its disk";
  }

  private void proceed(Survey current) {
    round = current.round();
    if (!current.missing().isEmpty()) {
      Frame question = Frame.newBuilder().setSurvey(round).build();
      current.missing().forEach(member -> host.send(member, question));
      return;
    }
    survey = null;
    mostAreBlank = current.mostAreBlank();
    if (!mostAreBlank) {
      take(current.floor());
    }
  }

  private void take(Floor next) {
    survey = null;
    stuckTicks = 0;
    floor = next;
    host.onFloor(next);
  }
}
