package custody.server.http;

import custody.api.Caller;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.Request;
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
}
