package custody.core.standby;

import custody.api.CopyAnswer;
import custody.api.CopyCall;
import custody.api.CopyReport;
import custody.api.JobIds;
import custody.core.Feature;
import custody.core.peers.Neighbour;
import custody.core.peers.Neighbours;
import custody.core.peers.Outbox;
import custody.core.term.Term;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Asks holders whether this zone's copies are needed, and answers other zones that ask this one.
 */
final class Reports {
  private static final int MAX_WAITING = 256;

  private final Term term;
  private final Neighbours neighbours;
  private final Questions questions;
  private final Copier copier;
  private int waiting;

  Reports(Term term, Neighbours neighbours, Questions questions, Copier copier) {
    this.term = term;
    this.neighbours = neighbours;
    this.questions = questions;
    this.copier = copier;
  }

  /** Tells the listener each report that comes, if any do, and then runs the action. */
  void ask(
      String holder, List<String> jobs, BiConsumer<String, CopyReport> listener, Runnable then) {
    Consumer<List<CopyReport>> hear =
        reports -> {
          for (int i = 0; i < Math.min(jobs.size(), reports.size()); i++) {
            listener.accept(jobs.get(i), reports.get(i));
          }
          then.run();
        };
    if (holder.equals(term.state().name())) {
      answer(holder, jobs, answer -> hear.accept(answer.getReportsList()));
    } else if (!term.state().trust().isZone(holder)
        || term.state().trust().isWrittenOff(holder)
        || neighbours.get(holder).isSilent()) {
      hear.accept(List.of());
    } else if (term.state().peers().format(holder).has(Feature.STANDBYS)) {
      var question = CopyCall.newBuilder().setReport(JobIds.newBuilder().addAllJobs(jobs));
      questions.askPeer(holder, question, answer -> hear.accept(answer.getReportsList()));
    } else {
      askUnfinalized(neighbours.get(holder), jobs.size(), hear);
    }
  }

  /** Such a zone may not know the question. It makes no copies, so its advert is its report. */
  private void askUnfinalized(Neighbour holder, int jobs, Consumer<List<CopyReport>> hear) {
    long askedMs = term.nowMs();
    holder.afterRefresh(() -> {
      boolean stillIs =
          holder.isFreshSince(askedMs)
              && !term.state().peers().format(holder.zone()).has(Feature.STANDBYS);
      hear.accept(Collections.nCopies(stillIs ? jobs : 0, CopyReport.NOT_NEEDED));
    });
  }

  void answer(String asker, List<String> jobs, Consumer<CopyAnswer.Builder> reply) {
    answerOnceCurrent(() -> reportsOn(Standbys.areIds(jobs) ? jobs : List.of(), asker), reply);
  }

  /** A deposed leader would not know of the copies that its successor has placed or stored. */
  void answerOnceCurrent(Supplier<CopyAnswer.Builder> answer, Consumer<CopyAnswer.Builder> reply) {
    if (waiting >= MAX_WAITING) {
      reply.accept(CopyAnswer.newBuilder());
      return;
    }
    waiting++;
    term.barriers()
        .after(() -> {
          waiting--;
          reply.accept(answer.get());
        });
  }

  private CopyAnswer.Builder reportsOn(List<String> jobs, String asker) {
    copier.followChoices();
    var answer = CopyAnswer.newBuilder();
    long turnEndsMs = term.nowMs() + Outbox.TURN_MS;
    for (String job : jobs) {
      // Rules can be slow, and the asker comes back for the rest.
      answer.addReports(
          term.nowMs() < turnEndsMs ? copier.report(job, asker) : CopyReport.NOT_REPLACED_YET);
    }
    return answer;
  }
}
