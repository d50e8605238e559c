package custody.server;

import static custody.api.RecordType.ADMIT;
import static custody.api.RecordType.CREATE;
import static custody.api.RecordType.RETIRE;
import static custody.api.RecordType.SEAL;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.Federation;
import custody.api.GetHeadsRequest;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.Shards;
import custody.api.SinkJob;
import custody.api.Site;
import custody.client.worker.Step;
import custody.core.rows.JobRow.Standing;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.core.sink.SinkState;
import custody.core.zone.Changes;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneState;
import custody.drill.job.SettlementJob;
import custody.keys.SiteKeys;
import custody.lineage.Chain;
import custody.lineage.ExportVerifier;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import custody.lineage.OpenBundle;
import custody.transport.FederationFile;
import custody.transport.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens what each release wrote. The script {@code fixtures/record} tells the story in the data.
 */
@ParameterizedClass
@ValueSource(
    strings = {"0.1.0", "0.2.0", "0.3.0-format-2", "0.3.0", "0.3.1", "0.4.0", "0.4.1", "0.5.0"})
class OldDataTest {
  private final String release;
  private final Path home;
  private final Map<String, Chain> exported = new HashMap<>();
  private Federation federation = Federation.getDefaultInstance();

  OldDataTest(String release, @TempDir Path home) {
    this.release = release;
    this.home = home;
  }

  @BeforeEach
  void unpackAndVerifyTheExport() throws IOException {
    RevivedSite.unpack(release, home);
    federation = FederationFile.read(home.resolve("federation.json"));
    try (var export = Files.newInputStream(home.resolve("export.jsonl"))) {
      ExportVerifier.verify(export, federation, chain -> exported.put(chain.job(), chain));
    }
  }

  @Test
  void theExportHasEachWholeChain() {
    assertThat(types("rover")).containsExactly(CREATE, SEAL, ADMIT, SEAL, ADMIT);
    assertThat(types("drained")).containsExactly(CREATE, SEAL, ADMIT);
    assertThat(types("retired")).containsExactly(CREATE, RETIRE);
    assertThat(chain("rover").records().get(3).record().getReason()).isEqualTo("back home");
  }

  @ParameterizedTest
  @ValueSource(strings = {"z01", "sink"})
  void anotherInstallationRefusesIt(String site, @TempDir Path other) throws IOException {
    // Never used: the data is refused before the replica listens or dials.
    List<String> zone = List.of("z1.invalid:7000", "z2.invalid:7000", "z3.invalid:7000");
    List<String> sink = List.of("s1.invalid:7000", "s2.invalid:7000", "s3.invalid:7000");
    Path file = other.resolve("federation.json");
    FederationFile.write(
        file,
        FederationFile.of(
            List.of(
                SiteKeys.create(other.resolve("z01"), "z01", zone),
                SiteKeys.create(other.resolve("sink"), "sink", sink))));
    Path replica = other.resolve(site, "replica-1");
    String old = site.equals("sink") ? Shards.sinksIn(federation).getFirst().getName() : site;
    Files.move(home.resolve(old, "replica-1/data/replica"), replica.resolve("data/replica"));

    assertThatThrownBy(() -> Server.start(new ServerConfig(replica, file, Map.of(), Route.DIRECT)))
        .hasMessageContaining("another site or installation");
  }

  @Test
  void eachReplicaOfTheZoneHasItsJobsItsHistoryAndItsUnsettledTransfer() throws IOException {
    try (var site =
        new RevivedSite<>(
            store -> new ZoneState("z01", store),
            (zone, entry) -> zone.apply(entry, Changes.IGNORED))) {
      site.start(home, federation.getZones(0));
      site.checkEachReplica(this::checkJobs);
      site.checkEachReplica(this::checkHistory);
      site.checkEachReplica(this::checkWhatAnUndoWouldSendBack);
    }
    assertNothingWasSetAside();
  }

  @Test
  void eachReplicaOfTheSinkHasTheHeadsAndEveryPayment() throws IOException {
    for (Site described : Shards.sinksIn(federation)) {
      Shard shard = Shard.named(described.getName());
      List<String> own =
          Stream.of("rover", "drained", "retired", "stranded")
              .filter(job -> shard.among().siteOf(job).equals(shard.site()))
              .toList();
      assertThat(own).isNotEmpty();
      try (var site =
          new RevivedSite<>(store -> new SinkState(shard, new Ledger(store)), SinkState::apply)) {
        site.start(home, described);
        site.checkEachReplica(sink -> own.forEach(job -> checkAtSink(sink, job)));
      }
    }
    assertNothingWasSetAside();
  }

