package custody.core.workers;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import custody.api.Inventory;
import custody.api.Order;
import custody.api.Site;
import custody.api.Stop;
import custody.api.WorkerInfo;
import custody.api.WorkerOrders;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One worker process, as this leader knows it: its stream and the orders on their way. */
final class WorkerLink {
  static final long ALL_SHARDS = -1;

  /** The least {@link #rank} of a worker that may be about to crash. */
  private static final int MAY_CRASH = 2;

  /** The least {@link #rank} of a worker that certainly cannot pay. */
  static final int CANNOT_PAY = 4;

  /** A worker that has lasted this long is not one that keeps crashing. */
  static final int STEADY_MS = 20_000;

  private static final int MESSAGE_BYTES = 256 << 10;
  private static final int MOST_STALLED_JOBS = 256;

  /** Inventories come twice in this time. */
  private static final int DOUBT_AFTER_MS = 1000;

  private record Sent(long sequence, int bytes, long inquiries) {}

  final String id;

  /** Jobs that a move has stopped. They go first, since a takeover's jobs can wait for a minute. */
  final DeferredStarts deferredMoves = new DeferredStarts();

  final DeferredStarts deferredOthers = new DeferredStarts();

  final WorkerLoad load = new WorkerLoad();
  final OrderNumbers numbers = new OrderNumbers();
  Trials.Docket docket = new Trials.Docket();
  List<String> kinds = List.of();
  private List<String> refusedKinds = List.of();

  final KindRecord record = new KindRecord();

  /** The kinds whose threads it has lost to steps that hang. */
  private Set<String> threadlessKinds = Set.of();

  /** Some of the jobs whose due step waits for room or a thread. */
  List<String> stalledJobs = List.of();

  /** Whether it is new, at a time when new workers keep dying. */
  boolean mayCrash;

  /** How many jobs it has started, and those of them that have failed. */
  int jobs;

  /** By kind. */
  final SetMultimap<String, String> failed = HashMultimap.create();

  /** How many jobs take its room, started or not. */
  int placed;

  long silentMs;

  /** For how long it has had no stream, since one that it had with this leader ended. */
  long detachedMs;

  /** When its first inventory came, unless the log had it before this term, and its last. */
  long metMs = Long.MIN_VALUE;

  long heardMs;

  /** When no other worker was last better able to pay. */
  long fitMs;

  /** How often it has been dropped for its silence. */
  int drops;

  /** Whether a command that joins or drops it has yet to be applied. */
  boolean changing;

  boolean leaving;
  boolean answersQueries;
  boolean answersPeeks;
  boolean reportsPayments;

  /** How many lists of its jobs it has begun, and how many jobs the latest has had. */
  int lists;

  int listedJobs;

  private final Queue<Order> orders = new ArrayDeque<>();
  private final Queue<Sent> unobeyed = new ArrayDeque<>();
  private @Nullable Consumer<WorkerOrders> stream;
  private long unobeyedBytes;
  private boolean ready;
  private boolean listing;
  private boolean heard;
  private boolean inventoryWanted;
  private boolean dismissed;
  private boolean hasNews;
  private List<Site> offeredSites = List.of();
  private boolean owesSites;

  /** R14: a new worker has seen nothing, and would pay a restored sink's lost steps again. */
  private boolean marksWanted;

  /**
   * R14: how many of the sink's inquiries came before its last orders, and before the last that it
   * has obeyed. A report that obeys no later order may be older than the sink's restart.
   */
  private long inquiriesSent;

  private long inquiriesAnswered;

  private List<String> kindsWithHungQueries = List.of();
  private List<Long> sinkAuthorities = List.of();
  private int protocol;
  private int unreachableShards;
  private long unreachableBits;
  private long overdueMs;

  /** Its own clock, at {@link #heardMs}. */
  private OptionalLong clockMs = OptionalLong.empty();

  /** For how long it has had orders and obeyed none, on whatever streams. */
  private long unobeyedMs;

  WorkerLink(String id) {
    this.id = id;
  }

  /** Whether its complete inventory is in, so that this leader knows exactly what it runs. */
  boolean isReady() {
    return ready;
  }

  boolean isAttached() {
    return stream != null;
  }

  /** Whether it has ever been ready in this term. */
  boolean isHeard() {
    return heard;
  }

  /** How long it is known to have lasted, up to {@link #STEADY_MS}. */
  long ageMs() {
    return heardMs - Math.max(metMs, heardMs - STEADY_MS);
  }

  boolean isSteady() {
    return ageMs() == STEADY_MS;
  }

  /** Whether its jobs may soon need another worker. */
  boolean isInDoubt() {
    return leaving || !heard || !isAttached() || silentMs > DOUBT_AFTER_MS;
  }

  long unobeyedBytes() {
    return unobeyedBytes;
  }

  boolean hasAnswered(long inquiries) {
    return inquiriesAnswered == inquiries;
  }

  boolean answersTrials() {
    return protocol >= 2;
  }

