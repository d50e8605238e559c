package custody.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.api.SetSiteReply;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The sink as a whole, however many shards it has. A call about some jobs needs only their shards,
 * and any other fails unless every shard answers. A stream blocks for each page, so never read one
 * on a network thread.
 */
public final class SinkClient {
  /** The order of a list of heads. It is not that of {@link String#compareTo}. */
  public static final Comparator<SinkJob> BY_ID =
      Comparator.comparing(SinkJob::getJobBytes, ByteString.unsignedLexicographicalComparator());

  /** The order in which shards' ledgers are merged, each by its own clock. */
  public static final Comparator<Payment> BY_TIME = Comparator.comparingLong(Payment::getTimeMs);

  private final CustodyClient client;

  SinkClient(CustodyClient client) {
    this.client = client;
  }

  public List<ShardClient> shards() {
    return client.directory().shards().sites().stream().map(this::shard).toList();
  }

  /** Takes a site's name: {@code sink}, or one like {@code sink-1-of-4}. */
  public ShardClient shard(String name) {
    return new ShardClient(client, name);
  }

  /** The shards' totals added up, with the federation as the first of them knows it. */
  public CompletableFuture<SinkInfo> info() {
    return all(shards(), ShardClient::info).thenApply(SinkClient::total);
  }

  /** At most 1,000 jobs. The answers are in their order. */
  public CompletableFuture<List<SinkJob>> heads(List<String> jobs) {
    List<String> asked = List.copyOf(jobs);
    var byShard = asked.stream().collect(groupingBy(client.directory().shards()::siteOf));
    return all(byShard.entrySet(), part -> shard(part.getKey()).heads(part.getValue()))
        .thenApply(parts -> {
          Map<String, SinkJob> found =
              parts.stream()
                  .flatMap(List::stream)
                  .collect(toMap(SinkJob::getJob, job -> job, (first, _) -> first));
          return asked.stream().map(found::get).toList();
        });
  }

  /** Every job in the federation, in order of id. */
  public Stream<SinkJob> heads() {
    return merge(ShardClient::heads, BY_ID);
  }

  /**
   * One job's payments, or the whole ledger if the id is empty, oldest first. It has all that were
   * made before this call, and ends however fast more arrive. Sequences count within a shard, so
   * follow the ledger with {@link ShardClient#paymentsAfter}.
   */
  public Stream<Payment> payments(String job) {
    return job.isEmpty()
        ? merge(shard -> shard.paymentsAfter(0), BY_TIME)
        : shard(client.directory().shards().siteOf(job)).payments(job, 0);
  }

  /** Tells every shard. After a failure, even a refusal, some may have taken it: repeat it. */
  public CompletableFuture<SetSiteReply> setSite(Site site) {
    return all(shards(), shard -> shard.setSite(site)).thenApply(List::getFirst);
  }

  private static SinkInfo total(List<SinkInfo> shards) {
    var total = shards.getFirst().toBuilder();
    for (SinkInfo shard : shards.subList(1, shards.size())) {
      total
          .setJobs(total.getJobs() + shard.getJobs())
          .setPayments(total.getPayments() + shard.getPayments())
          .setArchived(total.getArchived() + shard.getArchived())
          .setStaleRejected(total.getStaleRejected() + shard.getStaleRejected())
          .setForksRefused(total.getForksRefused() + shard.getForksRefused())
          .setHalted(total.getHalted().isEmpty() ? shard.getHalted() : total.getHalted())
          .setClocksDisagree(total.getClocksDisagree() || shard.getClocksDisagree())
          .setArchiveProblem(
              total.getArchiveProblem().isEmpty()
                  ? shard.getArchiveProblem()
                  : total.getArchiveProblem())
          .addAllStrangers(shard.getStrangersList())
          .clearDatabase();
    }
    return total.build();
  }

  private <T> Stream<T> merge(Function<ShardClient, Stream<T>> listing, Comparator<T> order) {
    var listings = shards().stream().map(listing).map(Stream::iterator).toList();
    return Streams.stream(Iterators.mergeSorted(listings, order));
  }

  private static <P, T> CompletableFuture<List<T>> all(
      Collection<P> parts, Function<P, CompletableFuture<T>> call) {
    List<CompletableFuture<T>> answers = parts.stream().map(call).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList());
  }
}