  private void checkAtSink(SinkState sink, String job) {
    if (job.equals("stranded")) {
      assertThat(row(sink, job).getHead().getType()).isEqualTo(SEAL);
    } else {
      assertThat(row(sink, job).getHead()).isEqualTo(chain(job).head());
    }
    checkPayments(sink, job);
  }

  private void checkJobs(ZoneState zone) {
    assertThat(zone.jobs().get("rover").getStanding()).isEqualTo(Standing.HELD);
    assertThat(zone.jobs().get("rover").getHead()).isEqualTo(chain("rover").head());
    assertThat(zone.jobs().get("drained").getStanding()).isEqualTo(Standing.DEPARTED);
    assertThat(zone.jobs().get("retired").getStanding()).isEqualTo(Standing.RETIRED);
    assertThat(zone.jobs().get("stranded").getStanding()).isEqualTo(Standing.SEALED);
    assertThat(zone.jobs().get("visitor").getJudgedEpoch())
        .as("without it, a late envelope would get a second verdict (R3)")
        .isEqualTo(1);
    assertThat(zone.policy().getEnter()).isEqualTo("kind == \"settlement\"");
    assertThat(zone.drains().get("night").getInfo().getState()).isEqualTo(DrainInfo.State.FINISHED);

    assertThat(zone.transfers().all()).hasSize(1);
    Transfer transfer = requireNonNull(zone.transfers().get("stranded", 1));
    CustodyRecord seal = zone.archive().record(transfer.leaf());
    assertThat(seal.getPeer()).isEqualTo("z02");
    assertThat(Hashes.state(transfer.stay().getSalt(), zone.jobs().state(transfer)))
        .isEqualTo(seal.getStateHash());
  }

  /** A drain's Seals have its id as their request id, so this move stands for a drain. */
  private void checkWhatAnUndoWouldSendBack(ZoneState zone) {
    CustodyRecord seal = chain("rover").records().get(3).record();
    var undo = DrainPlan.newBuilder();
    undo.getUndoesBuilder().setZone(seal.getZone()).setId(seal.getRequestId());
    assertThat(zone.routing().selector(undo.build())).accepts(chain("rover").head());
    undo.getUndoesBuilder().setId("another");
    assertThat(zone.routing().selector(undo.build())).rejects(chain("rover").head());
  }

  private void checkHistory(ZoneState zone) {
    var tree = zone.archive().tree();
    List<ByteString> leaves =
        LongStream.range(1, tree.size())
            .mapToObj(leaf -> requireNonNull(zone.archive().leaf(leaf)))
            .toList();
    assertThat(leaves)
        .containsAll(
            exported.values().stream()
                .flatMap(chain -> chain.records().stream())
                .filter(record -> record.record().getZone().equals("z01"))
                .map(HashedRecord::bytes)
                .toList());

    long[] all = LongStream.range(1, tree.size()).toArray();
    var unsigned =
        Certificate.newBuilder()
            .setZone("z01")
            .setSize(tree.size())
            .setRoot(tree.root(tree.size()));
    assertThat(OpenBundle.open(zone.archive().prove(unsigned.build(), all)).records())
        .hasSameSizeAs(leaves);

    var copied = zone.archive().record(requireNonNull(zone.ending("drained", 1)).getRecords(1));
    assertThat(copied).isEqualTo(chain("drained").records().getLast().record());
  }

  private static void checkPayments(SinkState sink, String job) {
    var request =
        Request.newBuilder().setListPayments(ListPaymentsRequest.newBuilder().setJob(job));
    List<Payment> payments = sink.read(request.build()).getListPayments().getPaymentsList();
    assertThat(payments).hasSizeGreaterThan(10).hasSize((int) row(sink, job).getLastStep());
    ByteString state = SettlementJob.initialState(job, 256, 5000);
    for (int i = 0; i < payments.size(); i++) {
      Step.Continue step = new SettlementJob().step(state, i + 1);
      assertThat(payments.get(i).getEffectsList()).isEqualTo(step.effects());
      state = step.state();
    }
  }

  private static SinkJob row(SinkState sink, String job) {
    var request = Request.newBuilder().setGetHeads(GetHeadsRequest.newBuilder().addJobs(job));
    return sink.read(request.build()).getGetHeads().getJobs(0);
  }

  /** A replica that cannot read its data would be rebuilt from the others, and so pass. */
  private void assertNothingWasSetAside() throws IOException {
    try (var paths = Files.walk(home)) {
      assertThat(paths).noneMatch(path -> path.endsWith("damaged"));
    }
  }

  private Chain chain(String job) {
    return requireNonNull(exported.get(job));
  }

  private List<RecordType> types(String job) {
    return chain(job).records().stream().map(record -> record.record().getType()).toList();
  }
}
