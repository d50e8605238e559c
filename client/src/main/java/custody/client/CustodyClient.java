package custody.client;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import custody.api.CreateJobReply;
import custody.api.CreateJobRequest;
import custody.api.FinalizeReply;
import custody.api.FinalizeRequest;
import custody.api.GetReplicaRequest;
import custody.api.JobInfo;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.api.RetireJobReply;
import custody.api.RetryJobReply;
import custody.api.RetryJobRequest;
import custody.api.Shards;
import custody.api.Site;
import custody.api.VouchRequest;
import custody.transport.Changes;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.FederationWatch;
import custody.transport.Route;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client of a whole federation. It finds each site's leader, batches the calls that are waiting,
 * and repeats those that go unanswered. Thread-safe, and meant to be shared.
 *
 * <p>Futures fail with {@link CustodyException}. They may complete on a network thread, so a stage
 * that blocks belongs in an {@code ...Async} method.
 */
public final class CustodyClient implements AutoCloseable {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  private record Way(Credentials credentials, Route route) {}

  private final Directory directory;
  private final List<Credentials> credentials;
  private final Function<String, Route> routes;
  private final Duration timeout;
  private final Map<Way, Dialer> dialers = new ConcurrentHashMap<>();
  private final Map<String, Session> sessions = new ConcurrentHashMap<>();
  private final Set<String> lostBySinksWord = ConcurrentHashMap.newKeySet();
  private final ReplicaCalls replicas = new ReplicaCalls();
  private final Locator locator = new Locator(this);
  private final Mover mover = new Mover(this, locator);
  private final Holders holders = new Holders(this);
  private final SiteNews news = new SiteNews(this, sessions);
  private final ReaderMarks readerMarks;
  private final Changes ownersChanges = Changes.current();
  private volatile @Nullable Thread watch;
  private @Nullable Thread newsWatch;
  private boolean closed;

  /**
   * With each site it uses the first of that site's own credentials, or else the first that has not
   * expired and whose zone is not written off. With a shard of the sink, another shard's come
   * before a zone's.
   */
  public CustodyClient(Directory directory, List<Credentials> credentials, Route route) {
    this(directory, credentials, _ -> route, DEFAULT_TIMEOUT);
  }

  /** Takes the route to each site, and how long a call may wait for its answer. */
  public CustodyClient(
      Directory directory,
      List<Credentials> credentials,
      Function<String, Route> routes,
      Duration timeout) {
    if (credentials.isEmpty()) {
      throw new IllegalArgumentException("a client needs credentials: give it at least one");
    }
    this.directory = directory;
    this.credentials = List.copyOf(credentials);
    this.routes = routes;
    this.timeout = timeout;
    this.readerMarks = new ReaderMarks(directory);
  }

  /**
   * Reads a federation file, and directories that each hold a TLS key and certificate. It follows
   * changes to all of them.
   */
  public static CustodyClient open(Path federationFile, Path... credentials) {
    var client =
        new CustodyClient(
            new Directory(FederationFile.read(federationFile)),
            List.of(credentials).stream().map(Credentials::load).toList(),
            Route.DIRECT);
    client.watch = new FederationWatch(federationFile, client.directory, _ -> true).follow();
    return client;
  }

  /** Waits for a result, and throws its failure unwrapped. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      if (e.getCause() != null) {
        Throwables.throwIfUnchecked(e.getCause());
      }
      throw e;
    }
  }

  public Directory directory() {
    return directory;
  }

  public Duration timeout() {
    return timeout;
  }

  /**
   * A client shows each shard a mark of the payments that it has got, so that a restored shard
   * gives it no step twice. Call this before it reads any, to keep those marks across restarts too.
   */
  public void keepMarksIn(Path existingFolder) {
    readerMarks.keepIn(existingFolder);
  }

  /** Connects ahead of the first call. Completes, with no deadline, when a leader has accepted. */
  public CompletableFuture<?> connect(String site) {
    return attempt(() -> session(site).connected());
  }

  /**
   * Asks that site for newer descriptions of the sites that this client knows, and takes those that
   * their root keys signed. The client also does that by itself, in the background.
   */
  public CompletableFuture<?> learnSitesFrom(String site) {
    return news.ask(site, timeout);
  }

