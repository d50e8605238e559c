package custody.cli.evidence;

import static com.google.common.collect.ObjectArrays.concat;
import static org.assertj.core.api.Assertions.assertThat;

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
import custody.drill.Ports;
import custody.keys.SiteKeys;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Listener;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

final class PaymentsCommandTest {
  @TempDir Path home;

  @Test
  void aJobThatOnlyTheBackupLacksIsNotUnknownOnceTheTrueDataIsBack() throws IOException {
    assertThat(exitOfPayments(restoredUntilQuestion(1), "newer")).isEqualTo(Exit.OK);
  }

  @Test
  void aListingThatEndedOnABackupIsNotWholeOnceTheTrueDataIsBack() throws IOException {
    assertThat(exitOfPayments(restoredUntilQuestion(2), "newer")).isEqualTo(Exit.NO_ANSWER);
  }

  /** No check sees the backup: only its page does. */
  @ParameterizedTest
  @CsvSource({"0, 3", "4, 3", "5, 0"})
  void aListingMustReachTheLastPaymentMadeBeforeIt(int lastListed, int exit) throws IOException {
    assertThat(exitOfPayments(ofFivePayments(lastListed))).isEqualTo(exit);
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "3, 0"})
  void aJobsListingMustReachOnlyItsOwn(int lastListed, int exit) throws IOException {
    assertThat(exitOfPayments(ofFivePayments(lastListed), "a")).isEqualTo(exit);
  }

  /** The job's last is the third. More are paid once it has been asked for a page. */
  private static Function<Request, Reply.Builder> ofFivePayments(int lastListed) {
    var paid = new AtomicInteger(5);
    return request -> {
      var reply = Reply.newBuilder();
      if (request.hasGetSink()) {
        reply.getGetSinkBuilder().setPayments(paid.get());
      } else if (request.hasGetHeads()) {
        var job = SinkJob.newBuilder().setJob("a").setHead(Head.getDefaultInstance());
        reply.getGetHeadsBuilder().addJobs(job.setLastSequence(3));
      } else if (request.hasListPayments()) {
        paid.incrementAndGet();
        var page = reply.getListPaymentsBuilder();
        for (int sequence = 1; sequence <= lastListed; sequence++) {
          page.addPaymentsBuilder().setJob("a").setSequence(sequence);
        }
      }
      return reply;
    };
  }

  /** Its true data is put back once it has said that it awaits a zone. */
  private static Function<Request, Reply.Builder> restoredUntilQuestion(int awaitsAtQuestion) {
    var questions = new AtomicInteger();
    return request -> {
      var reply = Reply.newBuilder();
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
      return reply;
    };
  }

  private int exitOfPayments(Function<Request, Reply.Builder> script, String... job)
      throws IOException {
    try (var ports = new Ports()) {
      String address = ports.freeAddress();
      Site sink = SiteKeys.create(home.resolve("sink"), "sink", List.of(address));
      var federation = FederationFile.of(List.of(sink));
      FederationFile.write(home.resolve("federation.json"), federation);
      var command = new PaymentsCommand();
      // Every call is answered, so the timeout could only judge the machine's speed.
      new CommandLine(command)
          .parseArgs(concat(job, new String[] {"--home=" + home, "--timeout=5m"}, String.class));
      try (var _ =
          Listener.start(
              address,
              Credentials.load(home.resolve("sink/replica-1")),
              new Directory(federation),
              List.of(new ScriptedSink(script).bindService()))) {
        command.run();
        return Exit.OK;
      } catch (Failure failure) {
        return failure.exitCode();
      }
    }
  }

  /** The client repeats its calls after a silent second, so each runs the script only once. */
  private static final class ScriptedSink extends SessionGrpc.SessionImplBase {
    private final Function<Request, Reply.Builder> script;
    private final Map<Long, Reply> answered = new ConcurrentHashMap<>();

    ScriptedSink(Function<Request, Reply.Builder> script) {
      this.script = script;
    }

    private Reply answer(Request request) {
      return answered.computeIfAbsent(
          request.getId(), id -> script.apply(request).setId(id).build());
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
