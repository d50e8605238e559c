package custody.core.standby;

import com.google.common.collect.Lists;
import custody.api.CopyAnswer;
import custody.api.Head;
import custody.api.JobCopies;
import custody.api.JobCopy;
import custody.api.SinkJob;
import custody.core.moves.Fences;
import custody.core.peers.Neighbours;
import custody.core.term.Term;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The standby's side: stores the copies that a holder sends, and acknowledges them. */
final class CopyReceiver {
  /** Room for several holders' windows. */
  private static final int WAITING_BYTES = 64 << 20;

  private static final int BYTES_BESIDE_CALL = 4 << 10;

  private final Term term;
  private final Neighbours neighbours;
  private final Questions questions;
  private final CopyLog log;
  private final Fences fences = new Fences();
  private long waitingBytes;

  CopyReceiver(Term term, Neighbours neighbours, Questions questions, CopyLog log) {
    this.term = term;
    this.neighbours = neighbours;
    this.questions = questions;
    this.log = log;
  }

  /** The holder sends again, a little later, whatever the answer does not list. */
  void receive(String holder, JobCopies call, Consumer<CopyAnswer.Builder> reply) {
    List<String> jobs = Lists.transform(call.getCopiesList(), JobCopy::getJob);
    if (!term.state().trust().isStandby(holder, term.state().name())) {
      neighbours.get(holder).askForNews();
      reply.accept(CopyAnswer.newBuilder().setProblem("has yet to hear of the standby note"));
    } else if (waitingBytes >= WAITING_BYTES || !Standbys.areIds(jobs)) {
      reply.accept(CopyAnswer.newBuilder().setProblem("has too many copies waiting"));
    } else {
      store(holder, call, reply);
    }
  }

  private void store(String holder, JobCopies call, Consumer<CopyAnswer.Builder> reply) {
    List<String> jobs = Lists.transform(call.getCopiesList(), JobCopy::getJob);
    long number = fences.onCall();
    int bytes = call.getSerializedSize() + BYTES_BESIDE_CALL;
    waitingBytes += bytes;
    questions.askSink(
        jobs,
        heads ->
            log.store(
                holder,
                heldBy(holder, call.getCopiesList(), heads),
                stored -> {
                  waitingBytes -= bytes;
                  reply.accept(
                      acknowledging(jobs, stored)
                          .setProblem(problem(heads, stored.size() < jobs.size())));
                  fences.onAnswered(number);
                }));
  }

  private String problem(Map<String, SinkJob> heads, boolean leftSomeOut) {
    if (heads.isEmpty()) {
      return "cannot reach the sink";
    }
    return leftSomeOut && term.state().room().isShortOfDisk() ? "is short of disk" : "";
  }

  private CopyAnswer.Builder acknowledging(List<String> jobs, Set<String> stored) {
    var answer = CopyAnswer.newBuilder();
    IntStream.range(0, jobs.size())
        .filter(i -> stored.contains(jobs.get(i)))
        .forEach(answer::addStored);
    return stored.isEmpty() ? answer : answer.setPosition(log.position());
  }

  Fences fences() {
    return fences;
  }

  /** Any zone may name this one as its standby, and must not replace another zone's copies. */
  private static List<CopyLog.Checked> heldBy(
      String holder, List<JobCopy> copies, Map<String, SinkJob> heads) {
    var held = new ArrayList<CopyLog.Checked>();
    for (JobCopy copy : copies) {
      Head head = heads.getOrDefault(copy.getJob(), SinkJob.getDefaultInstance()).getHead();
      if (head.getZone().equals(holder)
          && head.getEpoch() == copy.getEpoch()
          && Succession.opensEpoch(head.getType())) {
        held.add(new CopyLog.Checked(copy, head));
      }
    }
    return held;
  }
}
