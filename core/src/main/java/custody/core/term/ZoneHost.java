package custody.core.term;

import com.google.protobuf.ByteString;
import custody.api.PeerCall;
import custody.api.Request;
import custody.core.Host;

/** What a zone's leader needs from its process. Any message may be lost, repeated or reordered. */
public interface ZoneHost extends Host {
  /** Has every replica, this one too, sign the tree at this size once it has applied so far. */
  void askForSignatures(long size);

  /** Has the replicas compare their roots at this size, and say which formats they can apply. */
  void callRoll(long size);

  /** The same object in each of this process's terms. */
  ComparedShards comparedShards();

  /** Returns false if the message was dropped at once. */
  boolean toPeer(String zone, Lane lane, PeerCall call);

  /** What waits to leave for that zone. */
  default SendQueue sendQueue(String zone) {
    return SendQueue.UNKNOWN;
  }

  /** The same for all routes together. */
  default UplinkQueue uplinkQueue() {
    return UplinkQueue.UNKNOWN;
  }

  /**
   * How long TCP usually takes over states that go ahead to that zone, there and back, or 0 if it
   * carries none. Each loss costs it a round trip, which is no sign of a queue.
   */
  default int aheadTransitMs(String zone) {
    return 0;
  }

  /** Whether states that go ahead to that zone are known to be waiting for the link. */
  default boolean hasUnsentAhead(String zone) {
    return false;
  }

  /** What the process may use. Limits on the states that are on their way are shares of it. */
  default long memoryBytes() {
    return 512 << 20;
  }

  /** Runs the action once later messages on this lane can overtake none that it has taken. */
  default void afterDelivery(String zone, Lane lane, Runnable action) {
    action.run();
  }

  /** The same, for the stream to a shard. Either may drop the action with its stream. */
  default void afterDelivery(int shard, Runnable action) {
    action.run();
  }

  /** Leaves a line in the replica's log. */
  void note(String text);

  /** Bytes that nobody can guess. */
  ByteString randomBytes(int count);

  /** Moves wait for this zone to be heard, so it should be dialled before idle ones. */
  void hurry(String zone);

  /** Returns false if the request was dropped at once. */
  boolean toSink(int shard, Request request);
}
