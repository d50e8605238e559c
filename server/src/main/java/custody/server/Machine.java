package custody.server;

import com.google.protobuf.ByteString;
import custody.core.Committed;
import custody.core.Host;
import custody.core.KnownSites;
import custody.core.Leader;
import custody.core.Store;
import java.util.concurrent.Executor;

/** What a site replicates: a zone or the sink. Methods are called on the loop, unless they say. */
public interface Machine {
  /** Drops everything in memory, and reads the state anew. */
  void load(Store store);

  KnownSites trust();

  /**
   * May read from the disk what the entry will need. Called on any thread, before it is applied.
   */
  default void readAhead(Committed entry) {}

  /** Applies an entry while another replica leads. */
  void follow(Committed entry);

  /**
   * Takes office.
   *
   * @param loop runs a task and then a flush, unless the term has ended
   */
  Leader lead(long term, Host host, Executor loop);

  /** See {@link custody.replication.StateMachine#isCondemned}. Called on any thread. */
  default boolean isCondemned() {
    return false;
  }

  /** See {@link custody.replication.StateMachine#condemns}. Called on any thread. */
  default boolean condemns(Committed entry) {
    return false;
  }

  /** See {@link custody.replication.StateMachine#equipment}. Called on any thread. */
  default int equipment() {
    return 0;
  }

  /** See {@link custody.api.ReplicaInfo#getUnnoted}. Called on any thread. */
  default boolean isUnnoted() {
    return false;
  }

  default void onDeposed() {}

  /** Called after each entry, whoever leads. */
  default void onApplied() {}

  /** Takes a message from another replica of the site. */
  default void onMessage(int from, ByteString message) {}

  /** See {@link custody.replication.StateMachine#mayOvertakeEntries}. Called on any thread. */
  default boolean mayOvertakeEntries(ByteString message) {
    return false;
  }
}
