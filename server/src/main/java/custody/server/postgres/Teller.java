package custody.server.postgres;

import custody.api.Caller;
import custody.api.Federation;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Site;
import custody.core.Committed;
import custody.core.Host;
import custody.core.log.Entry;
import custody.core.log.LedgerMark;
import custody.core.sink.Shard;
import custody.core.sink.SinkLeader;
import custody.core.sink.SinkState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the sink's rules on a thread of their own, with the database in the place of the log: what
 * {@link SinkLeader} proposes is applied inside a transaction, and answered after its commit.
 *
 * <p>After any failure it starts again from what the database holds, and puts the unanswered calls
 * again. Whether the last commit took place does not matter, since every call may be repeated.
 */
final class Teller {
  private static final Logger LOG = LoggerFactory.getLogger(Teller.class);
  private static final Duration RECONNECT_PAUSE = Duration.ofMillis(100);

  record Call(long number, Caller caller, Request request) {}

  /** A committed transaction, the sites as it left them, and its replies by the call's number. */
  record Receipt(LedgerMark mark, List<Site> sites, Map<Long, Reply> replies) {}

  private final Connector connector;
  private final Fence fence;
  private final Shard shard;
  private final Federation federation;
  private final Host clocks;
  private final Consumer<Receipt> onCommitted;
  private final BlockingQueue<Call> inbox = new LinkedBlockingQueue<>();
  private final Map<Long, Call> unanswered = new LinkedHashMap<>();
  private volatile @Nullable String outage;

  Teller(
      Connector connector,
      Fence fence,
      Shard shard,
      Federation federation,
      Host clocks,
      Consumer<Receipt> onCommitted) {
    this.connector = connector;
    this.fence = fence;
    this.shard = shard;
    this.federation = federation;
    this.clocks = clocks;
    this.onCommitted = onCommitted;
  }

  /** From any thread. The caller bounds how many calls are unanswered. */
  void submit(Call call) {
    inbox.add(call);
  }

  /** Why the database cannot be used just now, or null if it can. From any thread. */
  @Nullable String outage() {
    return outage;
  }

  /** Ends only by an interrupt, or by finding that the database must not be used. */
  void run() throws InterruptedException {
    while (true) {
      try (Sql sql = connector.connect()) {
        fence.takeOver(sql);
        new Shift(sql).work();
      } catch (DatabaseFailure failure) {
        if (!failure.reason().equals(outage)) {
          LOG.warn("Cannot use the ledger's database, and will keep trying: {}", failure.reason());
        }
        outage = failure.reason();
        Thread.sleep(RECONNECT_PAUSE);
      }
    }
  }

  /** All that lasts only as long as one connection. */
  private final class Shift implements Host {
    private final Sql sql;
    private final PostgresLedger ledger;
    private final SinkState state;
    private final SinkLeader leader;
    private final List<Committed> entries = new ArrayList<>();
    private final List<Runnable> reads = new ArrayList<>();
    private final Map<Long, Reply> replies = new LinkedHashMap<>();

    Shift(Sql sql) {
      this.sql = sql;
      ledger = new PostgresLedger(sql);
      state = new SinkState(shard, ledger);
      leader = new SinkLeader(state, federation, this);
    }

    void work() throws InterruptedException {
      unanswered.values().forEach(this::offer);
      leader.flush();
      finishTransaction();
      if (outage != null) {
        LOG.info("The ledger's database is back");
        outage = null;
      }
      while (!Thread.interrupted()) {
        awaitWork();
        fence.begin(sql);
        finishTransaction();
      }
      throw new InterruptedException();
    }

    private void awaitWork() throws InterruptedException {
      while (true) {
        var calls = new ArrayList<Call>();
        inbox.drainTo(calls);
        calls.forEach(this::accept);
        leader.flush();
        if (!entries.isEmpty() || !reads.isEmpty() || !replies.isEmpty()) {
          return;
        }
        accept(inbox.take());
      }
    }

    private void accept(Call call) {
      unanswered.put(call.number(), call);
      offer(call);
    }

    private void offer(Call call) {
      leader.onRequest(call.caller(), call.request(), reply -> replies.put(call.number(), reply));
    }

    private void finishTransaction() {
      for (Committed entry : entries) {
        ledger.prefetch(entry);
        leader.apply(entry);
      }
      ledger.save();
      if (!reads.isEmpty()) {
        unanswered
            .values()
            .forEach(call -> ledger.loadJobs(call.request().getGetHeads().getJobsList()));
        reads.forEach(Runnable::run);
      }
      LedgerMark mark = fence.commit(sql);
      replies.keySet().forEach(unanswered::remove);
      onCommitted.accept(
          new Receipt(mark, List.copyOf(state.trust().sites()), new LinkedHashMap<>(replies)));
      ledger.forget();
      entries.clear();
      reads.clear();
      replies.clear();
    }

    @Override
    public long monotonicMs() {
      return clocks.monotonicMs();
    }

    @Override
    public long wallMs() {
      return clocks.wallMs();
    }

    @Override
    public void propose(Entry entry) {
      entries.add(new Committed(entry));
    }

    @Override
    public void afterBarrier(Runnable action) {
      reads.add(action);
    }
  }
}
