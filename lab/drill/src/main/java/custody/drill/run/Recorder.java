package custody.drill.run;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import custody.api.Reply;
import custody.api.Request;
import custody.client.CustodyException;
import custody.drill.DrillException;
import custody.drill.record.Call;
import custody.drill.record.Event;
import custody.drill.record.MessageFile;
import custody.drill.record.RecordFiles;
import io.grpc.Status;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the events on a thread of its own, so that compressing them delays no reply. */
final class Recorder implements AutoCloseable {
  private static final int MAX_QUEUED_EVENTS = 200_000;

  private final MessageFile<Event> file;
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_EVENTS),
          new ThreadPoolExecutor.CallerRunsPolicy());
  private volatile @Nullable DrillException failure;

  Recorder(RecordFiles files) {
    file = MessageFile.create(files.events());
    file.append(Event.newBuilder().setFormat(RecordFiles.FORMAT).build());
  }

  void add(Event.Builder event) {
    writer.execute(() -> {
      try {
        file.append(event.build());
      } catch (DrillException e) {
        failure = e;
      }
    });
  }

  void problem(String problem) {
    add(Event.newBuilder().setProblem(problem));
  }

  /** Makes a call and records how it ends. The result never fails. */
  CompletableFuture<Call> call(
      Cue cue, String site, Request request, Function<Request, CompletableFuture<Reply>> send) {
    var call = Call.newBuilder().setLine(cue.line()).setSite(site).setDueUs(cue.dueUs());
    call.setRequest(withoutState(request))
        .setFirstDelayMs(cue.firstDelayMs())
        .setSentUs(Clock.nowUs());
    return send.apply(request).handle((reply, error) -> end(call, reply, error));
  }

  private Call end(Call.Builder call, @Nullable Reply reply, @Nullable Throwable error) {
    call.setHeardUs(Clock.nowUs());
    if (reply != null) {
      call.setReply(reply);
    } else if (error != null) {
      Throwable cause = Throwables.getRootCause(error);
      call.setError(String.valueOf(cause.getMessage()));
      if (cause instanceof CustodyException e && e.code() == Status.Code.CANCELLED) {
        call.clearHeardUs();
      }
    }
    Call ended = call.build();
    add(Event.newBuilder().setCall(ended));
    return ended;
  }

  private static Request withoutState(Request request) {
    return request.hasCreateJob()
        ? request.toBuilder().setCreateJob(request.getCreateJob().toBuilder().clearState()).build()
        : request;
  }

  @Override
  public void close() {
    writer.close();
    file.close();
    DrillException lostEvents = failure;
    if (lostEvents != null) {
      throw lostEvents;
    }
  }
}
