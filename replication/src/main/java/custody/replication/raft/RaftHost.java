package custody.replication.raft;

import com.google.protobuf.ByteString;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import java.time.Duration;
import java.util.Set;

/** What Raft asks of its surroundings. None of it may call back into Raft before returning. */
public interface RaftHost {
  /** Sends a request, which may be lost. It reaches only the start last passed to onStarted. */
  void request(Member to, Message message);

  /** Sends a reply, which may be lost, to the start of that member that was last heard from. */
  void reply(Member to, Message message);

  /** Runs the action, which may call Raft, once the messages that have arrived are passed in. */
  void afterInput(Runnable action);

  /** Calls {@link Raft#onAlarm} after less than a tick. At most one alarm is set at a time. */
  void setAlarm(Duration delay);

  /** The alarm is no longer wanted. It does no harm if it rings all the same. */
  void cancelAlarm();

  /** Those whom the site's own description lists. The log may lag behind it. */
  Set<Member> listed();

  /** Whether that description shows the member to have been removed, and so never to return. */
  boolean isRetired(Member member);

  /** The log has new entries. Sync it soon, on any thread, and then call {@link Raft#onSynced}. */
  void onUnsynced();

  /** Whether the next sync will cost less than one more message to each follower, and back. */
  boolean isSyncQuick();

  /** Whether applying the command would show that this history is false. */
  boolean condemns(ByteString command);

  /** The entries up to the index are to be applied. */
  void onCommitted(long index);

  /** Whether many committed entries have yet to be applied, so that it would be slow to lead. */
  boolean isBehind();

  /** Whether so many have yet to be applied that it should fetch no more of the past for now. */
  boolean isSwamped();

  /** This replica leads, and {@link #onCommitted} has covered every earlier term. */
  void onLeading(long term);

  /** This replica does not lead, whether or not it was ever told that it did. */
  void onDeposed();

  /** This replica is about to hand over to a fitter one, for a reason in words for an operator. */
  void onHandingOver(Member heir, String reason);

  /** The membership committed at the index lacks this replica, which will not be added. */
  void onRemoved(long index);

  /** Fetches the source's rows for {@link Raft#restore}, unless that is under way. May fail. */
  void copyRows(Member source);
}