  /** 0 if it can pay every job. The higher, the fewer. */
  int handicap() {
    return ready ? unreachableShards : Integer.MAX_VALUE;
  }

  /** A bit for each shard that it does not reach, or for all if it does not say which. */
  long unreachableBits() {
    return ready ? unreachableBits : -1;
  }

  /**
   * The one order of workers, for a job of that kind on one of those shards. Lowest is a sound one,
   * then one that may be unable to run the kind, then one that may be about to crash, and then one
   * that is cut off or has no thread.
   */
  int rank(String kind, long shardBits) {
    return (reaches(shardBits) && !threadlessKinds.contains(kind) ? 0 : CANNOT_PAY)
        + (mayCrash ? MAY_CRASH : 0)
        + (record.isSuspected(kind) ? 1 : 0);
  }

  boolean reaches(long shardBits) {
    return (unreachableBits() & shardBits) == 0;
  }

  /** Whether nothing but a cut could count against it. */
  boolean isSoundFor(String kind) {
    return rank(kind, 0) == 0;
  }

  /**
   * Whether it holds many failed jobs of the kind, and no step of it has ever succeeded there. This
   * ends when those jobs leave or one step succeeds.
   */
  boolean isBroken(String kind) {
    return record.isSuspected(kind) && failed.get(kind).size() >= WorkerPool.FAILURES_TO_GIVE_UP;
  }

  /** Whether it may be given a job that a drain took from where it could pay. */
  boolean takesDrained(String kind) {
    return rank(kind, 0) < MAY_CRASH && !isBroken(kind);
  }

  /** Whether a drain may count on its room. */
  boolean hasProved(String kind) {
    return takesDrained(kind) && !record.isUnproven(kind);
  }

  /** Whether one sound job would make that so. */
  boolean needsCanary(String kind) {
    return takesDrained(kind) && record.isUnproven(kind);
  }

  /** Whether it reaches some shard that the other does not. */
  boolean reachesMoreThan(WorkerLink other) {
    return (other.unreachableBits() & ~unreachableBits()) != 0;
  }

  void onTimePassed(long ms) {
    silentMs += ms;
    detachedMs = heard && stream == null ? detachedMs + ms : 0;
    boolean isBetweenStreams = stream == null && unobeyedMs > 0;
    unobeyedMs += isBetweenStreams || !unobeyed.isEmpty() ? ms : 0;
  }

  void hear(Inventory inventory) {
    silentMs = 0;
    detachedMs = 0;
    marksWanted = true;
    protocol = inventory.getProtocol();
    threadlessKinds = Set.copyOf(inventory.getThreadlessKindsList());
    stalledJobs = inventory.getStalledJobsList().stream().limit(MOST_STALLED_JOBS).toList();
    answersQueries = inventory.getAnswersQueries();
    answersPeeks = inventory.getAnswersPeeks();
    reportsPayments = inventory.getReportsPayments();
    kindsWithHungQueries = inventory.getKindsWithHungQueriesList();
    sinkAuthorities = inventory.getSinkAuthoritiesList();
    leaving |= inventory.getLeaving();
    unreachableShards = Math.max(0, inventory.getUnreachableShards());
    long bits = inventory.getUnreachableShardBits();
    unreachableBits = bits == 0 && unreachableShards > 0 ? -1 : bits;
    overdueMs = inventory.getOverdueMs();
    clockMs =
        inventory.hasClockMs() ? OptionalLong.of(inventory.getClockMs()) : OptionalLong.empty();
    load.setRoom(inventory);
  }

  /**
   * R19: sends newer descriptions than the worker has. If it refuses one, that is not sent again.
   */
  void offer(List<Site> newer) {
    if (!newer.equals(offeredSites)) {
      offeredSites = newer;
      owesSites = !newer.isEmpty();
    }
  }

  /** Says whether they have changed. */
  boolean setKinds(WorkerInfo logged) {
    boolean differ = !kinds.equals(logged.getKindsList());
    kinds = logged.getKindsList();
    hasNews |= !refusedKinds.equals(logged.getRefusedKindsList());
    refusedKinds = logged.getRefusedKindsList();
    return differ;
  }

  WorkerInfo.Builder describe(WorkerInfo logged) {
    return logged.toBuilder()
        .setRunning(jobs - failed.size())
        .putAllFailedJobs(Maps.transformValues(failed.asMap(), ids -> (long) ids.size()))
        .setUsedBytes(load.usedBytes())
        .setRoomBytes(load.roomBytes())
        .setUnreachableShards(unreachableShards)
        .setOverdueMs(overdueMs)
        .addAllKindsWithHungQueries(kindsWithHungQueries)
        .addAllSinkAuthorities(sinkAuthorities)
        .setUnobeyedMs(unobeyedMs);
  }

  boolean isOn(Consumer<WorkerOrders> candidate) {
    return candidate.equals(stream);
  }

