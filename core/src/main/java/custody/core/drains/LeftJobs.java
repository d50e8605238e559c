package custody.core.drains;

import custody.api.LeftJob;
import custody.api.Limits;
import custody.core.log.Command;
import custody.core.log.LeaveBehind;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The jobs that a drain leaves behind, each with its reason, until their names are in the log. */
final class LeftJobs {
  /** The zone's other commands wait behind no more pages than these. */
  private static final int PAGES_IN_FLIGHT = 2;

  private final Term term;
  private final String drain;
  private final Predicate<ZoneJob> hasGone;

  /** The jobs that the drain takes, and could not move. */
  private final Map<String, LeftJob> blocked = new LinkedHashMap<>();

  private final Map<String, LeftJob> ruleFailed = new LinkedHashMap<>();
  private int pagesInFlight;

  /** A job that {@code hasGone} by the time of its page is not logged. */
  LeftJobs(Term term, String drain, Predicate<ZoneJob> hasGone) {
    this.term = term;
    this.drain = drain;
    this.hasGone = hasGone;
  }

  void add(String job, String reason) {
    blocked.put(job, LeftJob.newBuilder().setJob(job).setReason(reason).build());
  }

  /** The drain's rule failed on this job, so it could not tell whether to take it. */
  void addForFailedRule(LeftJob job) {
    ruleFailed.put(job.getJob(), job);
  }

  boolean isBlocked(String job) {
    return blocked.containsKey(job);
  }

  int countBlocked() {
    return blocked.size();
  }

  /** Forgets the blocked jobs, so that they can be tried again. */
  List<String> takeBlocked() {
    List<String> jobs = List.copyOf(blocked.keySet());
    blocked.clear();
    return jobs;
  }

  boolean fillMoreThanAPage() {
    return ruleFailed.size() + blocked.size() > Limits.PAGE_ITEMS;
  }

  /** Logs as many full pages as may be in flight. */
  void logSomePages() {
    while (fillMoreThanAPage() && pagesInFlight < PAGES_IN_FLIGHT) {
      pagesInFlight++;
      log(takePage(), () -> pagesInFlight--);
    }
  }

  void logAll(boolean endsDrain, Runnable then) {
    while (fillMoreThanAPage()) {
      log(takePage(), () -> {});
    }
    log(takePage().setLast(endsDrain), then);
  }

  private void log(LeaveBehind.Builder page, Runnable then) {
    term.proposals().submit(Command.newBuilder().setLeaveBehind(page), _ -> then.run());
  }

  /** Forgets the names that it returns. */
  private LeaveBehind.Builder takePage() {
    var page = new ArrayList<LeftJob>();
    fill(page, ruleFailed.values().iterator());
    fill(page, blocked.values().iterator());
    page.removeIf(job ->
        !term.state().takeovers().isPending(job.getJob())
            && hasGone.test(term.state().jobs().find(job.getJob())));
    return LeaveBehind.newBuilder().setDrain(drain).addAllJobs(page);
  }

  private static void fill(List<LeftJob> page, Iterator<LeftJob> from) {
    while (page.size() < Limits.PAGE_ITEMS && from.hasNext()) {
      page.add(from.next());
      from.remove();
    }
  }
}
