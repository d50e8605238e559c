package custody.replication;

import com.google.protobuf.ByteString;
import custody.replication.proto.Capacity;
import io.grpc.ServerServiceDefinition;
import io.netty.channel.ChannelHandler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** One member of a replicated group. Its methods may be called from any thread, and never block. */
public interface Replica extends AutoCloseable {
  /**
   * A replica's view of itself.
   *
   * @param leader the leader's address, or empty if none is known
   * @param leaderNumber its number, or 0. A newcomer may have the address that it once had
   * @param waitingFor what keeps it from voting, signing and serving, or empty if nothing does
   * @param suspended the numbers of the members that its newest membership suspends
   * @param stragglers those of the voters that have yet to catch up. A follower knows only of
   *     itself
   * @param unheard those of the members that have not answered it for seconds
   */
  record Status(
      boolean leading,
      String leader,
      int leaderNumber,
      long term,
      long appliedIndex,
      String waitingFor,
      List<Integer> suspended,
      List<Integer> stragglers,
      List<Integer> unheard) {}

  /** The service that the other replicas call. The host must let in only its own site. */
  ServerServiceDefinition service();

  /** Serves a socket that another replica dialled, on Raft's thread. The host says who it is. */
  ChannelHandler accept(IntPredicate isCaller);

  /** Joins the group. Call once the service is being served. */
  void start();

  /**
   * Appends an entry of at most 16 MiB, if this replica still leads in that term. A term's entries
   * are applied in the order proposed, and none is skipped unless the replica is deposed first. The
   * caller bounds how many are in flight.
   */
  void propose(long term, ByteString entry);

  /**
   * Runs the action on the loop once a majority has confirmed, after this call, that this replica
   * leads in that term, and it has applied all that was committed. Never runs it if deposed first.
   */
  void afterBarrier(long term, Runnable action);

  /** As {@link #afterBarrier}, but the action may overtake any entry. */
  void afterConfirmation(long term, Runnable action);

  /** Sends another replica a message, which may be lost. */
  void tell(int member, ByteString message);

  /** The group's current members: each one's address by its number. */
  Map<Integer, String> members();

  /**
   * Changes the members, once any new ones have caught up. Only on the leader. If it is deposed, or
   * hands over because it is to be removed, this fails, and asking the next leader resumes it.
   */
  CompletableFuture<Void> changeMembers(Map<Integer, String> members);

  /** Takes an operator's word that this replica's disk is current. */
  void vouch();

  /**
   * A replica of another site is in touch, or a group of other callers, whose name has spaces. A
   * leader gives way to a follower that hears more.
   */
  void onHeardFrom(String site);

  /** Such a caller has got through, though it may have nothing to say. So a cut is over. */
  void onReachedBy(String site);

  /** Has the leader hand over to this replica, once, when both have settled. */
  void askForTurn();

  Status status();

  /** How many seconds its thread has lately taken to get one of CPU. It is 1 on a quiet machine. */
  double slowdown();

  /** The same, but it takes seconds to rise, so that a burst of work does not count. */
  double lastingSlowdown();

  /** The share of the last few ticks in which its thread had work, and waited for a core. */
  double cpuWaitShare();

  /** As of the last tick: its own or, if it leads, that of the poorest in the best majority. */
  Capacity capacity();

  /** Hands over leadership, if this replica has it, and stops. Blocks; not for the loop. */
  @Override
  void close();
}