  void attach(@Nullable Consumer<WorkerOrders> next) {
    stream = next;
    ready = next != null;
    offer(List.of());
    inventoryWanted = false;
    dismissed = false;
    listing = false;
    orders.clear();
    unobeyed.clear();
    inquiriesSent = inquiriesAnswered;
    unobeyedBytes = 0;
  }

  /** It has ignored this leader's orders so far, so it must say again what it runs. */
  void overtake(Inventory obeyed, long term) {
    numbers.overtake(obeyed, term);
    attach(stream);
    ready = false;
    inventoryWanted = true;
  }

  void beginList(Consumer<WorkerOrders> from) {
    attach(from);
    listing = true;
    lists++;
    listedJobs = 0;
    jobs = 0;
    failed.clear();
    load.onListBegun();
  }

  boolean isListingOn(Consumer<WorkerOrders> candidate) {
    return listing && isOn(candidate);
  }

  void endList() {
    listing = false;
    ready = true;
    fitMs = heard ? fitMs : heardMs;
    heard = true;
  }

  /** Whether it must be told to stop a job that it has. Otherwise its next list will show that. */
  boolean takesStops() {
    return ready || listing;
  }

  void order(Order.Builder builder) {
    Order order = builder.build();
    orders.add(order);
    unobeyedBytes += order.getSerializedSize();
  }

  void stop(String job, long epoch, ByteString token) {
    stop(job, epoch, token, Stop.newBuilder());
  }

  void stop(String job, long epoch, ByteString token, Stop.Builder options) {
    order(Order.newBuilder().setStop(options.setJob(job).setEpoch(epoch).setToken(token)));
  }

  void dismiss() {
    hasNews |= !dismissed;
    dismissed = true;
  }

  /**
   * Takes a count, and asks for the whole inventory if it should match this leader's and does not.
   */
  void onCount(Consumer<WorkerOrders> from, Inventory inventory, long term) {
    if (!isOn(from)) {
      // A late opening message, from a stream that the worker gave up on, displaced this one.
      attach(from);
      ready = false;
    }
    while (inventory.getTerm() == numbers.term(term)
        && !unobeyed.isEmpty()
        && unobeyed.element().sequence() <= inventory.getSequence()) {
      unobeyedMs = unobeyed.element().bytes() > 0 ? 0 : unobeyedMs;
      inquiriesAnswered = unobeyed.element().inquiries();
      unobeyedBytes -= unobeyed.remove().bytes();
    }
    if (listing || !orders.isEmpty() || !unobeyed.isEmpty()) {
      return;
    }
    // The worker may have jobs whose Starts are deferred, if its list was cut short.
    int deferred = deferredMoves.count() + deferredOthers.count();
    boolean isExplained = inventory.getCount() >= jobs && inventory.getCount() <= jobs + deferred;
    if (!ready || !isExplained) {
      ready = false;
      inventoryWanted = true;
    } else if (inventory.getCount() == jobs) {
      unobeyedMs = 0;
      load.setUsed(inventory);
    }
  }

  void flush(long term, LongSupplier nextSequence, SinkView sink, long nowMs) {
    long inquiries = sink.inquiries();
    while (stream != null
        && (inventoryWanted
            || hasNews
            || owesSites
            || inquiriesSent < inquiries
            || !orders.isEmpty())) {
      var message =
          WorkerOrders.newBuilder()
              .setTerm(numbers.term(term))
              .setSequence(numbers.sequence(nextSequence.getAsLong()))
              .setSendInventory(inventoryWanted)
              .setSendPages(inventoryWanted)
              .addAllRefusedKinds(refusedKinds)
              .setDismissed(dismissed);
      clockMs.ifPresent(thenMs -> message.setClockMs(thenMs + nowMs - heardMs));
      if (owesSites) {
        message.addAllSites(offeredSites);
        owesSites = false;
      }
      if (marksWanted) {
        message.addAllMarks(sink.marks());
        marksWanted = false;
      }
      int bytes = 0;
      // A big Start goes alone, since its state keeps its whole message in the worker's memory.
      while (!orders.isEmpty()
          && (bytes == 0 || bytes + orders.element().getSerializedSize() <= MESSAGE_BYTES)) {
        bytes += orders.element().getSerializedSize();
        message.addOrders(orders.remove());
      }
      inventoryWanted = false;
      hasNews = false;
      inquiriesSent = inquiries;
      unobeyed.add(new Sent(message.getSequence(), bytes, inquiries));
      stream.accept(message.build());
    }
  }

  void checkInvariants(List<Placement> own) {
    verify(placed == own.size(), "a worker counts the jobs that are placed on it");
    verify(
        jobs == own.stream().filter(Placement::isStarted).count(),
        "a worker counts the jobs that it has started");
    verify(
        failed.size() == own.stream().filter(Placement::hasFailed).count(),
        "a worker lists the jobs that have failed on it");
    load.checkInvariants(own);
    verify(
        unobeyedBytes
            == orders.stream().mapToLong(Order::getSerializedSize).sum()
                + unobeyed.stream().mapToLong(Sent::bytes).sum(),
        "the unobeyed bytes equal the orders on their way");
  }
}
