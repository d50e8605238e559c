package custody.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.JsonFormat;
import custody.api.AcceptClocksRequest;
import custody.api.AcceptClocksRequest.OverdueSteps;
import custody.api.Caller;
import custody.api.ExcuseZonesRequest;
import custody.api.Federation;
import custody.api.FinalizeRequest;
import custody.api.HeadsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.api.Written;
import custody.core.Committed;
import custody.core.Host;
import custody.core.MemoryStore;
import custody.core.Store;
import custody.core.log.Entry;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.core.sink.SinkLeader;
import custody.core.sink.SinkState;
import custody.core.sink.archive.ArchiveFiles;
import custody.core.sink.time.Clocks;
import custody.lineage.Hashes;
import custody.transport.FederationFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Upgrades and finalizes what each release wrote after its clocks had jumped. The script {@code
 * fixtures/record-jumps} tells each history.
 */
@ParameterizedClass
@ValueSource(strings = {"forward", "back", "reboot_ahead"})
class OldDueTimesTest {
  private final Path unpacked;
  private final Path home;

  /** By the true time. */
  private final Map<String, Long> createdMs = new TreeMap<>();

  /** The due times that the release showed. */
  private final Map<String, Long> shownMs = new TreeMap<>();

  /** How far ahead the clocks were left. */
  private long aheadMs;

  OldDueTimesTest(String history, @TempDir Path unpacked) {
    this.unpacked = unpacked;
    this.home = unpacked.resolve(history);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.3.1", "0.4.0"})
  void neitherUpgradingNorFinalizingMovesADueTime(String release) throws IOException {
    UpgradedSink sink = upgrade(release);
    assertThat(sink.dueTimes()).isEqualTo(shownMs);

    sink.finalizeIt(/* repairs= */ false);

    assertThat(sink.dueTimes()).isEqualTo(shownMs);
  }

  @Test
  void ifItWasFinalizedBy040TheRepairGivesBackTheDueTimesOf031() throws IOException {
    UpgradedSink sink = upgrade("0.3.1-to-0.4.0");
    assertThat(sink.dueTimes().equals(shownMs)).as("0.4.0 moved none").isEqualTo(aheadMs > 0);

    sink.finalizeIt(/* repairs= */ true);

    assertThat(sink.dueTimes()).isEqualTo(shownMs);
  }

  private UpgradedSink upgrade(String release) throws IOException {
    RevivedSite.unpack(release + "-jumps", unpacked);
    aheadMs = 1000 * Long.parseLong(Files.readString(home.resolve("ahead")).strip());
    for (String line : Files.readAllLines(home.resolve("created"))) {
      int space = line.indexOf(' ');
      createdMs.put(line.substring(0, space), Long.valueOf(line.substring(space + 1)));
    }
    var heads = HeadsReply.newBuilder();
    JsonFormat.parser()
        .ignoringUnknownFields()
        .merge(Files.readString(home.resolve("heads.json")), heads);
    heads.getJobsList().forEach(job -> shownMs.put(job.getJob(), job.getDueMs()));
    assertThat(shownMs.keySet()).isEqualTo(createdMs.keySet()).hasSizeGreaterThan(2);

    Federation federation = FederationFile.read(home.resolve("federation.json"));
    var rows = new MemoryStore();
    try (var site = new RevivedSite<>(Opened::new, (it, entry) -> it.state().apply(entry))) {
      site.start(home, federation.getSink());
      site.checkEachReplica(replica -> replica.copyTo(rows));
    }
    return new UpgradedSink(federation, rows);
  }

  private record Opened(Store store, SinkState state) {
    Opened(Store store) {
      this(store, new SinkState(Shard.WHOLE, new Ledger(store)));
    }

    void copyTo(MemoryStore rows) {
      store.writeHeldBack();
      try {
        requireNonNull(store.copy()).forEach(rows.rows()::put);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** One replica of this release, whose clocks stand an hour after the last job's creation. */
  private final class UpgradedSink implements Host, Clocks {
    private final Queue<Runnable> pending = new ArrayDeque<>();
    private final Caller operator = new Caller(Caller.SINK, Caller.Role.OPERATOR, "admin");
    private final Ledger ledger;
    private final SinkLeader leader;

    UpgradedSink(Federation federation, MemoryStore rows) {
      ledger = new Ledger(rows);
      var state = new SinkState(Shard.WHOLE, ledger);
      leader =
          new SinkLeader(
              state, federation, this, this, ArchiveFiles.NONE, Hashes.sha256(ByteString.EMPTY));
      leader.forgetOffsiteLog();
      settle();
      var zones = ExcuseZonesRequest.newBuilder().addZones("z01");
      var _ = call(operator, Request.newBuilder().setExcuseZones(zones));
      var clocks = AcceptClocksRequest.newBuilder().setOverdue(OverdueSteps.PAY);
      var _ = call(operator, Request.newBuilder().setAcceptClocks(clocks));
    }

    void finalizeIt(boolean repairs) {
      var request = FinalizeRequest.newBuilder().setRepairDueTimes(repairs);
      Reply reply = call(operator, Request.newBuilder().setFinalize(request));
      assertThat(reply.getFinalize().getFormat()).isEqualTo(Committed.FORMAT);
    }

    /** The times until which it refuses each job's second step. */
    Map<String, Long> dueTimes() {
      var dueMs = new TreeMap<String, Long>();
      for (String job : createdMs.keySet()) {
        SinkJob row = requireNonNull(ledger.job(job));
        var step = Write.newBuilder().setJob(job).setEpoch(row.getHead().getEpoch()).setStep(2);
        step.setOpening(row.getHead().getHash()).setStateHash(Hashes.sha256(ByteString.EMPTY));
        var request = WriteRequest.newBuilder().setWorker("w").addWrites(step);
        Written written =
            call(new Caller("z01", Caller.Role.WORKER, "w"), Request.newBuilder().setWrite(request))
                .getWrite()
                .getResults(0);
        assertThat(written.getResult()).isEqualTo(Written.Result.EARLY);
        dueMs.put(job, wallMs() + written.getWaitMs());
      }
      return dueMs;
    }

    private Reply call(Caller caller, Request.Builder request) {
      var replies = new ArrayList<Reply>();
      leader.onRequest(caller, request.build(), replies::add);
      settle();
      assertThat(replies.getFirst().getRefusal().getMessage()).isEmpty();
      return replies.getFirst();
    }

    private void settle() {
      for (int tick = 0; tick < 10; tick++) {
        for (Runnable next = leader::tick; next != null; next = pending.poll()) {
          next.run();
          leader.flush();
        }
      }
    }

    @Override
    public long monotonicMs() {
      return 0;
    }

    @Override
    public long wallMs() {
      return Collections.max(createdMs.values()) + aheadMs + Duration.ofHours(1).toMillis();
    }

    @Override
    public void propose(Entry entry) {
      pending.add(() -> leader.apply(new Committed(entry)));
    }

    @Override
    public void afterBarrier(Runnable action) {
      pending.add(action);
    }

    @Override
    public Set<Integer> replicas() {
      return Set.of();
    }

    @Override
    public long process() {
      return 1;
    }

    @Override
    public void ask(long round) {}
  }
}
