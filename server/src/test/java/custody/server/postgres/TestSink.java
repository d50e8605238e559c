package custody.server.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.ExcuseZonesRequest;
import custody.api.Federation;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Site;
import custody.core.Committed;
import custody.core.Host;
import custody.core.Key;
import custody.core.Leader;
import custody.core.MemoryStore;
import custody.core.Setting;
import custody.core.Store;
import custody.core.log.Entry;
import custody.core.log.ShardNote;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.core.sink.SinkLeader;
import custody.core.sink.shipping.Feed;
import custody.server.NoSiblings;
import custody.server.SinkMachine;
import custody.server.SinkSettings;
import custody.server.archive.ArchiveStore;
import custody.server.migration.MigratingSink;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** A sink whose log commits at once, and whose leaders the test elects. */
final class TestSink implements AutoCloseable {
  private static final ByteString NOTE = Key.of('w');

  final Notary z1 = new Notary("z01");
  final Notary z2 = new Notary("z02");
  final MemoryStore rows = new MemoryStore();
  private @Nullable Path archive;
  @Nullable Path offsite;

  /** A backup of the rows lasts until this is done. */
  CompletableFuture<Boolean> backupsEnd = CompletableFuture.completedFuture(true);

  private final Federation federation =
      Federation.newBuilder()
          .addZones(z1.site())
          .addZones(z2.site())
          .setSink(Site.newBuilder().setName(Caller.SINK).setVersion(1))
          .build();
  private final ExecutorService loop = Executors.newSingleThreadExecutor();
  private final List<Term> terms = new ArrayList<>();

  /** Elects a leader, who feeds any database at this URL. The last one is not told. */
  Term elect(@Nullable String url) {
    boolean isFounding = terms.isEmpty() && rows.rows().isEmpty();
    var term = CompletableFuture.supplyAsync(() -> new Term(url, terms.size() + 1), loop).join();
    terms.add(term);
    term.run(() -> {});
    if (isFounding) {
      var zones = ExcuseZonesRequest.newBuilder().addZones("z01").addZones("z02");
      var operator = new Caller(Caller.SINK, Caller.Role.OPERATOR, "admin");
      var _ = term.call(operator, Request.newBuilder().setExcuseZones(zones));
    }
    return term;
  }

  /** Makes an archive there, for the next leaders. */
  void archiveIn(Path directory) {
    assertThatNoException()
        .isThrownBy(
            ArchiveStore.inDirectory(directory, Caller.SINK, /* holdsLog= */ false)::create);
    archive = directory;
  }

  void restore(Map<ByteString, ByteString> backup) {
    CompletableFuture.runAsync(
            () -> {
              rows.rows().clear();
              rows.rows().putAll(backup);
            },
            loop)
        .join();
  }

  /** The next leader finds that no process has run on this history. */
  void forgetProcesses() {
    CompletableFuture.runAsync(
            () -> {
              ShardNote note = requireNonNull(rows.get(NOTE, ShardNote.parser()));
              rows.put(NOTE, note.toBuilder().clearProcesses().build());
            },
            loop)
        .join();
  }

  @Override
  public void close() {
    terms.forEach(Term::depose);
    loop.close();
  }

  private SinkSettings settings(@Nullable String url) {
    var given = new HashMap<String, String>();
    given.put(Setting.LEDGER, url);
    given.put(Setting.OFFSITE, Objects.toString(offsite, "none"));
    given.put(Setting.ARCHIVE, Objects.toString(archive, null));
    return SinkSettings.of(given);
  }

  private Store withSlowBackups() {
    return Reflection.newProxy(
        Store.class,
        (_, method, arguments) -> {
          Object result = method.invoke(rows, arguments);
          return result instanceof Store.Copy copy
              ? (Store.Copy)
                  visitor -> {
                    backupsEnd.join();
                    copy.forEach(visitor);
                  }
              : result;
        });
  }

  final class Term implements Host {
    /** What would have stopped the replica. */
    final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    final MigratingSink machine;

    private final Leader leader;
    private long nowMs;
    private volatile boolean cutOff;

    private Term(@Nullable String url, long number) {
      machine =
          new MigratingSink(
              new SinkMachine(
                  Shard.WHOLE,
                  federation,
                  Ledger.TINY_CACHE_BYTES,
                  settings(url),
                  new NoSiblings()));
      rows.writeHeldBack();
      machine.load(offsite == null ? rows : withSlowBackups());
      leader = machine.lead(number, this, this::run);
    }

    CompletableFuture<Reply> call(Caller caller, Request.Builder request) {
      var reply = new CompletableFuture<Reply>();
      Request built = request.build();
      run(() -> leader.onRequest(caller, built, reply::complete));
      var _ = failure.thenAccept(reply::completeExceptionally);
      return reply.orTimeout(120, SECONDS);
    }

    /** Returns once the leader has had a tick at either end of that time. */
    void pass(long ms) {
      CompletableFuture.runAsync(
              () -> {
                leader.tick();
                nowMs += ms;
                leader.tick();
              },
              loop)
          .join();
    }

    /** For a leader that feeds no database, so that the test takes the turns. */
    Mender mender(Connector database) {
      return new Mender(feed(), new DatabaseTask(database, this::run, _ -> {}));
    }

    LineCounter counter(Connector database, int span) {
      return new LineCounter(feed(), new DatabaseTask(database, this::run, _ -> {}), span);
    }

    private Feed feed() {
      return CompletableFuture.supplyAsync(() -> ((SinkLeader) leader).feed(() -> 0), loop).join();
    }

    /** From now on its entries never commit, though it still thinks that it leads. */
    void cutOff() {
      cutOff = true;
    }

    void depose() {
      cutOff();
      run(leader::close);
    }

    private void run(Runnable task) {
      if (loop.isShutdown()) {
        return;
      }
      loop.execute(() -> {
        try {
          task.run();
          leader.flush();
        } catch (RuntimeException e) {
          failure.complete(e);
        }
      });
    }

    @Override
    public long monotonicMs() {
      return nowMs;
    }

    @Override
    public long wallMs() {
      return Calls.TIME_MS;
    }

    @Override
    public void propose(Entry entry) {
      afterBarrier(() -> leader.apply(Committed.parse(entry.toByteString())));
    }

    @Override
    public void askForTurn() {
      run(() -> {});
    }

    @Override
    public void afterBarrier(Runnable action) {
      if (!cutOff) {
        run(action);
      }
    }
  }
}
