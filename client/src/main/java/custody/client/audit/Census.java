package custody.client.audit;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.HeadsReply;
import custody.api.JobInfo;
import custody.api.Limits;
import custody.api.ListHeadsRequest;
import custody.api.ListJobsReply;
import custody.api.ListJobsRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Merges the sink's list of heads with every zone's list of held jobs, all in order of id. */
final class Census {
  /** A range of ids: the sink's heads in it, and the jobs in it that zones say they hold. */
  record Page(List<SinkJob> heads, List<JobInfo> claims) {
    Page only(Set<String> jobs) {
      return new Page(
          heads.stream().filter(head -> jobs.contains(head.getJob())).toList(),
          claims.stream().filter(claim -> jobs.contains(claim.getJob())).toList());
    }
  }

  private final Inquiry inquiry;
  private final List<Holdings> zones;

  /** Null once the sink's list has ended. */
  private @Nullable String after = "";

  Census(Inquiry inquiry) {
    this.inquiry = inquiry;
    this.zones = inquiry.zones().stream().map(zone -> new Holdings(inquiry, zone)).toList();
  }

  /** The next range, or null at the end or once the sink is unreachable. */
  @Nullable Page nextPage() {
    if (after == null) {
      // Jobs past the sink's last: created meanwhile, or never known to it.
      var claims = new ArrayList<JobInfo>();
      zones.forEach(zone -> zone.take(null, claims));
      return claims.isEmpty() ? null : new Page(List.of(), claims);
    }
    var request = ListHeadsRequest.newBuilder().setAfter(after).setLimit(Limits.PAGE_ITEMS);
    Reply reply = inquiry.ask(Caller.SINK, Request.newBuilder().setListHeads(request));
    if (reply == null) {
      return null;
    }
    HeadsReply page = reply.getListHeads();
    after = page.getNext().isEmpty() ? null : page.getNext();
    var claims = new ArrayList<JobInfo>();
    if (page.getJobsCount() > 0) {
      zones.forEach(zone -> zone.take(page.getJobsList().getLast().getJobBytes(), claims));
    }
    return new Page(page.getJobsList(), claims);
  }

  /** One zone's list, read a page ahead so that the zones' round trips overlap. */
  private static final class Holdings {
    private final Inquiry inquiry;
    private final String zone;
    private final Deque<JobInfo> unread = new ArrayDeque<>();
    private @Nullable CompletableFuture<ListJobsReply> coming;

    Holdings(Inquiry inquiry, String zone) {
      this.inquiry = inquiry;
      this.zone = zone;
      coming = request("");
    }

    /** Moves out the jobs up to this id, if any, but no more than bounded memory allows. */
    void take(@Nullable ByteString last, List<JobInfo> claims) {
      for (int taken = 0; taken < 2 * Limits.PAGE_ITEMS && refill(); taken++) {
        ByteString id = unread.getFirst().getJobBytes();
        if (last != null && ByteString.unsignedLexicographicalComparator().compare(id, last) > 0) {
          return;
        }
        claims.add(unread.removeFirst().toBuilder().setZone(zone).build());
      }
    }

    private boolean refill() {
      while (unread.isEmpty() && coming != null) {
        ListJobsReply page = coming.join();
        unread.addAll(page.getJobsList());
        coming = page.getNext().isEmpty() ? null : request(page.getNext());
      }
      return !unread.isEmpty();
    }

    private CompletableFuture<ListJobsReply> request(String after) {
      return CompletableFuture.supplyAsync(() -> read(after), Thread::startVirtualThread);
    }

    private ListJobsReply read(String after) {
      var request = ListJobsRequest.newBuilder().setAfter(after);
      Reply reply = inquiry.ask(zone, Request.newBuilder().setListJobs(request));
      return reply == null ? ListJobsReply.getDefaultInstance() : reply.getListJobs();
    }
  }
}
