package custody.client.audit;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import custody.api.Federation;
import custody.api.Limits;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.client.CustodyClient;
import custody.client.StoppedZones;
import custody.lineage.Labels;
import custody.lineage.Rosters;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Reads and checks a live federation's history, changing nothing. It believes a record only if it
 * leads to a root key in the federation file. Its methods block, and are thread-safe.
 */
public final class Auditor {
  /** Calls a site's leader, as {@link CustodyClient#exchange} does: a refusal is a reply. */
  @FunctionalInterface
  public interface Calls {
    CompletableFuture<Reply> call(String site, Request request);
  }

  /** Told, on the calling thread, how many of the sink's jobs an audit has passed. */
  @FunctionalInterface
  public interface Progress {
    void passed(long jobs, long total);
  }

  /** A silent zone has already been waited for, for its records. */
  private static final Duration NOTES_PATIENCE = Duration.ofSeconds(5);

  private final Calls calls;
  private final Supplier<Federation> federation;
  private final Duration patience;

  /** Goes by the client's federation as it is at each question, and by the client's timeout. */
  public Auditor(CustodyClient client) {
    this(
        (site, request) ->
            StoppedZones.failIfStopped(
                client, site, client.exchange(site, request, client.timeout())),
        client.directory()::federation,
        client.timeout());
  }

  /** A site that leaves a call unanswered for {@code patience} counts as unreachable. */
  public Auditor(Calls calls, Federation federation, Duration patience) {
    this(calls, () -> federation, patience);
  }

  private Auditor(Calls calls, Supplier<Federation> federation, Duration patience) {
    this.calls = calls;
    this.federation = federation;
    this.patience = patience;
  }

  /** The job's lineage up to the head that the sink has now. */
  public Lineage lineage(String job) {
    LineageFetcher fetcher = newFetcher();
    return fetcher.fetch(fetcher.heads(List.of(job))).getFirst();
  }

  /** Passes on each job's lineage, in order, on the calling thread. */
  public void lineages(List<String> jobs, Consumer<Lineage> each) {
    LineageFetcher fetcher = newFetcher();
    Iterator<SinkJob> heads =
        jobs.stream()
            .gather(Gatherers.windowFixed(Limits.PAGE_ITEMS))
            .gather(Gatherers.mapConcurrent(HeadPages.IN_FLIGHT, fetcher::heads))
            .flatMap(List::stream)
            .iterator();
    LineageFetcher.inPages(heads, fetcher::fetch).forEach(each);
  }

  /** The same, with the sink's confirmation of each lineage and the standby notes that it needs. */
  public void exports(List<String> jobs, Consumer<Export> each) {
    LineageFetcher fetcher = newFetcher();
    Lists.partition(jobs, Limits.PAGE_ITEMS).forEach(page -> fetcher.exports(page).forEach(each));
  }

  /**
   * Passes on the lineage of every job that has all these labels, ended jobs included, in order of
   * id, on the calling thread.
   *
   * @throws IncompleteException after the rest, if a shard of the sink did not list its jobs
   */
  public void lineagesWith(Map<String, String> labels, Consumer<Lineage> each) {
    Predicate<String> areWanted =
        encoded -> Labels.decode(encoded).entrySet().containsAll(labels.entrySet());
    LineageFetcher fetcher = newFetcher();
    fetcher.forEach(
        job -> job.hasHead() ? areWanted.test(job.getHead().getLabels()) : !job.getReleased(),
        page -> fetcher.existing(page, areWanted),
        each);
  }

  /**
   * Checks every chain, tree and holder in the federation or, given a zone, that zone's tree and
   * every job that has a record there.
   */
  public AuditReport audit(@Nullable String zone, Progress progress) {
    Inquiry inquiry = newInquiry();
    if (zone != null) {
      inquiry.requireZone(zone);
    }
    return new Audit(inquiry, zone).run(progress);
  }

  /**
   * Passes on each Seal that the zone wrote from {@code from} until just before {@code until}, by
   * its own clock, in the order of its tree. A verdict's date counts too, if it is over a minute
   * from its Seal's. Last come the Takeovers of its jobs, and the Seals that a restore made it
   * forget. Finding those Seals reads every lineage.
   *
   * @throws IncompleteException if the zone or the sink stops answering or, after the rest, if the
   *     zone may have forgotten a Seal of the period
   * @throws custody.lineage.LineageException if a zone sends false evidence
   */
  public void departures(String zone, Instant from, Instant until, Consumer<Departure> each) {
    Inquiry inquiry = newInquiry();
    inquiry.requireZone(zone);
    if (until.isBefore(from)) {
      throw new IllegalArgumentException("the period ends before it starts; swap its two times");
    }
    new Departures(inquiry, zone, from, until).scan(each);
  }

  /** For one question about where standby copies may have been. It is not thread-safe. */
  public StandbyHistory standbys() {
    return new StandbyHistory(newInquiry(Comparators.min(patience, NOTES_PATIENCE)));
  }

  private LineageFetcher newFetcher() {
    return new LineageFetcher(newInquiry());
  }

  private Inquiry newInquiry() {
    return newInquiry(patience);
  }

  private Inquiry newInquiry(Duration patience) {
    Federation now = federation.get();
    return new Inquiry(calls, now, new Rosters(now), patience);
  }
}
