package custody.core.sink.reads;

import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.Answer;
import custody.core.queries.Work;
import custody.core.sink.SinkState;
import custody.core.sink.archive.ArchiveReader;
import custody.core.sink.archive.InArchive;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Answers a {@code GetHeads} that asks for the ledger's hashes of some states, a job at a time. */
public final class StateHashRead implements Work {
  private final SinkState state;
  private final ArchiveReader archive;
  private final Request request;
  private final Answer answer;
  private final Map<String, ByteString> hashes = new TreeMap<>();
  private int next;

  public StateHashRead(SinkState state, ArchiveReader archive, Request request, Answer answer) {
    this.state = state;
    this.archive = archive;
    this.request = request;
    this.answer = answer;
  }

  @Override
  public boolean step() {
    if (next == request.getGetHeads().getJobsCount()) {
      Reply.Builder reply = state.read(request);
      reply.getGetHeadsBuilder().putAllStateHashes(hashes);
      answer.send(reply);
      return false;
    }
    String job = request.getGetHeads().getJobs(next);
    try {
      state
          .ledger()
          .payments()
          .inSlice(() -> paymentOf(job))
          .ifPresent(paid -> hashes.put(job, paid.getStateHash()));
    } catch (InArchive missing) {
      if (archive.isGivenUp(missing.wanted().sequence())) {
        // Nobody must wait for it.
        hashes.put(job, ByteString.EMPTY);
      }
      archive.fetchForLater(missing.wanted());
    } catch (SliceOver _) {
      return true;
    }
    next++;
    return true;
  }

  private Optional<Payment> paymentOf(String id) {
    SinkJob job = state.ledger().job(id);
    long step = request.getGetHeads().getStateStepsOrDefault(id, 0);
    var found = new ArrayList<Payment>(1);
    if (job != null && step > 0) {
      state
          .ledger()
          .payments()
          .visit(
              job,
              step - 1,
              payment -> {
                found.add(payment);
                return false;
              });
    }
    return found.stream().findFirst();
  }
}
