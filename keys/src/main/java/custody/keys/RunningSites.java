package custody.keys;

import custody.api.ReplicaInfo;
import custody.api.Site;
import custody.api.WorkerInfo;
import custody.lineage.Roster;
import custody.transport.Credentials;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a change asks of the running federation. Each call blocks, and throws if it gets no answer.
 */
public interface RunningSites {
  /**
   * One replica's answer, or null if it gave none.
   *
   * @param obstacle why it does not serve, or empty if it does
   */
  record Replica(int number, @Nullable ReplicaInfo info, String obstacle) {}

  /** Every site that is not written off. */
  List<String> names();

  /** Those that the calls are made with. */
  List<Credentials> credentials();

  /** The site's description in its own log. */
  Site description(String site);

  Roster roster(String zone);

  /** The live workers, as the leader of the zone knows them. */
  List<WorkerInfo> workers(String zone);

  /** Every one that has been in force. */
  List<Roster> rosters(String zone);

  /** Returns once the site has stored its description, and its replicas match it. */
  void tellItself(Site site);

  /** Returns once each listener has stored it. */
  void tell(List<String> listeners, Site site);

  /** Like {@link #tell}, but returns the listeners that did not store it. */
  List<String> offer(List<String> listeners, Site site);

  /** Returns the time, in milliseconds, of the zone's latest record. */
  long install(Roster roster, boolean acceptsRisk);

  /** Whether the site has stored this roster, or a later one. */
  boolean has(String site, Roster roster);

  List<Replica> askReplicas(Site site);

  /** Like {@link #askReplicas}, but trusts only the authorities in this description. */
  List<Replica> askStrictly(Site site);

  /** Waits, for as long as a call may, until there is no obstacle. */
  void await(Supplier<Optional<String>> obstacle);

  /** Asks until the answer is final, for as long as a call may wait. Returns the last answer. */
  <T> T poll(Supplier<T> question, Predicate<T> isFinal);
}