  /** Asks a few other sites whether that one has moved or has new keys, and says whether it has. */
  public CompletableFuture<Boolean> learnAbout(String site) {
    // Opening a session takes this client's lock, which no network thread may wait for.
    return CompletableFuture.completedFuture(site)
        .thenComposeAsync(news::askAbout, Thread::startVirtualThread);
  }

  /** Makes any call of one site. Waits out overload; any other refusal is a failure. */
  public CompletableFuture<Reply> call(String site, Request request) {
    return call(site, request, timeout);
  }

  public CompletableFuture<Reply> call(String site, Request request, Duration timeout) {
    return submit(site, request, timeout, true)
        .thenApply(reply -> {
          if (reply.hasRefusal()) {
            throw CustodyException.refused(reply.getRefusal());
          }
          return reply;
        });
  }

  /** Like {@link #call}, but a refusal, even for overload, is returned as the reply. */
  public CompletableFuture<Reply> exchange(String site, Request request, Duration timeout) {
    return submit(site, request, timeout, false);
  }

  private CompletableFuture<Reply> submit(
      String site, Request request, Duration timeout, boolean waitOutOverload) {
    return Operation.send(
        request,
        ownersChanges,
        () ->
            attempt(() ->
                readerMarks.send(
                    site, request, it -> session(site).submit(it, timeout, waitOutOverload))));
  }

  /** Ends the upgrade of a zone or of one shard. It needs that site's own operator. */
  public CompletableFuture<FinalizeReply> finalizeSite(String site, FinalizeRequest request) {
    return call(site, Request.newBuilder().setFinalize(request).build())
        .thenApply(Reply::getFinalize);
  }

  public ZoneClient zone(String name) {
    return new ZoneClient(this, name);
  }

  public JobClient job(String id) {
    return new JobClient(this, holders, id);
  }

  public SinkClient sink() {
    return new SinkClient(this);
  }

  public CompletableFuture<CreateJobReply> create(
      String zone, String job, String kind, Map<String, String> labels, ByteString state) {
    var request = CreateJobRequest.newBuilder().setJob(job).setKind(kind);
    return create(zone, request.putAllLabels(labels).setState(state).build());
  }

  /** Draws a request id if the request has none. */
  public CompletableFuture<CreateJobReply> create(String zone, CreateJobRequest request) {
    var create = request.toBuilder().setRequestId(orNew(request.getRequestId()));
    return call(zone, Request.newBuilder().setCreateJob(create).build())
        .thenApply(Reply::getCreateJob);
  }

  /**
   * The job as the zone that holds it, sealed it or retired it sees it. Only the sink knows its
   * steps, instructions and pause. If that cannot tell, {@code sink_problem} says why.
   */
  public CompletableFuture<JobInfo> locate(String job) {
    return inBackground(() -> locator.describe(job));
  }

  /** Moves a job from wherever it is, at most once. */
  public CompletableFuture<MoveReply> move(String job, String to, String reason) {
    return move(MoveRequest.newBuilder().setJob(job).setTo(to).setReason(reason).build());
  }

  /**
   * Fills in the epoch, request id and patience that the request leaves out. A request that has an
   * id can be repeated, by any client: it hears its first outcome, wherever the job has gone since.
   * If it has no epoch, every zone that has had the job must answer, to show that the id is new, so
   * a job that has been in a written-off zone needs its epoch. If the first outcome cannot be
   * learnt, the future fails, and that is no refusal.
   */
  public CompletableFuture<MoveReply> move(MoveRequest request) {
    return inBackground(() -> mover.move(request));
  }

  /**
   * Ends a job wherever it is. If it is in a move, waits for that to settle. A stranded job is not
   * retired: only its state is erased. If another zone has a false copy of the job, or may have one
   * and is silent, the call is refused, and {@link #retireIn} must name the holder.
   */
  public CompletableFuture<RetireJobReply> retire(String job, String reason) {
    return inBackground(() -> mover.retire(job, null, reason));
  }

  /** Like {@link #retire}, but it is refused unless this zone holds the real job. */
  public CompletableFuture<RetireJobReply> retireIn(String zone, String job, String reason) {
    return inBackground(() -> mover.retire(job, zone, reason));
  }

  /** Starts a failed job again, wherever it is. */
  public CompletableFuture<RetryJobReply> retry(String job) {
    return locate(job)
        .thenCompose(at -> {
          var retry = RetryJobRequest.newBuilder().setJob(job).setEpoch(at.getEpoch());
          return isWrittenOff(at.getZone())
              ? CompletableFuture.completedFuture(RetryJobReply.getDefaultInstance())
              : call(at.getZone(), Request.newBuilder().setRetryJob(retry).build())
                  .thenApply(Reply::getRetryJob);
        });
  }

