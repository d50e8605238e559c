package custody.replication.raft;

import static java.util.Objects.requireNonNull;

import custody.replication.proto.Append;
import custody.replication.proto.AppendOrBuilder;
import custody.replication.proto.Floor;
import custody.replication.proto.Gap;
import custody.replication.proto.LogRecord;
import io.microraft.impl.state.FollowerState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * What a leader sends to one start of one follower. The library finds where their logs agree, one
 * request at a time. From there entries are streamed: each goes once, and waits for no answer. A
 * lost one shows as a gap, which hands the search back to the library.
 */
final class FollowerFeed {
  private static final int BATCH_BYTES = 1 << 20;

  /** A follower that has stalled is sent no more than this. */
  private static final int WINDOW_BYTES = 4 << 20;

  private record Batch(long last, int bytes) {}

  /** Whether the follower last said that it has many entries yet to apply. */
  boolean behind;

  /** Likewise, that it has no room for entries. It then gets only heartbeats. */
  boolean isOutOfDisk;

  private final Node node;
  private final FollowerState progress;
  private final Queue<Batch> unanswered = new ArrayDeque<>();
  private long unansweredBytes;

  /** The last entry streamed, or 0 while the library searches. */
  private long streamed;

  /** The search has sent entries, and until some answer comes it sends only heartbeats. */
  private boolean awaitsAnswer;

  private long askedRound;
  private long answeredRound;
  private boolean wantsFloor;
  private long announced;
  private int quietTicks = Timers.TICKS_PER_SECOND;
  private @Nullable Floor floor;

  FollowerFeed(Node node, FollowerState progress) {
    this.node = node;
    this.progress = progress;
  }

  boolean tracks(FollowerState other) {
    return progress.equals(other);
  }

  long stored() {
    return progress.matchIndex();
  }

  long heardMillis() {
    return progress.responseTimestamp();
  }

  void onHeard(long nowMillis) {
    progress.responseReceived(-1, nowMillis);
  }

  /** The library would wait for an answer for as long as the follower waits for a heartbeat. */
  void tick() {
    quietTicks++;
    if (isHeartbeatDue()) {
      stopBackingOff();
    }
  }

  /** Whether to send it: a heartbeat right behind another append would only wake the follower. */
  boolean takeIfNeeded(AppendOrBuilder append) {
    long news = Math.max(append.getCommitted(), append.getCommittedIfStored());
    boolean needed = append.getSequence() != 0 || news > announced || isHeartbeatDue();
    if (needed) {
      quietTicks = 0;
      announced = news;
    }
    return needed;
  }

  /** Whether it lacks fewer entries than these, and has had a request within so many ticks. */
  boolean canWait(int entries, long ticks) {
    return streamed > 0 && quietTicks < ticks && node.log.last().getIndex() - streamed < entries;
  }

  boolean hasBeenSent(long index) {
    return streamed >= index;
  }

  /** Whether a commit or a read would wait for this follower, if it were the only one. */
  boolean owesAnswer() {
    return stored() < node.log.synced() || answeredRound < askedRound;
  }

  /** Call before the library sees the acknowledgement. */
  void onStored(long index, long readRound) {
    answeredRound = Math.max(answeredRound, readRound);
    awaitsAnswer = false;
    if (streamed > 0 || index > stored() || index == node.log.last().getIndex()) {
      streamed = Math.max(Math.max(streamed, stored()), index);
    }
    while (!unanswered.isEmpty() && unanswered.element().last <= index) {
      unansweredBytes -= unanswered.remove().bytes;
    }
  }

  /** The library never doubts an acknowledgement, but a new start may have lost its disk. */
  void forget() {
    progress.matchIndex(0);
    progress.nextIndex(node.log.last().getIndex() + 1);
    progress.resetRequestBackoff();
  }

  void stopBackingOff() {
    progress.resetRequestBackoff();
  }

  /** Whether this is the follower's first request for a floor. */
  boolean wantFloor() {
    boolean first = !wantsFloor;
    wantsFloor = true;
    return first;
  }

  void offer(Floor fresh) {
    floor = fresh;
    progress.resetRequestBackoff();
  }

  /** Goes back to where the logs may agree, and says whether the refusal was news. */
  boolean onGap(Gap gap) {
    awaitsAnswer = false;
    boolean wasStreaming = streamed > 0;
    stopStreaming();
    if (gap.getRefused() != progress.nextIndex()) {
      return wasStreaming;
    }
    progress.nextIndex(Math.max(node.nearest(gap.getNearest()), stored()) + 1);
    return true;
  }

  Append.Builder encode(AppendEntriesRequest request) {
    List<LogEntry> entries = request.getLogEntries();
    return encode(
        entries.isEmpty() ? 0 : entries.getLast().getIndex(),
        request.getQuerySequenceNumber(),
        request.getFlowControlSequenceNumber());
  }

  /** The log on disk reaches further back than the library's, and rows travel apart. */
  Append.Builder encode(InstallSnapshotRequest request) {
    return encode(
        stored() == 0 && progress.nextIndex() > 1 ? 0 : request.getSnapshotIndex(),
        request.getQuerySequenceNumber(),
        request.getFlowControlSequenceNumber());
  }

  private Append.Builder encode(long last, long readRound, long sequence) {
    if (streamed < node.log.base().getIndex()) {
      stopStreaming();
    }
    if (streamed == 0) {
      Append.Builder probe = between(progress.nextIndex(), awaitsAnswer ? 0 : last);
      awaitsAnswer |= probe.getRecordsCount() > 0;
      return probe.setReadRound(readRound).setSequence(sequence);
    }
    // So the library offers to send again at the next entry, commit, read or heartbeat.
    progress.resetRequestBackoff();
    // After a quick sync, the entries and the news that the leader has them are one message.
    long ready = node.host.isSyncQuick() ? node.log.synced() : node.log.last().getIndex();
    Append.Builder append = between(streamed + 1, unansweredBytes < WINDOW_BYTES ? ready : 0);
    if (append.getRecordsCount() > 0) {
      streamed += append.getRecordsCount();
      int bytes = 0;
      for (int index = 0; index < append.getRecordsCount(); index++) {
        bytes += append.getRecords(index).getSerializedSize();
      }
      unanswered.add(new Batch(streamed, bytes));
      unansweredBytes += bytes;
    }
    boolean wantsAnswer =
        append.getRecordsCount() > 0 || readRound > askedRound || isHeartbeatDue();
    askedRound = readRound;
    return append.setReadRound(readRound).setSequence(wantsAnswer ? sequence : 0);
  }

  private boolean isHeartbeatDue() {
    return quietTicks >= Timers.TICKS_PER_SECOND;
  }

  private void stopStreaming() {
    streamed = 0;
    unanswered.clear();
    unansweredBytes = 0;
  }

  private Append.Builder between(long first, long last) {
    Append.Builder append = Append.newBuilder();
    if (floor != null && stored() == 0) {
      append.setFresh(floor);
    }
    long next = first;
    if (next <= node.log.base().getIndex()) {
      return append.setPrevious(node.log.base()).setCompacted(true);
    }
    append.setPrevious(node.log.positionAt(next - 1));
    for (long bytes = 0; next <= last && bytes < BATCH_BYTES && !isOutOfDisk; next++) {
      LogRecord record = requireNonNull(node.log.read(next));
      append.addRecords(record);
      bytes += record.getSerializedSize();
    }
    return append;
  }
}
