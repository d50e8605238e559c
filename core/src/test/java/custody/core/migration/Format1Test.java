package custody.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.Parcel;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.SetPolicyRequest;
import custody.core.Committed;
import custody.core.MemoryStore;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.core.log.Entry;
import custody.core.rows.DrainRow;
import custody.core.zone.Changes;
import custody.core.zone.Drains;
import custody.core.zone.Governance;
import custody.core.zone.ZoneState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The logs are of zones in 0.2.0's simulator, as delimited entries. Each is named for its seed, its
 * zone and the root that 0.2.0 reached.
 */
class Format1Test {
  private static final String OVERSIZED = "kind.matches('((a{1000}){1000}){1000}')";

  private record Replayed(ZoneState zone, String expectedRoot) {}

  private final ZoneState zone = new ZoneState("z1", new MemoryStore());

  @Test
  void everyLogLeadsToTheRootThatWasSigned() throws IOException {
    List<Replayed> zones = replayAll(UnaryOperator.identity());

    assertThat(zones)
        .allSatisfy(one -> {
          var tree = one.zone().archive().tree();
          assertThat(HexFormat.of().formatHex(tree.root(tree.size()).toByteArray()))
              .isEqualTo(one.expectedRoot());
        });
    assertThat(String.join("\n", reasons(zones, RecordType.ABORT)))
        .contains("reclaimed by", "is closed", "enter rule", "stay rule", "another branch");
    assertThat(String.join("\n", reasons(zones, RecordType.REASSIGN)))
        .contains("was fenced", "went silent");
  }

  @Test
  void eachSealOfAnEvictionIsKnownForItsOwn() throws IOException {
    var ids = new ArrayList<String>();
    for (Replayed one : replayAll(UnaryOperator.identity())) {
      for (CustodyRecord record : records(one.zone()).toList()) {
        DrainRow drain = one.zone().drains().find(record.getRequestId());
        if (drain != null && record.getType() == RecordType.SEAL) {
          assertThat(Drains.mayHaveWritten(drain.getInfo(), record)).isTrue();
          assertThat(
                  one.zone().arrivedSince(record.getJob(), record.getEpoch(), drain.getHorizon()))
              .isFalse();
          assertThat(one.zone().arrivedSince(record.getJob(), record.getEpoch(), 0)).isTrue();
          ids.add(record.getRequestId());
        }
      }
    }

    assertThat(ids).anyMatch(Governance::isEviction);
  }

  @Test
  void aWrongStateIsTheReasonEvenIfTheZoneWouldRefuseTheJob() throws IOException {
    List<Replayed> zones = replayAll(Format1Test::withWrongStates);

    assertThat(reasons(zones, RecordType.ADMIT)).isEmpty();
    assertThat(reasons(zones, RecordType.ABORT))
        .contains("the state does not match its seal")
        .noneMatch(reason -> reason.contains("rule") || reason.contains("closed"));
  }

