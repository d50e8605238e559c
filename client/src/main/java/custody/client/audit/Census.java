package custody.client.audit;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import custody.api.JobInfo;
import custody.api.Limits;
import custody.api.ListHeadsRequest;
import custody.api.ListJobsRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.client.SinkClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Merges every shard's list of heads with every zone's list of held jobs, all in order of id. */
final class Census {
  /** A range of ids: the sink's heads in it, and the jobs in it that zones say they hold. */
  record Page(List<SinkJob> heads, List<JobInfo> claims) {
    Page only(Set<String> jobs) {
      return new Page(
          heads.stream().filter(head -> jobs.contains(head.getJob())).toList(),
          claims.stream().filter(claim -> jobs.contains(claim.getJob())).toList());
    }
  }

  /** One reply's part of a site's list. The last has no next. */
  private record Part<T>(List<T> items, String next) {}

  private final Inquiry inquiry;
  private final List<PeekingIterator<JobInfo>> zones;
  private final Iterator<List<SinkJob>> heads;

  Census(Inquiry inquiry) {
    this.inquiry = inquiry;
    zones = inquiry.zones().stream().map(this::holdings).toList();
    heads = new HeadPages(everyHead(inquiry));
  }

  /** In order of id. A shard's part ends early if the inquiry gives that shard up. */
  static Iterator<SinkJob> everyHead(Inquiry inquiry) {
    var shards = inquiry.shards().sites().stream().map(shard -> heads(inquiry, shard)).toList();
    return Iterators.mergeSorted(shards, SinkClient.BY_ID);
  }

  /** The next range, or null at the end or once no shard is reachable. */
  @Nullable Page nextPage() {
    if (inquiry.shards().sites().stream().allMatch(it -> inquiry.whyUnreachable(it) != null)) {
      return null;
    }
    if (heads.hasNext()) {
      List<SinkJob> page = heads.next();
      return new Page(page, claimsUpTo(page.getLast().getJobBytes()));
    }
    // Jobs past the sink's last: created meanwhile, or never known to it.
    List<JobInfo> claims = claimsUpTo(null);
    return claims.isEmpty() ? null : new Page(List.of(), claims);
  }

  /** Takes the zones' jobs up to this id, if any, but no more than bounded memory allows. */
  private List<JobInfo> claimsUpTo(@Nullable ByteString last) {
    var order = ByteString.unsignedLexicographicalComparator();
    var claims = new ArrayList<JobInfo>();
    for (PeekingIterator<JobInfo> zone : zones) {
      for (int taken = 0; taken < 2 * Limits.PAGE_ITEMS && zone.hasNext(); taken++) {
        if (last != null && order.compare(zone.peek().getJobBytes(), last) > 0) {
          break;
        }
        claims.add(zone.next());
      }
    }
    return claims;
  }

  private static Iterator<SinkJob> heads(Inquiry inquiry, String shard) {
    return new Listing<>(
        inquiry,
        shard,
        after ->
            Request.newBuilder()
                .setListHeads(
                    ListHeadsRequest.newBuilder().setAfter(after).setLimit(Limits.PAGE_HEADS)),
        reply -> new Part<>(reply.getListHeads().getJobsList(), reply.getListHeads().getNext()));
  }

  private PeekingIterator<JobInfo> holdings(String zone) {
    var jobs =
        new Listing<>(
            inquiry,
            zone,
            after ->
                Request.newBuilder()
                    .setListJobs(ListJobsRequest.newBuilder().setAfter(after).setWithoutSink(true)),
            reply -> new Part<>(reply.getListJobs().getJobsList(), reply.getListJobs().getNext()));
    return Iterators.peekingIterator(
        Iterators.transform(jobs, job -> job.toBuilder().setZone(zone).build()));
  }

  /**
   * One site's list, read a page ahead so that the sites' round trips overlap. It ends early if the
   * inquiry gives the site up.
   */
  private static final class Listing<T> extends AbstractIterator<T> {
    private final Inquiry inquiry;
    private final String site;
    private final Function<String, Request.Builder> requestAfter;
    private final Function<Reply, Part<T>> partOf;
    private Iterator<T> unread = Collections.emptyIterator();
    private @Nullable CompletableFuture<@Nullable Reply> coming;

    Listing(
        Inquiry inquiry,
        String site,
        Function<String, Request.Builder> requestAfter,
        Function<Reply, Part<T>> partOf) {
      this.inquiry = inquiry;
      this.site = site;
      this.requestAfter = requestAfter;
      this.partOf = partOf;
      coming = request("");
    }

    @Override
    protected @Nullable T computeNext() {
      while (!unread.hasNext()) {
        Reply reply = coming == null ? null : coming.join();
        if (reply == null) {
          return endOfData();
        }
        Part<T> part = partOf.apply(reply);
        unread = part.items().iterator();
        coming = part.next().isEmpty() ? null : request(part.next());
      }
      return unread.next();
    }

    private CompletableFuture<@Nullable Reply> request(String after) {
      return CompletableFuture.supplyAsync(
          () -> inquiry.ask(site, requestAfter.apply(after)), Thread::startVirtualThread);
    }
  }
}
