package custody.server.http;

import custody.api.Caller;
import custody.api.Fitness;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Site;
import custody.server.health.ReplicaReport;
import custody.transport.Origin;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The replica behind an {@link HttpFront}. Any thread may call it. */
public interface Backend {
  /**
   * Checks the caller's rights and makes the calls. A refusal is a reply. On a replica that does
   * not lead, the futures fail with {@link custody.transport.Listener#notLeader}.
   */
  List<CompletableFuture<Reply>> call(Caller caller, Origin origin, List<Request> requests);

  /** For a call of this process's own. */
  default CompletableFuture<Reply> call(Caller caller, Request request) {
    return call(caller, Origin.now(), List.of(request)).getFirst();
  }

  /** Answers at once, leader or not. */
  ReplicaInfo replica();

  /** The same, with what it must read its disk and try its keys to know. Blocks. */
  ReplicaInfo replicaInFull();

  /** Whether it has stopped working, so that what it says of itself is out of date. */
  boolean isHung();

  /** Its site's newest description. */
  Site site();

  /** Asks the site's other replicas for the same. Blocks. */
  List<ReplicaReport> survey(ReplicaInfo self);

  /** Whether it could serve if another replica were restarted. It may block for a moment. */
  default boolean isReady(ReplicaInfo own) {
    return Fitness.keepsUp(own, /* judge= */ own);
  }
}
