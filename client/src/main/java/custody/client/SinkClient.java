package custody.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor.JavaType;
import com.google.protobuf.Message;
import custody.api.JobCount;
import custody.api.OffsiteInfo;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The sink as a whole, however many shards it has. A call about some jobs needs only their shards,
 * and any other fails unless every shard answers. A stream blocks for each page, so never read one
 * on a network thread.
 *
 * <p>A shard that may have lost payments refuses to be read. If it is waiting after a cold start, a
 * read waits too, and then fails with {@code RESOURCE_EXHAUSTED}. If it has halted, a read fails
 * with {@code DATA_LOSS}. {@link #info} always answers, and tells of both.
 */
public final class SinkClient {
  /** The order of a list of heads. It is not that of {@link String#compareTo}. */
  public static final Comparator<SinkJob> BY_ID =
      Comparator.comparing(SinkJob::getJobBytes, ByteString.unsignedLexicographicalComparator());

  /** The order in which shards' ledgers are merged, each by its own clock. */
  public static final Comparator<Payment> BY_TIME = Comparator.comparingLong(Payment::getTimeMs);

  private final CustodyClient client;
  private final boolean allowIncomplete;

  SinkClient(CustodyClient client) {
    this(client, false);
  }

  private SinkClient(CustodyClient client, boolean allowIncomplete) {
    this.client = client;
    this.allowIncomplete = allowIncomplete;
  }

  /** A view that also reads a shard that is waiting or has halted. Its lists may lack anything. */
  public SinkClient allowingIncomplete() {
    return new SinkClient(client, true);
  }

  public List<ShardClient> shards() {
    return client.directory().shards().sites().stream().map(this::shard).toList();
  }

  /** Takes a site's name: {@code sink}, or one like {@code sink-1-of-4}. */
  public ShardClient shard(String name) {
    return new ShardClient(client, name, allowIncomplete);
  }

  /**
   * The shards' totals added up. It has every kind of problem that any shard has, in the words of
   * the first that has it, the lowest format, the longest lag, and the federation as the first
   * shard knows it.
   */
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

  /** The job as no recovery of its shard can undo it. It waits for the off-site log. */
  public CompletableFuture<SinkJob> shippedHead(String job) {
    return shard(client.directory().shards().siteOf(job)).shippedHead(job);
  }

  /** Why a job of which the sink has no record may exist all the same, or "". */
  public static String doubtAbout(SinkJob job) {
    return job.getMayBeInCount() == 0
        ? ""
        : "the sink was recovered and has yet to hear from %s, where the job \"%s\" may be: do not create it again, and see `custody status`"
            .formatted(String.join(", ", job.getMayBeInList()), job.getJob());
  }

  /** Every job in the federation, in order of id. */
  public Stream<SinkJob> heads() {
    return merge(ShardClient::heads, BY_ID);
  }

  /** The jobs whose ids begin with this text and go on past it, in order of id. */
  public Stream<SinkJob> headsPast(String prefix) {
    return merge(shard -> shard.headsPast(prefix), BY_ID);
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

  /**
   * The jobs that a zone's write-off has stranded and that still owe a step, in order of id. It
   * fails unless that write-off is final at every shard.
   */
  public Stream<SinkJob> stranded(String zone) {
    return merge(shard -> shard.stranded(zone), BY_ID);
  }

  /** Counts the jobs that a zone holds, or that are on their way to or from it. It blocks. */
  public JobCount countWaitingFor(String zone) {
    return shards().stream()
        .gather(Gatherers.mapConcurrent(shards().size(), shard -> shard.countWaitingFor(zone)))
        .reduce(JobCount.NONE, JobCount::plus);
  }

  /** Prepares the write-off of a lost zone. {@code progress} is told what it waits for. */
  public WriteOff writeOff(String zone, Consumer<String> progress) {
    return new WriteOff(client, zone, progress);
  }

  /**
   * Prepares the takeover of a silent zone's jobs. {@code progress} is told of each shard's answer.
   */
  public Takeover takeover(String zone, Consumer<String> progress) {
    return new Takeover(client, zone, progress);
  }

  /** Tells every shard. After a failure that is no refusal, some may have taken it: repeat it. */
  public CompletableFuture<SetSiteReply> setSite(Site site) {
    return CustodyClient.inBackground(
        () -> CustodyClient.await(all(shards(), shard -> shard.setSite(site))).getFirst());
  }

  static SinkInfo total(List<SinkInfo> shards) {
    var total = shards.getFirst().toBuilder();
    for (SinkInfo shard : shards.subList(1, shards.size())) {
      total
          .setJobs(total.getJobs() + shard.getJobs())
          .setPayments(total.getPayments() + shard.getPayments())
          .setArchived(total.getArchived() + shard.getArchived())
          .setStaleRejected(total.getStaleRejected() + shard.getStaleRejected())
          .setForksRefused(total.getForksRefused() + shard.getForksRefused())
          .addAllDeclaredLost(shard.getDeclaredLostList())
          .addAllGrownLists(shard.getGrownListsList())
          .addAllAbsences(shard.getAbsencesList())
          .addAllEndedAbsences(shard.getEndedAbsencesList())
          .clearZoneSilenceMs()
          .putAllWriteOffReasons(shard.getWriteOffReasonsMap())
          .clearLateness();
      total.setFormat(Math.min(total.getFormat(), shard.getFormat()));
      addProblems(total, shard);
      if (total.hasOffsite() || shard.hasOffsite()) {
        addOffsite(total.getOffsiteBuilder(), shard.getOffsite());
      }
      if (total.getDatabase().getProblem().isEmpty()) {
        total.clearDatabase();
        if (!shard.getDatabase().getProblem().isEmpty()) {
          total.setDatabase(shard.getDatabase());
        }
      }
    }
    return total.build();
  }

  private static void addOffsite(OffsiteInfo.Builder total, OffsiteInfo shard) {
    boolean allHaveBegun = total.getBegun() && shard.getBegun();
    addProblems(total, shard);
    total
        .setBegun(allHaveBegun)
        .setFiles(total.getFiles() + shard.getFiles())
        .setSequence(total.getSequence() + shard.getSequence())
        .setLagMs(Math.max(total.getLagMs(), shard.getLagMs()))
        .setBackupAgeMs(Math.max(total.getBackupAgeMs(), shard.getBackupAgeMs()))
        .setBackupTimeMs(Math.min(total.getBackupTimeMs(), shard.getBackupTimeMs()));
  }

  /** Every text and flag of a shard tells of a problem, so no new one can be forgotten here. */
  private static void addProblems(Message.Builder total, Message shard) {
    shard
        .getAllFields()
        .forEach((field, value) -> {
          if (field.getJavaType() != JavaType.STRING && field.getJavaType() != JavaType.BOOLEAN) {
            return;
          }
          if (value instanceof List<?> names) {
            var both = Stream.concat(((List<?>) total.getField(field)).stream(), names.stream());
            total.setField(field, both.distinct().toList());
          } else if (!total.hasField(field)) {
            total.setField(field, value);
          }
        });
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
