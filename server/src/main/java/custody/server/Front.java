package custody.server;

import custody.api.Caller;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.keys.SigningKeys;
import custody.replication.Replica;
import custody.server.http.Backend;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replica as callers see it: its calls, and its account of itself. Any thread may use it. */
record Front(String site, int number, Path directory, Seat seat, Notary notary) implements Backend {
  private static final Logger LOG = LoggerFactory.getLogger(Front.class);

  @Override
  public CompletableFuture<Reply> call(Caller caller, Request request) {
    return seat.call(caller, request);
  }

  @Override
  public ReplicaInfo replica() {
    Replica.Status status = seat.replica().status();
    ReplicaInfo.Role role = status.leading() ? ReplicaInfo.Role.LEADER : ReplicaInfo.Role.FOLLOWER;
    return ReplicaInfo.newBuilder()
        .setSite(site)
        .setNumber(number)
        .setRole(status.waitingFor().isEmpty() ? role : ReplicaInfo.Role.WAITING)
        .setWaitingFor(status.waitingFor())
        .setLeader(status.leader())
        .setTerm(status.term())
        .setAppliedIndex(status.appliedIndex())
        .setSignatures(notary.signatures())
        .build();
  }

  /** Adds the keys that are on the disk now, for an operator who is making a roster. */
  ReplicaInfo withKeys() {
    var info = replica().toBuilder();
    try {
      SigningKeys.load(directory).forEach(key -> info.addSigningKeys(key.verifierKey()));
    } catch (RuntimeException e) {
      LOG.warn("Cannot read the signing keys: {}", e.getMessage());
    }
    return info.build();
  }
}
