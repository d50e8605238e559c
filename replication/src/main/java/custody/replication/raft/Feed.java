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
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a leader sends to one start of one follower. The library says when, and from where. */
final class Feed {
  private static final int BATCH_BYTES = 1 << 20;

  /** Whether the follower last said that it has many entries yet to apply. */
  boolean behind;

  private final Node node;
  private final FollowerState progress;
  private boolean wantsFloor;
  private long announced;
  private int quietTicks = Timers.TICKS_PER_SECOND;
  private @Nullable Floor floor;

  Feed(Node node, FollowerState progress) {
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

  void tick() {
    quietTicks++;
  }

  /** Whether to send it: a heartbeat right behind another append would only wake the follower. */
  boolean takeIfNeeded(AppendOrBuilder append) {
    boolean needed =
        append.getSequence() != 0
            || append.getCommitted() > announced
            || quietTicks >= Timers.TICKS_PER_SECOND;
    if (needed) {
      quietTicks = 0;
      announced = append.getCommitted();
    }
    return needed;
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

  /**
   * The library steps back one entry for each refusal. This moves it, and the refusal, to one step
   * from where the logs may agree.
   */
  Gap skipBack(Gap gap) {
    if (gap.getRefused() != progress.nextIndex()) {
      return gap;
    }
    progress.nextIndex(Math.max(node.nearest(gap.getNearest()), stored()) + 2);
    return gap.toBuilder().setRefused(progress.nextIndex()).build();
  }

  Append.Builder encode(AppendEntriesRequest request) {
    List<LogEntry> entries = request.getLogEntries();
    return through(entries.isEmpty() ? 0 : entries.getLast().getIndex())
        .setReadRound(request.getQuerySequenceNumber())
        .setSequence(request.getFlowControlSequenceNumber());
  }

  /** The log on disk reaches further back than the library's, and rows travel apart. */
  Append.Builder encode(InstallSnapshotRequest request) {
    return through(stored() == 0 && progress.nextIndex() > 1 ? 0 : request.getSnapshotIndex())
        .setReadRound(request.getQuerySequenceNumber())
        .setSequence(request.getFlowControlSequenceNumber());
  }

  private Append.Builder through(long last) {
    Append.Builder append = Append.newBuilder();
    if (floor != null && stored() == 0) {
      append.setFresh(floor);
    }
    long next = progress.nextIndex();
    if (next <= node.log.base().getIndex()) {
      return append.setPrevious(node.log.base()).setCompacted(true);
    }
    append.setPrevious(node.log.positionAt(next - 1));
    for (long bytes = 0; next <= last && bytes < BATCH_BYTES; next++) {
      LogRecord record = requireNonNull(node.log.read(next));
      append.addRecords(record);
      bytes += record.getSerializedSize();
    }
    return append;
  }
}
