package custody.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import custody.api.GetReplicaRequest;
import custody.api.Member;
import custody.api.ReplicaGrpc;
import custody.api.ReplicaInfo;
import custody.api.Site;
import custody.server.health.ReplicaReport;
import custody.transport.Dialer;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.stream.Gatherers;

/** Asks a replica's siblings what {@code custody status} would ask them. */
record SiteSurvey(Dialer dialer, Site site) {
  private static final int PATIENCE_SECONDS = 2;

  /** Blocks until each has answered or timed out. */
  List<ReplicaReport> ask(ReplicaInfo self) {
    List<Member> members = site.getReplicasList();
    return members.stream()
        .gather(
            Gatherers.mapConcurrent(
                members.size(),
                it ->
                    it.getNumber() == self.getNumber()
                        ? ReplicaReport.answered(it, self)
                        : ask(it)))
        .toList();
  }

  private ReplicaReport ask(Member member) {
    ManagedChannel channel = dialer.dial(site.getName(), member.getAddress());
    try {
      return ReplicaReport.answered(
          member,
          ReplicaGrpc.newBlockingStub(channel)
              .withDeadlineAfter(PATIENCE_SECONDS, SECONDS)
              .getReplica(GetReplicaRequest.getDefaultInstance()));
    } catch (StatusRuntimeException e) {
      return ReplicaReport.failed(member, String.valueOf(e.getMessage()), false);
    } finally {
      channel.shutdownNow();
    }
  }
}
