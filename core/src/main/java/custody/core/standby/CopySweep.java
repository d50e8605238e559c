package custody.core.standby;

import custody.api.CopyReport;
import custody.core.term.Term;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeMap;

/**
 * Goes through all the zone's copies, a page at a time, and has those reviewed that their holders
 * do not claim. It finds what faults leave behind: a lost reminder, a late copy, a lost leader's
 * work.
 */
final class CopySweep {
  private static final int EVERY_MS = 60_000;

  /** 5,000 copies a second, so a million take 200 s. */
  private static final int PAGE_COPIES = 500;

  private static final int PAGE_EVERY_MS = 100;

  private final Term term;
  private final Reports reports;
  private final Eraser eraser;
  private String after = "";
  private long beganMs;
  private long nextPageMs = Long.MIN_VALUE;

  CopySweep(Term term, Reports reports, Eraser eraser) {
    this.term = term;
    this.reports = reports;
    this.eraser = eraser;
  }

  void tick() {
    if (term.state().copies().isEmpty() || term.nowMs() < nextPageMs) {
      return;
    }
    long nowMs = term.nowMs();
    beganMs = after.isEmpty() ? nowMs : beganMs;
    var byHolder = new TreeMap<String, List<String>>();
    after =
        term.state()
            .copies()
            .page(
                after,
                PAGE_COPIES,
                copy ->
                    byHolder
                        .computeIfAbsent(copy.getHolder(), _ -> new ArrayList<>())
                        .add(copy.getJob()));
    nextPageMs = Math.max(nowMs + PAGE_EVERY_MS, after.isEmpty() ? beganMs + EVERY_MS : nowMs);
    byHolder.forEach(this::check);
  }

  private void check(String holder, List<String> jobs) {
    var unclaimed = new LinkedHashSet<>(jobs);
    reports.ask(
        holder,
        jobs,
        (job, report) -> {
          if (report == CopyReport.IN_USE) {
            unclaimed.remove(job);
          }
        },
        () -> unclaimed.forEach(eraser::add));
  }
}
