package custody.server;

import custody.api.GetReplicaRequest;
import custody.api.Member;
import custody.api.ReplicaGrpc;
import custody.api.ReplicaInfo;
import custody.api.Site;
import custody.server.health.ReplicaReport;
import custody.transport.Dialer;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Asks a replica's siblings what {@code custody status} would ask them. */
record SiteSurvey(Dialer dialer, Site site) {
  /** For a page of metrics, which must come even if a replica hangs. */
  private static final Duration GLANCE = Duration.ofSeconds(2);

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Blocks until each of the others has answered or timed out. */
  List<ReplicaReport> ask(ReplicaInfo self) {
    return ofEach(it ->
        it.getNumber() == self.getNumber() ? ReplicaReport.answered(it, self) : ask(it, GLANCE));
  }

  /** Null if it does not answer well within a probe's usual timeout. */
  @Nullable ReplicaInfo askLeaderOf(ReplicaInfo self) {
    return site.getReplicasList().stream()
        .filter(it -> it.getAddress().equals(self.getLeader()))
        .findFirst()
        .map(it -> ask(it, Duration.ofMillis(700)).info())
        .orElse(null);
  }

  /** Asks this replica too, and waits longer. */
  List<ReplicaReport> askAll() {
    return ofEach(member -> ask(member, PATIENCE));
  }

  private List<ReplicaReport> ofEach(Function<Member, ReplicaReport> report) {
    List<Member> members = site.getReplicasList();
    return members.stream().gather(Gatherers.mapConcurrent(members.size(), report)).toList();
  }

  private ReplicaReport ask(Member member, Duration patience) {
    ManagedChannel channel = dialer.dial(site.getName(), member.getAddress());
    try {
      return ReplicaReport.answered(
          member,
          ReplicaGrpc.newBlockingStub(channel)
              .withDeadlineAfter(patience)
              .getReplica(GetReplicaRequest.getDefaultInstance()));
    } catch (StatusRuntimeException e) {
      return ReplicaReport.failed(member, String.valueOf(e.getMessage()), false);
    } finally {
      channel.shutdownNow();
    }
  }
}