  @Test
  void aLogWithARuleThatKilledEveryReplicaIsApplied() {
    create("before");
    setStay(OVERSIZED);
    var plan = DrainPlan.newBuilder().setId("night").setUnless(OVERSIZED);
    apply(Command.newBuilder().setStartDrain(DrainInfo.newBuilder().setPlan(plan)));
    create("after");

    assertThat(zone.policy().getStay()).isEqualTo(OVERSIZED);
    assertThat(zone.drains().isRunning("night")).isTrue();
    assertThat(zone.jobs().activeIds()).containsExactly("before");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kind.matches(labels.pattern)",
        "kind.matches('(?!x)') || true",
        "kind.matches('loan((a{1000}){1000}){0}')",
        "kind.matches('(?i:LOAN)|\\u1c80')",
        "kind.matches('(?i)LOAN(?-i)|\\u1c80')",
        OVERSIZED + " || true"
      })
  void aRuleThatIsNowRefusedStillAllowsWhatItAllowed(String rule) {
    setStay(rule);
    create("job");

    assertThat(zone.jobs().activeIds()).containsExactly("job");
  }

  /** 0.2.0 compiled each of these to under 1,000 instructions. */
  static Stream<String> foldedPatterns() {
    String letters = String.join("|", "abcdefghijklmnopqrstuvwxyz0123456789".split("", 36));
    return Stream.of(
        "(?:" + letters + "){900}",
        "(?:".repeat(600) + "x" + ")".repeat(600),
        "[" + "\\pN".repeat(800) + "]",
        "(?i)[\\x{2000}-\\x{10ffff}]",
        "x(?i)[\\x41-\\x{1044f}]",
        "x(?i)[\\t-\\x{10ffff}]");
  }

  @ParameterizedTest
  @MethodSource("foldedPatterns")
  void soDoesOneThatLooksFarCostlierThanItIs(String pattern) {
    setStay("kind.matches(r'loan|" + pattern + "')");
    create("job");

    assertThat(zone.jobs().activeIds()).containsExactly("job");
  }

  /** The first is just too big, and RE2J would never finish with the others. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(?:a|b|c|d|e|f|g|h|i|j|k|l|m|n|o|p|q|r|s|t|u|v|w|x|y|z){995}",
        "(?i)[\\x42-\\x{10ffff}]",
        "(?i)[\\102-\\x{10ffff}]",
        "(?i)[A-\\x{1044e}]",
        "(?i)[\\x{2000}-\\x{10ffff}]\\x{1c88}"
      })
  void aRuleThatAllowedNothingStillDoesNot(String pattern) {
    setStay("kind.matches(r'loan|" + pattern + "')");
    create("job");

    assertThat(zone.jobs().activeIds()).isEmpty();
  }

  private void create(String job) {
    var create = CreateJob.newBuilder().setJob(job).setKind("loan").setLabels("pattern=^lo");
    apply(Command.newBuilder().setCreate(create));
  }

  private void setStay(String rule) {
    var request = SetPolicyRequest.newBuilder().setPolicy(Policy.newBuilder().setStay(rule));
    apply(Command.newBuilder().setUndecidedPolicy(request));
  }

  private void apply(Command.Builder command) {
    Entry entry = Entry.newBuilder().setFormat(1).addCommands(command).build();
    zone.apply(new Committed(entry), Changes.IGNORED);
  }

  private static Entry withWrongStates(Entry entry) {
    Entry.Builder changed = entry.toBuilder();
    changed.getCommandsBuilderList().stream()
        .filter(Command.Builder::hasUndecidedReceive)
        .flatMap(command -> command.getUndecidedReceiveBuilder().getParcelsBuilderList().stream())
        .filter(Parcel.Builder::hasState)
        .forEach(parcel -> parcel.setState(ByteString.copyFromUtf8("wrong")));
    return changed.build();
  }

  private static List<Replayed> replayAll(UnaryOperator<Entry> change) throws IOException {
    var zones = new ArrayList<Replayed>();
    try (var zip =
        new ZipInputStream(
            Objects.requireNonNull(Format1Test.class.getResourceAsStream("logs-of-0.2.0.zip")))) {
      for (ZipEntry log; (log = zip.getNextEntry()) != null; ) {
        String[] name = log.getName().split("-", -1);
        var replayed = new ZoneState(name[1], new MemoryStore());
        for (Entry entry; (entry = Entry.parseDelimitedFrom(zip)) != null; ) {
          replayed.apply(new Committed(change.apply(entry)), Changes.IGNORED);
        }
        zones.add(new Replayed(replayed, name[2]));
      }
    }
    return zones;
  }

  private static Stream<CustodyRecord> records(ZoneState zone) {
    return LongStream.range(0, zone.archive().tree().size())
        .filter(leaf -> zone.archive().leaf(leaf) != null)
        .mapToObj(zone.archive()::record);
  }

  private static List<String> reasons(List<Replayed> zones, RecordType type) {
    return zones.stream()
        .flatMap(one -> records(one.zone()))
        .filter(record -> record.getType() == type)
        .map(CustodyRecord::getReason)
        .toList();
  }
}
