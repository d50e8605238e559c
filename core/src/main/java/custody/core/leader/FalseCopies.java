package custody.core.leader;

import com.google.common.collect.Lists;
import custody.api.Head;
import custody.api.Limits;
import custody.api.SinkJob;
import custody.core.Feature;
import custody.core.log.Command;
import custody.core.log.TakenOverJobs;
import custody.core.log.TakeoverStep;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.rows.JobRow.Standing;
import custody.core.term.Term;
import custody.core.zone.Restoration;
import custody.core.zone.ZoneJob;
import custody.lineage.Succession;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Z2: a restored zone signs nothing that the sink could refuse. So it reads the heads of its jobs,
 * and disputes each one that has gone on without it.
 */
final class FalseCopies {
  /** A record that the zone has lost may reach the sink late, with a peer. */
  private static final int PAUSE_MS = 10_000;

  private final Term term;
  private final SinkLinks sink;
  private final List<Search> searches;
  private boolean hasNews;

  FalseCopies(Term term, SinkLinks sink) {
    this.term = term;
    this.sink = sink;
    this.searches = sink.all().stream().map(Search::new).toList();
  }

  /** Whether the zone was restored, and has been through all its jobs of this one's shard. */
  boolean hasChecked(ZoneJob job) {
    return term.state().restoration().isRestored()
        && searches.get(sink.shards().indexOf(job.id())).hasEndedOnce;
  }

  /** Returns whether it has just been through a shard's jobs for the first time. */
  boolean tick() {
    hasNews = false;
    if (term.state().restoration().isRestored() && term.state().format().has(Feature.KEPT_EPOCHS)) {
      searches.forEach(Search::tick);
    }
    return hasNews;
  }

  /** Goes through one shard's jobs, a page at a time. */
  private final class Search {
    private final SinkLink shard;
    private final Queue<List<String>> pages = new ArrayDeque<>();
    private long beginsAtMs = Long.MIN_VALUE;

    /** The question and the commands that are under way. */
    private int pending;

    private boolean hasEndedOnce;

    Search(SinkLink shard) {
      this.shard = shard;
    }

    void tick() {
      if (pending > 0) {
        return;
      }
      if (!pages.isEmpty()) {
        pending++;
        shard.askHeads(pages.element(), this::onHeads, () -> pending--);
      } else if (term.nowMs() >= beginsAtMs) {
        beginsAtMs = term.nowMs() + PAUSE_MS;
        pages.addAll(Lists.partition(heldJobs(), Limits.PAGE_ITEMS));
      } else if (!hasEndedOnce) {
        hasEndedOnce = true;
        hasNews = true;
      }
    }

    private List<String> heldJobs() {
      return term.state().jobs().activeJobs().stream()
          .filter(job -> job.standing() == Standing.HELD && sink.of(job.id()).equals(shard))
          .map(ZoneJob::id)
          .toList();
    }

    private void onHeads(List<SinkJob> heads) {
      pending--;
      pages.remove();
      beginsAtMs = term.nowMs() + PAUSE_MS;
      for (SinkJob atSink : heads) {
        ZoneJob job = term.state().jobs().find(atSink.getJob());
        if (Restoration.isFalseCopy(job, atSink.getHead())) {
          pending++;
          term.proposals().submit(commandFor(job, atSink.getHead()), _ -> pending--);
        }
      }
    }

    /** T9: a job that was taken over is in no dispute. */
    private Command.Builder commandFor(ZoneJob job, Head atSink) {
      long takeover = Succession.lastTakeoverEpoch(atSink.getEpoch());
      if (takeover <= job.epoch() || !term.state().format().has(Feature.TAKEOVERS)) {
        return Command.newBuilder().setDispute(atSink);
      }
      var jobs = TakenOverJobs.newBuilder().addJobs(job.id()).addEpochs(takeover);
      return Command.newBuilder().setTakeover(TakeoverStep.newBuilder().setTakenOver(jobs));
    }
  }
}
