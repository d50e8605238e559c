package custody.server.http;

import custody.api.Caller;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Site;
import custody.server.health.ReplicaReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The replica behind an {@link HttpFront}. Any thread may call it. */
public interface Backend {
  /**
   * Checks the caller's rights and makes the call. A refusal is a reply. On a replica that does not
   * lead, the future fails with {@link custody.transport.Listener#notLeader}.
   */
  CompletableFuture<Reply> call(Caller caller, Request request);

  /** Answers at once, leader or not. */
  ReplicaInfo replica();

  /** The same, with what it must read its disk and try its keys to know. Blocks. */
  ReplicaInfo replicaInFull();

  /** Whether it has stopped working, so that what it says of itself is out of date. */
  default boolean isHung() {
    return false;
  }

  /** Its site's newest description. */
  Site site();

  /** Asks the site's other replicas for the same. Blocks. */
  List<ReplicaReport> survey(ReplicaInfo self);
}
