package custody.replication.raft;

import static java.util.Objects.requireNonNull;

import custody.replication.proto.Append;
import custody.replication.proto.Appended;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Member;
import java.util.ArrayDeque;
import java.util.Queue;

/** A leader's stream of entries to one start of one follower, and what that has acknowledged. */
final class Feed {
  private static final int BATCH_BYTES = 512 << 10;

  /** Bounds what is on the wire, and what the follower holds unsynced. */
  private static final int WINDOW_BYTES = 8 << 20;

  private record Batch(long last, long bytes) {}

  private final Node node;
  private final Member follower;
  private final Queue<Batch> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private long next;
  private long attempt;
  private long stored;
  private long answeredRound;
  private long freshIndex;
  private int silentTicks;

  Feed(Node node, Member follower) {
    this.node = node;
    this.follower = follower;
    next = node.log.last().getIndex() + 1;
  }

  long stored() {
    return stored;
  }

  long answeredRound() {
    return answeredRound;
  }

  int silentTicks() {
    return silentTicks;
  }

  /** Whether the follower is at most one window behind, and has stored the entry. */
  boolean hasCaughtUp(long index) {
    return stored >= index && next > node.log.last().getIndex();
  }

  boolean hasFreshEntry() {
    return freshIndex != 0;
  }

  /** R11, way 2: names the entry that will be the follower's floor once it is committed. */
  void setFreshEntry(long index) {
    freshIndex = index;
  }

  void tick() {
    silentTicks++;
  }

  void onHeard() {
    silentTicks = 0;
  }

  void onAppended(Appended reply) {
    onHeard();
    answeredRound = Math.max(answeredRound, reply.getRound());
    stored = Math.max(stored, reply.getStored());
    if (reply.hasGap() && reply.getGap().getAttempt() == attempt) {
      attempt++;
      next = node.nearest(reply.getGap().getNearest()) + 1;
    }
    next = Math.max(next, stored + 1);
    inFlight.removeIf(batch -> batch.last <= stored || batch.last >= next);
    inFlightBytes = inFlight.stream().mapToLong(Batch::bytes).sum();
  }

  /** Sends the entries that the window allows, and says whether there were any. */
  boolean sendEntries(long round) {
    long last = node.log.last().getIndex();
    long first = next;
    while (next <= last && inFlightBytes < WINDOW_BYTES && !isCompacted()) {
      Append.Builder append = header(round);
      long bytes = 0;
      while (next <= last && bytes < BATCH_BYTES) {
        LogRecord record = requireNonNull(node.log.read(next++));
        append.addRecords(record);
        bytes += record.getSerializedSize();
      }
      inFlight.add(new Batch(next - 1, bytes));
      inFlightBytes += bytes;
      send(append);
    }
    return next > first;
  }

  /** Sends the round and the commit index, with any entries that are due. */
  void announce(long round) {
    if (!sendEntries(round)) {
      send(header(round));
    }
  }

  private boolean isCompacted() {
    return next <= node.log.base().getIndex();
  }

  private Append.Builder header(long round) {
    Append.Builder append =
        Append.newBuilder()
            .setPrevious(isCompacted() ? node.log.base() : node.log.positionAt(next - 1))
            .setCompacted(isCompacted())
            .setCommitted(node.committed())
            .setRound(round)
            .setAttempt(attempt);
    if (stored < freshIndex && freshIndex <= node.committed()) {
      append.getFreshBuilder().setTerm(node.term()).setIndex(freshIndex);
    }
    return append;
  }

  private void send(Append.Builder append) {
    node.host.request(follower, node.message().setAppend(append).build());
  }
}
