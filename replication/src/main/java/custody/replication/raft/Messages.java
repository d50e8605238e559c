package custody.replication.raft;

import static custody.replication.raft.Entries.MODEL;

import custody.replication.proto.Append;
import custody.replication.proto.Appended;
import custody.replication.proto.Canvass;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import custody.replication.proto.Position;
import custody.replication.proto.Vote;
import custody.replication.raft.Entries.Peer;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.ArrayList;

/**
 * Converts messages between the library's types and the wire's. {@link FollowerFeed} encodes
 * appends.
 */
final class Messages {
  static final String GROUP = "custody";

  private Messages() {}

  static Message.Builder encode(RaftMessage message) {
    var out = Message.newBuilder().setTerm(message.getTerm());
    switch (message) {
      case AppendEntriesSuccessResponse m ->
          out.getAppendedBuilder()
              .setReadRound(m.getQuerySequenceNumber())
              .setSequence(m.getFlowControlSequenceNumber())
              .setStored(m.getLastLogIndex());
      case AppendEntriesFailureResponse m ->
          out.getAppendedBuilder()
              .setReadRound(m.getQuerySequenceNumber())
              .setSequence(m.getFlowControlSequenceNumber())
              .getGapBuilder()
              .setRefused(m.getExpectedNextIndex());
      case PreVoteRequest m ->
          out.getCanvassBuilder()
              .setTrial(true)
              .setLast(position(m.getLastLogTerm(), m.getLastLogIndex()));
      case VoteRequest m ->
          out.getCanvassBuilder()
              .setInvited(!m.isSticky())
              .setLast(position(m.getLastLogTerm(), m.getLastLogIndex()));
      case PreVoteResponse m -> out.getVoteBuilder().setTrial(true).setGranted(m.isGranted());
      case VoteResponse m -> out.getVoteBuilder().setGranted(m.isGranted());
      case TriggerLeaderElectionRequest m ->
          out.setTakeOver(position(m.getLastLogTerm(), m.getLastLogIndex()));
      default -> throw new IllegalArgumentException("not carried: " + message);
    }
    return out;
  }

  static RaftMessage decode(Member sender, Message message) {
    var from = new Peer(sender);
    int term = Math.toIntExact(message.getTerm());
    return switch (message.getKindCase()) {
      case APPEND -> append(from, term, message.getAppend());
      case APPENDED -> appended(from, term, message.getAppended());
      case CANVASS -> canvass(from, term, message.getCanvass());
      case VOTE -> vote(from, term, message.getVote());
      case TAKE_OVER ->
          MODEL
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(GROUP)
              .setSender(from)
              .setTerm(term)
              .setLastLogTerm(term(message.getTakeOver()))
              .setLastLogIndex(message.getTakeOver().getIndex())
              .build();
      case WAITING, COPYING, SURVEY, INQUIRY, STANDING, KIND_NOT_SET ->
          throw new IllegalArgumentException("not the library's: " + message.getKindCase());
    };
  }

  static boolean isAnswer(Message message) {
    return switch (message.getKindCase()) {
      case APPENDED, VOTE, WAITING, COPYING, STANDING -> true;
      case APPEND, CANVASS, TAKE_OVER, SURVEY, INQUIRY, KIND_NOT_SET -> false;
    };
  }

  static Position position(long term, long index) {
    return Position.newBuilder().setTerm(term).setIndex(index).build();
  }

  private static RaftMessage append(Peer from, int term, Append append) {
    var entries = new ArrayList<LogEntry>(append.getRecordsCount());
    for (int index = 0; index < append.getRecordsCount(); index++) {
      entries.add(Entries.entry(append.getRecords(index)));
    }
    return MODEL
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setPreviousLogTerm(term(append.getPrevious()))
        .setPreviousLogIndex(append.getPrevious().getIndex())
        .setLogEntries(entries)
        .setCommitIndex(append.getCommitted())
        .setQuerySequenceNumber(append.getReadRound())
        .setFlowControlSequenceNumber(append.getSequence())
        .build();
  }

  private static RaftMessage appended(Peer from, int term, Appended reply) {
    if (reply.hasGap()) {
      return MODEL
          .createAppendEntriesFailureResponseBuilder()
          .setGroupId(GROUP)
          .setSender(from)
          .setTerm(term)
          .setExpectedNextIndex(reply.getGap().getRefused())
          .setQuerySequenceNumber(reply.getReadRound())
          .setFlowControlSequenceNumber(reply.getSequence())
          .build();
    }
    return MODEL
        .createAppendEntriesSuccessResponseBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setLastLogIndex(reply.getStored())
        .setQuerySequenceNumber(reply.getReadRound())
        .setFlowControlSequenceNumber(reply.getSequence())
        .build();
  }

  private static RaftMessage canvass(Peer from, int term, Canvass canvass) {
    Position last = canvass.getLast();
    if (canvass.getTrial()) {
      return MODEL
          .createPreVoteRequestBuilder()
          .setGroupId(GROUP)
          .setSender(from)
          .setTerm(term)
          .setLastLogTerm(term(last))
          .setLastLogIndex(last.getIndex())
          .build();
    }
    return MODEL
        .createVoteRequestBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setLastLogTerm(term(last))
        .setLastLogIndex(last.getIndex())
        .setSticky(!canvass.getInvited())
        .build();
  }

  private static RaftMessage vote(Peer from, int term, Vote vote) {
    if (vote.getTrial()) {
      return MODEL
          .createPreVoteResponseBuilder()
          .setGroupId(GROUP)
          .setSender(from)
          .setTerm(term)
          .setGranted(vote.getGranted())
          .build();
    }
    return MODEL
        .createVoteResponseBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setGranted(vote.getGranted())
        .build();
  }

  private static int term(Position position) {
    return Math.toIntExact(position.getTerm());
  }
}
