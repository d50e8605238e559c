package custody.replication.raft;

import com.google.protobuf.ByteString;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts entries and members between the library's types and the stored ones. */
final class Entries {
  static final RaftModelFactory MODEL = new DefaultRaftModelFactory();

  record Peer(Member member) implements RaftEndpoint {
    @Override
    public Object getId() {
      return member.getNumber() + "@" + member.getAddress();
    }

    /** The library compares peers several times a message, and a record's own method is slow. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Peer peer && member.equals(peer.member);
    }

    /** A message's own hash differs between runs, and so would the order of the library's sends. */
    @Override
    public int hashCode() {
      return member.getNumber();
    }
  }

  /** The library keeps its log on the heap, so a command leaves its entry once it is stored. */
  static final class Payload {
    private @Nullable ByteString command;
    private final long committed;

    Payload(@Nullable ByteString command) {
      this(command, 0);
    }

    Payload(@Nullable ByteString command, long committed) {
      this.committed = committed;
      this.command = command;
    }
  }

  /** A membership entry. The library sees only the lists, so a suspension changes nothing there. */
  record Change(Membership membership) implements UpdateRaftGroupMembersOp {
    @Override
    public Collection<RaftEndpoint> getMembers() {
      return view(membership).getMembers();
    }

    @Override
    public Collection<RaftEndpoint> getVotingMembers() {
      return view(membership).getVotingMembers();
    }

    @Override
    public RaftEndpoint getEndpoint() {
      return new Peer(membership.getVoters(0));
    }

    /** Told of its own removal, even an old one, a follower would quit. */
    @Override
    public MembershipChangeMode getMode() {
      return MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
    }
  }

  /**
   * A voter that never answers, added whenever the real ones are even in number. The library would
   * commit on half of an even group, and half need not overlap a majority of the next membership.
   */
  static final Peer VACANT_SEAT = new Peer(Member.getDefaultInstance());

  private Entries() {}

  static Member member(RaftEndpoint peer) {
    return ((Peer) peer).member;
  }

  static LogEntry entry(LogRecord record) {
    Object operation =
        record.hasMembership()
            ? new Change(record.getMembership())
            : new Payload(record.hasCommand() ? record.getCommand() : null, record.getCommitted());
    return MODEL
        .createLogEntryBuilder()
        .setIndex(record.getIndex())
        .setTerm(Math.toIntExact(record.getTerm()))
        .setOperation(operation)
        .build();
  }

  /** Takes the command out of the entry. */
  static LogRecord extract(LogEntry entry) {
    var record = LogRecord.newBuilder().setIndex(entry.getIndex()).setTerm(entry.getTerm());
    if (entry.getOperation() instanceof Change change) {
      record.setMembership(change.membership.toBuilder().setIndex(entry.getIndex()));
    } else if (entry.getOperation() instanceof Payload payload && payload.command != null) {
      record.setCommand(payload.command).setCommitted(payload.committed);
      payload.command = null;
    }
    return record.build();
  }

  static RaftGroupMembersView view(Membership real) {
    Membership membership =
        real.getVotersCount() % 2 == 0
            ? real.toBuilder().addVoters(VACANT_SEAT.member).build()
            : real;
    return MODEL
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(membership.getIndex())
        .setMembers(peers(all(membership)))
        .setVotingMembers(peers(membership.getVotersList()))
        .build();
  }

  static List<Member> all(Membership membership) {
    if (membership.getLearnersCount() == 0) {
      return membership.getVotersList();
    }
    return Stream.concat(membership.getVotersList().stream(), membership.getLearnersList().stream())
        .toList();
  }

  /** The voters and learners that are not suspended. */
  static List<Member> active(Membership membership) {
    return all(membership).stream()
        .filter(it -> !membership.getSuspendedList().contains(it))
        .toList();
  }

  private static Collection<RaftEndpoint> peers(List<Member> members) {
    return members.stream().<RaftEndpoint>map(Peer::new).toList();
  }
}
