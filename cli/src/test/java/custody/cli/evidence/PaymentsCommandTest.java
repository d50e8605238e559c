package custody.cli.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import custody.api.Head;
import custody.api.ListPaymentsReply;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.SinkJob;
import custody.api.Site;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.keys.SiteKeys;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Listener;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class PaymentsCommandTest {
  @Test
  void aJobThatOnlyTheBackupLacksIsNotUnknownOnceTheTrueDataIsBack(@TempDir Path home)
      throws IOException {
    assertThat(failureOfPayments(home, new RestoredSink(1))).isNull();
  }

  @Test
  void aListingThatEndedOnABackupIsNotWholeOnceTheTrueDataIsBack(@TempDir Path home)
      throws IOException {
    assertThat(failureOfPayments(home, new RestoredSink(2)))
        .isInstanceOfSatisfying(
            Failure.class, it -> assertThat(it.exitCode()).isEqualTo(Exit.NO_ANSWER));
  }

  private static Throwable failureOfPayments(Path home, RestoredSink restored) throws IOException {
    String address;
    // No outgoing connection starts from this address, so none can take the port meanwhile.
    try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.2"))) {
      address = "127.0.0.2:" + socket.getLocalPort();
    }
    Site sink = SiteKeys.create(home.resolve("sink"), "sink", List.of(address));
    var federation = FederationFile.of(List.of(sink));
    FederationFile.write(home.resolve("federation.json"), federation);
    var command = new PaymentsCommand();
    new CommandLine(command).parseArgs("newer", "--home=" + home);

    try (var _ =
        Listener.start(
            address,
            Credentials.load(home.resolve("sink/replica-1")),
            new Directory(federation),
            List.of(restored.bindService()))) {
      return catchThrowable(command::run);
    }
  }

  /** Its true data is put back once it has said that it awaits a zone. */
  private static final class RestoredSink extends SessionGrpc.SessionImplBase {
    private final int awaitsAtQuestion;
    private final AtomicInteger questions = new AtomicInteger();

    RestoredSink(int awaitsAtQuestion) {
      this.awaitsAtQuestion = awaitsAtQuestion;
    }

    private Reply answer(Request request) {
      var reply = Reply.newBuilder().setId(request.getId());
      if (request.hasGetSink()) {
        boolean awaits = questions.incrementAndGet() == awaitsAtQuestion;
        reply.getGetSinkBuilder().setAwaiting(awaits ? "has restarted" : "");
      } else if (request.hasGetHeads()) {
        boolean isWhole = questions.get() >= awaitsAtQuestion;
        var job = SinkJob.newBuilder().setJob("newer");
        reply.getGetHeadsBuilder().addJobs(isWhole ? job.setHead(Head.getDefaultInstance()) : job);
      } else {
        reply.setListPayments(ListPaymentsReply.getDefaultInstance());
      }
      return reply.build();
    }

    @Override
    public StreamObserver<Requests> open(StreamObserver<Replies> out) {
      out.onNext(Replies.getDefaultInstance());
      return new StreamObserver<>() {
        @Override
        public void onNext(Requests requests) {
          var replies = Replies.newBuilder();
          requests.getRequestsList().forEach(request -> replies.addReplies(answer(request)));
          out.onNext(replies.build());
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
