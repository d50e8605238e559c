package custody.server;

import custody.api.Caller;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.keys.SigningKeys;
import custody.replication.Replica;
import custody.server.http.Backend;
import custody.transport.Carriers;
import custody.transport.Protocol;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** The replica as callers see it: its calls, and its account of itself. Any thread may use it. */
record Front(String site, int number, Path directory, Seat seat, Notary notary, Carriers carriers)
    implements Backend {
  @Override
  public CompletableFuture<Reply> call(Caller caller, Request request) {
    return seat.call(caller, request);
  }

  @Override
  public ReplicaInfo replica() {
    Replica.Status status = seat.replica().status();
    ReplicaInfo.Role role = status.leading() ? ReplicaInfo.Role.LEADER : ReplicaInfo.Role.FOLLOWER;
    var info = ReplicaInfo.newBuilder();
    carriers.describe(info);
    return info.setSite(site)
        .setNumber(number)
        .setRole(status.waitingFor().isEmpty() ? role : ReplicaInfo.Role.WAITING)
        .setWaitingFor(status.waitingFor())
        .setLeader(seat.leaderAddress(status))
        .setTerm(status.term())
        .setAppliedIndex(status.appliedIndex())
        .setProtocol(Protocol.VERSION)
        .setSignatures(notary.signatures())
        .build();
  }

  /** Adds the keys that are on the disk now, and what an operator who changes keys waits for. */
  ReplicaInfo withKeys() {
    var info = replica().toBuilder();
    seat.describeKnowledge(info);
    try {
      info.addAllSigningKeys(SigningKeys.list(directory));
    } catch (RuntimeException e) {
      info.setSigningProblem(String.valueOf(e.getMessage()));
    }
    return info.build();
  }
}