  /** Asks one replica about itself, whether or not it leads. */
  public CompletableFuture<ReplicaInfo> replica(String site, String address, Duration timeout) {
    var request = GetReplicaRequest.getDefaultInstance();
    return attempt(() ->
        replicas.call(
            dialer(site),
            site,
            address,
            timeout,
            (stub, reply) -> stub.getReplica(request, reply)));
  }

  /** Lets a waiting replica trust its disk. If that is old or empty, done moves can be lost. */
  public CompletableFuture<ReplicaInfo> vouch(String site, String address) {
    var request = VouchRequest.getDefaultInstance();
    return attempt(() ->
        replicas.call(
            dialer(site), site, address, timeout, (stub, reply) -> stub.vouch(request, reply)));
  }

  /** Fails the calls that are still unanswered. */
  @Override
  public synchronized void close() {
    closed = true;
    Optional.ofNullable(watch).ifPresent(Thread::interrupt);
    Optional.ofNullable(newsWatch).ifPresent(Thread::interrupt);
    sessions.values().forEach(Session::close);
    replicas.close();
    dialers.values().forEach(Dialer::close);
  }

  boolean isConnectedTo(String site) {
    Session session = sessions.get(site);
    return session != null && session.isConnected();
  }

  boolean isWrittenOff(String zone) {
    Site site = directory.site(zone);
    return (site != null && site.getWrittenOff()) || lostBySinksWord.contains(zone);
  }

  /** The federation file may be older than the write-off. */
  void onWrittenOff(String zone) {
    lostBySinksWord.add(zone);
  }

  void requireKnown(String site) {
    if (Shards.isSink(site) && !directory.shards().sites().contains(site)) {
      throw CustodyException.refused(
          Status.Code.NOT_FOUND,
          "there is no site \"%s\": the sink is %s"
              .formatted(site, String.join(", ", directory.shards().sites())));
    } else if (directory.site(site) == null) {
      throw CustodyException.refused(
          Status.Code.NOT_FOUND,
          "there is no zone \"%s\": the federation has %s"
              .formatted(
                  site, directory.zones().stream().map(Site::getName).collect(joining(", "))));
    }
  }

  private Session session(String site) {
    var session = sessions.get(site);
    return session != null && !session.isRejected() ? session : openSession(site);
  }

  private synchronized Session openSession(String site) {
    var dialer = dialer(site);
    Session old = sessions.get(site);
    if (old != null && (old.uses(dialer) || !old.isRejected())) {
      return old;
    } else if (old != null) {
      old.close();
    }
    var session = new Session(site, dialer, () -> learnAbout(site));
    sessions.put(site, session);
    if (newsWatch == null) {
      newsWatch = news.follow();
    }
    return session;
  }

  private synchronized Dialer dialer(String site) {
    if (closed) {
      throw CustodyException.refused(Status.Code.CANCELLED, "the client is closed");
    }
    requireKnown(site);
    return dialers.computeIfAbsent(
        new Way(credentialsFor(site), routes.apply(site)),
        way -> new Dialer(way.credentials(), directory, way.route()));
  }

  private Credentials credentialsFor(String site) {
    return Stream.concat(
            credentials.stream().filter(it -> it.caller().site().equals(site)),
            credentials.stream().filter(it -> Shards.isSink(site) && it.caller().isOfSink()))
        .findFirst()
        .or(() -> credentials.stream().filter(this::isInForce).findFirst())
        .orElse(credentials.getFirst());
  }

  private boolean isInForce(Credentials held) {
    return !isWrittenOff(held.caller().site()) && held.expiry().isAfter(Instant.now());
  }

  static String orNew(String requestId) {
    return requestId.isEmpty() ? UUID.randomUUID().toString() : requestId;
  }

  private static <T> CompletableFuture<T> attempt(Supplier<CompletableFuture<T>> call) {
    try {
      return call.get();
    } catch (CustodyException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Runs blocking steps as one {@link Operation}. */
  static <T> CompletableFuture<T> inBackground(Supplier<T> steps) {
    return CompletableFuture.supplyAsync(() -> Operation.run(steps), Thread::startVirtualThread);
  }
}
