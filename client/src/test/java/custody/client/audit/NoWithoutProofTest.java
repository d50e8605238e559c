package custody.client.audit;

import static custody.api.RecordType.ABORT;
import static custody.api.RecordType.ADMIT;
import static custody.api.RecordType.CREATE;
import static custody.api.RecordType.SEAL;
import static custody.api.RecordType.TAKEOVER;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import custody.api.Certificate;
import custody.api.Cosignature;
import custody.api.CustodyRecord;
import custody.api.DatedStandbyNote;
import custody.api.Federation;
import custody.api.Head;
import custody.api.HeadsReply;
import custody.api.RecordType;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.lineage.CertifiedRecord;
import custody.lineage.Ed25519;
import custody.lineage.HashedRecord;
import custody.lineage.NoteSigner;
import custody.lineage.Roster;
import custody.lineage.StandbyNote;
import custody.lineage.Succession;
import java.io.StringWriter;
import java.security.KeyPair;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An auditor's answers about one job, from three scripted zones that sign their records. */
class NoWithoutProofTest {
  private static final long DAY = 86_400_000;

  private final Map<String, NoteSigner> keys = new HashMap<>();

  /** With these, a zone that is back on its true disks certifies its own records. */
  private final Map<String, NoteSigner> newKeys = new HashMap<>();

  /** By zone, its own records and its copies. */
  private final ListMultimap<String, HashedRecord> kept = ArrayListMultimap.create();

  private final Set<String> down = new HashSet<>();
  private final Set<String> restored = new HashSet<>();
  private final Map<String, Long> recoveredMs = new HashMap<>();
  private final ListMultimap<String, DatedStandbyNote> notes = ArrayListMultimap.create();
  private final Set<CustodyRecord> signedOnBackups = new HashSet<>();
  private final SinkJob.Builder atSink = SinkJob.newBuilder().setJob("a").setReservedBy("z1");
  private final Multiset<String> reads = HashMultiset.create();
  private final Federation.Builder federation =
      Federation.newBuilder().setSink(Site.newBuilder().setName("sink"));
  private final Auditor auditor;
  private volatile String halted = "";
  private int zoneFormat = 7;
  private @Nullable Head end;

  NoWithoutProofTest() {
    for (String zone : List.of("z1", "z2", "z3")) {
      KeyPair pair = Ed25519.generate();
      var key = new NoteSigner(zone, pair.getPrivate(), pair.getPublic());
      keys.put(zone, key);
      federation.addZonesBuilder().setName(zone).setRootKey(key.verifierKey());
    }
    auditor = newAuditor();
  }

  private Auditor newAuditor() {
    return new Auditor(
        (site, request) ->
            down.contains(site)
                ? failedFuture(new IllegalStateException("down"))
                : completedFuture(answer(site, request).build()),
        federation.build(),
        Duration.ofSeconds(5));
  }

  @Test
  void visitsFollowTheRecordsThatTheSinkHasYetToTake() {
    write(10, "z1", CREATE, "");
    confirm();
    move(20, "z1", 21, "z2");
    move(30, "z2", 31, "z3");

    Lineage lineage = auditor.lineage("a");

    assertThat(lineage.visits()).map(Visit::zone).containsExactly("z1", "z2", "z3");
    assertThat(lineage.at(Instant.MAX).zone()).isEqualTo("z3");
    assertThat(lineage.records()).as("what an export has").hasSize(1);
  }

  @Test
  void theyAreIncompleteWithoutTheLastHolderThoughThePastIsKnown() {
    movedToZ2();
    down.add("z2");

    Lineage lineage = auditor.lineage("a");

    assertThat(lineage.at(time(15)).zone()).isEqualTo("z1");
    assertThatThrownBy(lineage::visits).hasMessageContaining("z2 cannot be reached");
    assertThatThrownBy(() -> lineage.at(Instant.MAX)).isInstanceOf(IncompleteException.class);
  }

  @Test
  void theSendersCopyShowsAnAdmitThatALostZoneNeverToldTheSinkOf() {
    write(10, "z1", CREATE, "");
    write(20, "z1", SEAL, "z2");
    confirm();
    write(21, "z2", ADMIT, "z1");
    atSink.setStrandedBy("z2");

    assertThat(outcomes(auditor.lineage("a").knownVisits()))
        .containsExactly("z1 MOVED", "z2 STILL_THERE");
  }

  @Test
  void orIfThatWasRestored() {
    movedToZ2();
    restored.add("z2");

    assertThatThrownBy(auditor.lineage("a")::visits).hasMessageContaining("z2 was restored");
  }

  @Test
  void andAWriteOffIsNoNewEvidence() {
    movedToZ2();
    atSink.setStrandedBy("z2");

    assertThatThrownBy(auditor.lineage("a")::visits).hasMessageContaining("z2 is written off");
  }

  @Test
  void aSearchPassesOverAReservedIdButNotAJobWhoseCreateTheSinkLacks() {
    var found = new ArrayList<Lineage>();
    auditor.lineagesWith(Map.of(), found::add);
    assertThat(found).isEmpty();

    write(10, "z1", CREATE, "");
    auditor.lineagesWith(Map.of("other", "label"), found::add);
    auditor.lineagesWith(Map.of(), found::add);

    assertThat(found).map(Lineage::status).containsExactly(Lineage.Status.INCOMPLETE);
  }

  @Test
  void aSendersFastClockHidesNoLaterVisit() {
    write(10, "z1", CREATE, "");
    move(20 + DAY, "z1", 21, "z2");
    move(30, "z2", 31, "z3");
    confirm();

    assertThat(zonesAt(25)).contains("z2");
    assertThat(zonesAt(40)).contains("z3");
    assertThat(auditor.lineage("a").during(time(40), time(41)))
        .map(Whereabouts::zone)
        .contains("z3");
    assertThatThrownBy(() -> auditor.lineage("a").at(time(40))).hasMessageContaining("disagree");
  }

  @Test
  void norDoesTheVisitedZonesOwnClock() {
    write(DAY + 10, "z1", CREATE, "");
    move(DAY + 20, "z1", 21, "z2");
    move(30, "z2", DAY + 31, "z1");
    move(DAY + 40, "z1", 2 * DAY + 41, "z3");
    confirm();

    assertThat(zonesAt(DAY + 25)).contains("z2").doesNotContain("z3");
    assertThat(zonesAt(DAY + 45)).contains("z3").doesNotContain("z2");
  }

  @Test
  void norDoesAClockThatWasWrongOnlyAtTheCreateOrTheRetire() {
    atSink.setReservedMs(2 * DAY).setRetiredMs(8 * DAY);
    write(4 * DAY, "z1", CREATE, "");
    write(6 * DAY, "z1", RecordType.RETIRE, "");
    confirm();

    for (long ms : List.of(3 * DAY, 7 * DAY)) {
      assertThat(zonesAt(ms)).containsExactly("z1");
      assertThatThrownBy(() -> auditor.lineage("a").at(time(ms))).hasMessageContaining("disagree");
    }
    assertThat(zonesAt(DAY)).isEmpty();
    assertThat(zonesAt(9 * DAY)).isEmpty();
    assertThat(auditor.lineage("a").at(time(5 * DAY)).state()).isEqualTo(Whereabouts.State.HELD);
  }

  @Test
  void aCreateThatIsDatedTooEarlyGivesNoSureAnswer() {
    atSink.setReservedMs(4 * DAY);
    write(2 * DAY, "z1", CREATE, "");
    confirm();
    Lineage lineage = auditor.lineage("a");
    assertThat(lineage.at(time(5 * DAY)).state()).isEqualTo(Whereabouts.State.HELD);

    assertThat(catchThrowable(() -> lineage.at(time(3 * DAY))))
        .as("between the two dates")
        .hasMessageContaining("disagree");
  }

  @Test
  void norDoesASealOfTheSameSlowZone() {
    atSink.setReservedMs(4 * DAY);
    write(DAY, "z1", CREATE, "");
    move(2 * DAY, "z1", 5 * DAY, "z2");
    confirm();
    Lineage lineage = auditor.lineage("a");

    assertThat(lineage.during(time(4 * DAY + 1), time(4 * DAY + 2)))
        .map(Whereabouts::state)
        .containsExactly(Whereabouts.State.HELD, Whereabouts.State.IN_TRANSIT);
    assertThat(lineage.at(time(6 * DAY)).zone()).isEqualTo("z2");
  }

  @Test
  void norDoesASlowZoneThatTheJobOnlyPassedThrough() {
    write(DAY, "z1", CREATE, "");
    move(4 * DAY, "z1", 2 * DAY, "z2");
    move(3 * DAY, "z2", 5 * DAY, "z3");
    confirm();

    assertThatThrownBy(() -> auditor.lineage("a").at(time(4 * DAY + 1)))
        .hasMessageContaining("disagree");
  }

  @Test
  void norDoesARetireThatIsDatedTooLate() {
    atSink.setReservedMs(DAY).setRetiredMs(4 * DAY);
    write(DAY, "z1", CREATE, "");
    write(6 * DAY, "z1", RecordType.RETIRE, "");
    confirm();
    Lineage lineage = auditor.lineage("a");

    assertThatThrownBy(() -> lineage.at(time(5 * DAY))).hasMessageContaining("disagree");
    assertThat(lineage.at(time(3 * DAY)).state()).isEqualTo(Whereabouts.State.HELD);
    assertThat(lineage.at(time(7 * DAY)).state()).isEqualTo(Whereabouts.State.RETIRED);
  }

  @Test
  void aMisdatedDepartureIsFoundByTheDateOfItsVerdict() {
    write(10, "z1", CREATE, "");
    move(20, "z1", DAY + 21, "z2");

    assertThat(departures(time(0), time(DAY))).hasSize(1);
    assertThat(departures(time(DAY), time(2 * DAY))).hasSize(1);
    assertThat(departures(time(2 * DAY), time(3 * DAY))).isEmpty();
  }

  @Test
  void anOrdinaryOneIsInOnePeriodOnly() {
    movedToZ2();

    assertThat(departures(time(21), time(DAY))).isEmpty();
  }

  @Test
  void aDepartureHasTheVerdictThatItsSenderHeard() {
    movedToZ2();
    CustodyRecord admit = kept.removeAll("z2").getLast().record();
    assertThat(departures()).containsExactly(Departure.Outcome.ADMITTED);

    kept.put("z2", HashedRecord.of(admit.toBuilder().setType(ABORT).setEpoch(1).build()));
    assertThat(departures()).containsExactly(Departure.Outcome.ADMITTED);
  }

  @Test
  void aRestoredZoneShowsNeitherThatAMoveIsUnsettledNorThatNoOtherLeft() {
    write(10, "z1", CREATE, "");
    write(20, "z1", SEAL, "z2");
    assertThat(departures()).containsExactly(Departure.Outcome.UNSETTLED);

    restored.add("z2");
    assertThat(departures()).containsExactly(Departure.Outcome.UNKNOWN);

    restored.add("z1");
    assertThatThrownBy(this::departures).isInstanceOf(IncompleteException.class);
  }

  @Test
  void aRestoredZoneIsNotWaitedForToGiveWhatItForgot() {
    movedToZ2();
    kept.removeAll("z2");
    restored.add("z2");

    assertThat(auditor.lineage("a").isVerified()).as("by the sender's copy").isTrue();
    assertThat(reads.count("z2")).as("one for its records, and one for its copies").isEqualTo(2);
    assertThat(faults()).contains("record 2 is missing: z2 wrote it and no longer has it");
  }

  @Test
  void norIsAnyZoneOnceTheChainIsWhole() {
    movedToZ2();
    kept.removeAll("z2");

    assertThat(auditor.lineage("a").isVerified()).isTrue();
    assertThat(reads.count("z2")).as("twice for its records, and once for its copies").isEqualTo(3);
  }

  @Test
  void aLineageSaysThatItsJobHasStoppedOnlyIfARestoredHolderHasForgottenIt() {
    movedToZ2();
    restored.add("z2");
    assertThat(auditor.lineage("a").sequel().doubt()).doesNotContain("pays nowhere");

    kept.removeAll("z2");

    assertThat(auditor.lineage("a").sequel().doubt()).contains("z2 was restored", "pays nowhere");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTrueDisksAreNotFaultedForAnAbortThatTheirZoneSignedOnABackup(boolean hadAdmitted) {
    write(10, "z1", CREATE, "");
    write(20, "z1", SEAL, "z2");
    write(30, "z2", ABORT, "z1");
    CustodyRecord abort = kept.removeAll("z2").getLast().record();
    write(40, "z1", RecordType.RETURN, "z2");
    write(50, "z1", RecordType.RETIRE, "");
    confirm();
    if (hadAdmitted) {
      kept.put("z2", HashedRecord.of(abort.toBuilder().setType(ADMIT).setEpoch(2).build()));
    }
    signedOnBackups.add(abort);

    AuditReport report = auditor.audit(null, (_, _) -> {});

    assertThat(report.findings()).isEmpty();
    assertThat(report.forkedJobs()).hasSize(hadAdmitted ? 1 : 0);
    assertThat(auditor.lineage("a").records()).hasSize(5);
    assertThat(auditor.lineage("a").isVerified()).isTrue();

    signedOnBackups.clear();
    restored.add("z2");
    assertThat(faults())
        .anyMatch(it -> it.startsWith(hadAdmitted ? "fork: record 2" : "record 2 is missing"));
  }

  @Test
  void norWhileASilentZoneLeavesAGapAboveThatAbort() {
    write(10, "z1", CREATE, "");
    write(20, "z1", SEAL, "z2");
    write(30, "z2", ABORT, "z1");
    signedOnBackups.add(kept.removeAll("z2").getLast().record());
    write(40, "z1", RecordType.RETURN, "z2");
    move(50, "z1", 51, "z3");
    write(60, "z3", RecordType.REASSIGN, "");
    move(70, "z3", 71, "z1");
    confirm();
    down.add("z3");

    assertThat(auditor.lineage("a").status()).isEqualTo(Lineage.Status.INCOMPLETE);
  }

  /** The true disks of z2 pass the job to z3, and its backup aborts the move that brought it. */
  private void overruleACopy(int reassignments) {
    write(10, "z1", CREATE, "");
    write(20, "z1", SEAL, "z2");
    confirm();
    Head seal = end;
    write(21, "z2", ADMIT, "z1");
    kept.get("z1").removeLast();
    for (int i = 0; i < reassignments; i++) {
      write(21, "z2", RecordType.REASSIGN, "");
    }
    move(22, "z2", 23, "z3");
    end = seal;
    write(30, "z2", ABORT, "z1");
    signedOnBackups.add(kept.get("z2").removeLast().record());
    write(40, "z1", RecordType.RETURN, "z2");
  }

  /** With enough of them, the copy's move is above the sink's head. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aZoneThatHadAnOverruledCopyWasVisited(int reassignments) {
    overruleACopy(reassignments);
    confirm();

    Lineage lineage = auditor.lineage("a");

    assertThat(lineage.visits())
        .map(it -> it.zone() + " " + it.outcome())
        .containsExactly("z1 STILL_THERE", "z2 REFUSED", "z2 OVERRULED", "z3 OVERRULED");
    assertThat(lineage.falseRecords()).hasSize(3 + reassignments);
    assertThat(lineage.records()).as("what an export has").hasSize(4);
  }

  @Test
  void soWasOneThatGotItFromASenderWhoseReturnIsOverruled() {
    write(10, "z1", CREATE, "");
    write(20, "z1", SEAL, "z2");
    Head seal = end;
    write(21, "z2", ADMIT, "z1");
    kept.get("z1").removeLast();
    confirm();
    end = seal;
    write(30, "z2", ABORT, "z1");
    signedOnBackups.add(kept.get("z2").removeLast().record());
    write(40, "z1", RecordType.RETURN, "z2");
    move(50, "z1", 51, "z3");

    assertThat(auditor.lineage("a").visits()).map(Visit::zone).contains("z3");
    assertThat(zonesAt(45)).contains("z1", "z2");
    assertThat(departures()).containsExactly(Departure.Outcome.ADMITTED);
  }

  @Test
  void visitsAreIncompleteUntilTheSinkHasChosenBetweenTheBranches() {
    overruleACopy(0);

    assertThatThrownBy(auditor.lineage("a")::visits).hasMessageContaining("two branches");
  }

  @Test
  void soIsThePlaceOfTheJobWhileBothWereWritten() {
    overruleACopy(0);
    confirm();

    Lineage lineage = auditor.lineage("a");

    assertThatThrownBy(() -> lineage.at(time(25))).hasMessageContaining("overruled");
    assertThat(lineage.at(time(15)).zone()).isEqualTo("z1");
    assertThat(lineage.at(Instant.MAX).zone()).isEqualTo("z1");
  }

  @Test
  void anOverruledCopyMayHaveGoneOnFromASilentZone() {
    overruleACopy(0);
    confirm();
    down.add("z3");

    Lineage lineage = auditor.lineage("a");

    assertThatThrownBy(lineage::visits).hasMessageContaining("z3 cannot be reached");
    assertThat(lineage.at(Instant.MAX).zone()).isEqualTo("z1");
  }

  @Test
  void orFromTrueDisksThatAreNotBackYet() {
    overruleACopy(0);
    confirm();
    kept.replaceValues("z2", signedOnBackups.stream().map(HashedRecord::of).toList());
    restored.add("z2");

    assertThatThrownBy(auditor.lineage("a")::visits).hasMessageContaining("z2 was restored");
  }

  /** Zone z1 passes the job to z2, and is put on a backup from before that. */
  private void forgetAMoveToZ2() {
    write(10, "z1", CREATE, "");
    confirm();
    Head create = end;
    move(20, "z1", 21, "z2");
    kept.get("z1").subList(1, 3).clear();
    end = create;
    restored.add("z1");
  }

  @Test
  void aFormerHolderThatWasRestoredMayHaveSentACopyAnywhere() {
    forgetAMoveToZ2();
    move(30, "z1", 31, "z3");
    confirm();

    Lineage lineage = auditor.lineage("a");

    assertThatThrownBy(lineage::visits).hasMessageContaining("z1 was restored");
    assertThat(lineage.knownVisits())
        .map(it -> it.zone() + " " + it.outcome())
        .containsExactly("z1 MOVED", "z3 STILL_THERE", "z2 OVERRULED");
    assertThat(lineage.falseRecords()).map(it -> it.record().getZone()).containsExactly("z2");
    assertThatThrownBy(() -> lineage.at(time(25))).isInstanceOf(IncompleteException.class);
    assertThat(lineage.at(Instant.MAX).zone()).isEqualTo("z3");
    assertThat(lineage.records()).as("what an export has").hasSize(3);
  }

  @Test
  void soMayOneThatRetiredTheJob() {
    forgetAMoveToZ2();
    write(30, "z1", RecordType.RETIRE, "");
    confirm();

    assertThatThrownBy(auditor.lineage("a")::visits).hasMessageContaining("z1 was restored");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andTheSinkMayYetTakeThatCopyForTheJob(boolean isRetired) {
    forgetAMoveToZ2();
    move(30, "z1", 31, "z3");
    if (isRetired) {
      write(40, "z3", RecordType.RETIRE, "");
    }

    assertThatThrownBy(() -> auditor.lineage("a").at(Instant.MAX))
        .hasMessageContaining("z1 was restored");
  }

  @Test
  void aRestoredZoneThatRefusedTheJobMayFirstHaveAdmittedIt() {
    write(10, "z1", CREATE, "");
    write(20, "z1", SEAL, "z2");
    write(30, "z2", ABORT, "z1");
    write(40, "z1", RecordType.RETURN, "z2");
    confirm();
    restored.add("z2");

    assertThatThrownBy(auditor.lineage("a")::visits).hasMessageContaining("z2 was restored");
  }

  @Test
  void aSilentFormerHolderCannotSayThatItWasNotRestored() {
    movedToZ2();
    move(30, "z2", 31, "z3");
    confirm();
    down.add("z2");

    Lineage lineage = auditor.lineage("a");

    assertThatThrownBy(lineage::visits).hasMessageContaining("z2 cannot be reached");
    lineage.requireKnownUntil(time(15));
    assertThat(lineage.at(Instant.MAX).zone()).isEqualTo("z3");
  }

  /** Z9. z1 has forgotten its Seal, and signs its Create with new keys. */
  private void forgetASealAndRevokeItsKeys() {
    movedToZ2();
    write(30, "z2", RecordType.RETIRE, "");
    confirm();
    kept.putAll("sink", List.copyOf(kept.get("z1")));
    kept.get("z1").subList(1, 3).clear();
    federation.getZonesBuilder(0).addRevokedKeys(federation.getZones(0).getRootKey());
    KeyPair pair = Ed25519.generate();
    newKeys.put("z1", new NoteSigner("z1", pair.getPrivate(), pair.getPublic()));
  }

  @Test
  void aRecordThatARecoveredZoneForgotOutlastsARevocationOnTheSinksWord() {
    forgetASealAndRevokeItsKeys();
    recoveredMs.put("z1", 100L);

    Lineage lineage = newAuditor().lineage("a");

    assertThat(lineage.problem()).isEmpty();
    assertThat(lineage.records())
        .map(CertifiedRecord::isUnderRevokedKeys)
        .containsExactly(false, true, false, false);
    assertThat(newAuditor().audit(null, (_, _) -> {}).findings()).isEmpty();
    assertThatThrownBy(() -> lineage.export(new StringWriter()))
        .hasMessageContaining("the sink must confirm");
  }

  @Test
  void soDoTheRecordsOfAZoneThatIsLost() {
    forgetASealAndRevokeItsKeys();
    kept.removeAll("z1");
    federation.getZonesBuilder(0).setWrittenOff(true);

    Lineage lineage = newAuditor().lineage("a");

    assertThat(lineage.problem()).isEmpty();
    assertThat(lineage.records())
        .map(CertifiedRecord::isUnderRevokedKeys)
        .containsExactly(true, true, false, false);
    assertThat(newAuditor().audit(null, (_, _) -> {}).underRevokedKeys()).isEqualTo(2);
  }

  @Test
  void butNotThoseOfAZoneThatOnlyDoesNotAnswer() {
    forgetASealAndRevokeItsKeys();
    down.add("z1");

    assertThat(newAuditor().lineage("a").status()).isEqualTo(Lineage.Status.INCOMPLETE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"never restored", "recovered earlier", "not at the sink"})
  void revokedKeysCertifyNothingElse(String how) {
    forgetASealAndRevokeItsKeys();
    switch (how) {
      case "recovered earlier" -> recoveredMs.put("z1", 15L);
      case "not at the sink" -> {
        recoveredMs.put("z1", 100L);
        kept.removeAll("sink");
      }
      default -> {}
    }

    assertThat(newAuditor().lineage("a").problem()).contains("z1 wrote it and no longer has it");
  }

  private void abortOnABackupAndRevokeItsKeys() {
    write(10, "z1", CREATE, "");
    write(20, "z1", SEAL, "z2");
    write(30, "z2", ABORT, "z1");
    signedOnBackups.add(kept.removeAll("z2").getLast().record());
    write(40, "z1", RecordType.RETURN, "z2");
    write(50, "z1", RecordType.RETIRE, "");
    confirm();
    federation.getZonesBuilder(1).addRevokedKeys(federation.getZones(1).getRootKey());
  }

  /** Z6: the true disks have signed the Abort again, as those of 0.4.1 did. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thatJobCanStillBeExportedOnceThoseKeysAreRevoked(boolean hadAdmitted) {
    abortOnABackupAndRevokeItsKeys();
    KeyPair pair = Ed25519.generate();
    newKeys.put("z2", new NoteSigner("z2", pair.getPrivate(), pair.getPublic()));
    CustodyRecord abort = signedOnBackups.iterator().next();
    if (hadAdmitted) {
      kept.put("z2", HashedRecord.of(abort.toBuilder().setType(ADMIT).setEpoch(2).build()));
    }
    kept.put("z2", HashedRecord.of(abort));

    assertThat(newAuditor().audit(null, (_, _) -> {}).findings()).isEmpty();
    var outcomes = new ArrayList<Departure.Outcome>();
    newAuditor().departures("z1", Instant.MIN, Instant.MAX, it -> outcomes.add(it.outcome()));
    assertThat(outcomes).containsExactly(Departure.Outcome.ABORTED);

    assertThat(newAuditor().lineage("a").isVerified()).as("can be exported").isTrue();
    atSink.setReservedBy("z2");
    down.add("z1");
    assertThat(newAuditor().lineage("a").status())
        .as("without the sender")
        .isEqualTo(Lineage.Status.INCOMPLETE);
  }

  @Test
  void theTrueDisksAreNotBlamedForItEither() {
    abortOnABackupAndRevokeItsKeys();

    assertThat(newAuditor().lineage("a").problem()).contains("on a backup", "revoked");
    assertThat(newAuditor().audit(null, (_, _) -> {}).verdict())
        .isEqualTo(AuditReport.Verdict.INCOMPLETE);
  }

  @Test
  void aJobMayHaveGoneOnFromARestoredZoneThatHasAbortedItsMove() {
    write(10, "z1", CREATE, "");
    confirm();
    write(20, "z1", SEAL, "z2");
    write(30, "z2", ABORT, "z1");
    restored.add("z2");

    assertThatThrownBy(auditor.lineage("a")::visits).hasMessageContaining("z2 was restored");
  }

  @Test
  void aRestoredZonesAbortSaysNothingOfAMoveUnlessItsSenderTookIt() {
    write(10, "z1", CREATE, "");
    write(20, "z1", SEAL, "z2");
    write(30, "z2", ABORT, "z1");
    signedOnBackups.add(kept.get("z2").getLast().record());
    restored.add("z2");
    assertThat(departures()).containsExactly(Departure.Outcome.ABORTED);

    kept.get("z1").removeLast();

    assertThat(departures()).containsExactly(Departure.Outcome.UNKNOWN);
  }

  @Test
  void norDoesOneThatItsReleaseLeftUnmarked() {
    write(10, "z1", CREATE, "");
    write(20, "z1", SEAL, "z2");
    write(30, "z2", ABORT, "z1");
    kept.get("z1").removeLast();
    assertThat(departures()).containsExactly(Departure.Outcome.ABORTED);

    restored.add("z2");

    assertThat(departures()).containsExactly(Departure.Outcome.UNKNOWN);
  }

  @Test
  void anAuditFindsARestoreThatCameWhileItRan() {
    movedToZ2();
    write(30, "z2", RecordType.RETIRE, "");
    confirm();
    assertThat(auditor.audit(null, (_, _) -> {}).verdict()).isEqualTo(AuditReport.Verdict.PASSED);

    AuditReport report = auditor.audit(null, (jobs, _) -> halted = jobs > 0 ? "restored" : "");

    assertThat(report.findings()).map(Finding::check).containsExactly(Finding.Check.LEDGER);
  }

  /** Cut off together, z1 moves the job to z3. Its standby z2 then takes the job over. */
  private void voidAMoveToZ3(int reassignments) {
    write(10, "z1", CREATE, "");
    kept.putAll("sink", kept.get("z1"));
    Head create = end;
    move(20, "z1", 21, "z3");
    for (int i = 0; i < reassignments; i++) {
      write(22, "z3", RecordType.REASSIGN, "");
    }
    end = create;
    write(30, "z2", TAKEOVER, "z1");
    confirm();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aZoneThatAdmittedAMoveWhichATakeoverVoidedWasVisited(int laterRecords) {
    voidAMoveToZ3(0);
    for (int i = 0; i < laterRecords; i++) {
      write(40, "z2", RecordType.REASSIGN, "");
    }
    confirm();

    Lineage lineage = auditor.lineage("a");

    assertThat(outcomes(lineage.visits()))
        .containsExactly("z1 TAKEN_OVER", "z2 STILL_THERE", "z3 OVERRULED");
    assertThat(lineage.falseRecords()).hasSize(2);
    assertThatThrownBy(() -> lineage.at(time(25))).hasMessageContaining("overruled");
    assertThat(lineage.at(Instant.MAX).zone()).isEqualTo("z2");
    AuditReport report = auditor.audit(null, (_, _) -> {});
    assertThat(report.findings()).noneMatch(it -> it.check() == Finding.Check.CHAIN);
    assertThat(report.forkedJobs()).as("a cut is no fault").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"z1", "z3"})
  void thatCopyMayHaveGoneOnUntilEachZoneThatHadItAnswers(String silent) {
    voidAMoveToZ3(1);
    down.add(silent);

    Lineage lineage = auditor.lineage("a");

    assertThatThrownBy(lineage::visits).hasMessageContaining(silent + " cannot be reached");
    assertThat(outcomes(lineage.knownVisits())).contains("z3 OVERRULED");
    assertThat(lineage.at(Instant.MAX).zone()).isEqualTo("z2");
  }

  private void takeASealedJobBack() {
    write(10, "z1", CREATE, "");
    write(20, "z1", SEAL, "z2");
    write(30, "z1", TAKEOVER, "z1");
    confirm();
  }

  @Test
  void aSenderThatTakesItsJobBackHasOneStayAndItsSealWasOnlyAnOffer() {
    takeASealedJobBack();

    assertThat(outcomes(auditor.lineage("a").visits()))
        .containsExactly("z1 STILL_THERE", "z2 OFFERED");
  }

  @Test
  void aTakeoverThatTheSinkHasNotTakenMovesNoJob() {
    movedToZ2();
    write(30, "z1", TAKEOVER, "z2");

    Lineage lineage = auditor.lineage("a");

    assertThat(lineage.at(Instant.MAX).zone()).isEqualTo("z2");
    assertThat(outcomes(lineage.visits())).containsExactly("z1 MOVED", "z2 STILL_THERE");
  }

  @Test
  void aVoidMoveIsNoAdmittedDepartureAndTheTakeoverIsOneToo() {
    voidAMoveToZ3(0);
    nameStandby("z1", "z2", 0);

    assertThat(departures())
        .containsExactly(Departure.Outcome.TAKEN_OVER, Departure.Outcome.BY_TAKEOVER);
    assertThat(departures(time(25), time(DAY))).containsExactly(Departure.Outcome.BY_TAKEOVER);
    assertThat(departures(time(DAY), time(2 * DAY))).isEmpty();
  }

  @Test
  void norIsItInAZoneThatIsNotFinalized() {
    voidAMoveToZ3(0);
    zoneFormat = 6;

    assertThat(departures()).containsExactly(Departure.Outcome.TAKEN_OVER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSealThatItsSenderTookBackIsSettled(boolean isReceiverDown) {
    takeASealedJobBack();
    nameStandby("z1", "z3", 0);
    down.add(isReceiverDown ? "z2" : "");

    assertThat(departures()).containsExactly(Departure.Outcome.TAKEN_OVER);
  }

  @Test
  void aMoveBeforeATakeoverKeepsItsVerdictButOnlyTheSinkCanTell() {
    movedToZ2();
    write(30, "z3", TAKEOVER, "z2");
    confirm();
    assertThat(departures()).containsExactly(Departure.Outcome.ADMITTED);

    down.add("sink");

    assertThatThrownBy(this::departures).hasMessageContaining("sink cannot be reached");
  }

  @Test
  void aRecoveredZoneIsNoWitnessToTheTimeBeforeItsRecovery() {
    forgetAMoveToZ2();
    restored.clear();
    recoveredMs.put("z1", 25L);
    write(30, "z1", SEAL, "z3");
    write(31, "z3", ABORT, "z1");
    write(32, "z1", RecordType.RETURN, "z3");
    confirm();

    Lineage lineage = auditor.lineage("a");

    assertThatThrownBy(lineage::visits).hasMessageContaining("z1 was restored");
    assertThat(outcomes(lineage.knownVisits())).contains("z2 OVERRULED");
    assertThat(lineage.at(Instant.MAX).zone()).isEqualTo("z1");
    assertThatThrownBy(this::departures).hasMessageContaining("z1 was restored");
    assertThat(departures(time(26), time(DAY))).containsExactly(Departure.Outcome.ABORTED);
  }

  @Test
  void butItIsOneForAJobThatCameLater() {
    recoveredMs.put("z1", 5L);
    movedToZ2();

    assertThat(outcomes(auditor.lineage("a").visits()))
        .containsExactly("z1 MOVED", "z2 STILL_THERE");
  }

  @Test
  void theForkThatARecoveryExcusesStillShowsItsVisits() {
    write(10, "z1", CREATE, "");
    Head create = end;
    move(20, "z1", 21, "z2");
    end = create;
    move(22, "z1", 23, "z3");
    confirm();
    recoveredMs.put("z1", 25L);

    assertThat(outcomes(auditor.lineage("a").knownVisits()))
        .containsExactly("z1 MOVED", "z3 STILL_THERE", "z2 OVERRULED");
  }

  @Test
  void aRecoveredReceiverDoesNotShowThatAMoveIsUnsettled() {
    write(10, "z1", CREATE, "");
    write(20, "z1", SEAL, "z2");
    recoveredMs.put("z2", 25L);

    assertThat(departures()).containsExactly(Departure.Outcome.UNKNOWN);
  }

  @Test
  void theStandbyOfAZoneThatHadAnOverruledCopyMayHaveHadOneToo() {
    overruleACopy(0);
    confirm();
    nameStandby("z3", "z1", 0);

    assertThat(standbyVisits()).map(Visit::cameFrom).containsExactly("z3");
  }

  @Test
  void aHoldersFastClockHidesNoStandby() {
    write(10, "z1", CREATE, "");
    move(20, "z1", DAY + 21, "z2");
    confirm();
    nameStandby("z2", "z3", 0);

    assertThat(standbyVisits()).singleElement().matches(it -> it.overlaps(time(25), time(26)));
  }

  @Test
  void norDoesOneThatWasFastOnlyAsTheStandbyWasNamed() {
    movedToZ2();
    nameStandby("z1", "z3", DAY);
    notes.put("z1", notes.get("z1").removeFirst().toBuilder().setSinkTimeMs(5).build());

    assertThat(standbyVisits()).singleElement().matches(it -> it.overlaps(time(15), time(16)));
  }

  @Test
  void norDoesOneThatWasSlowAsTheStandbyWasWithdrawn() {
    write(10, "z1", CREATE, "");
    confirm();
    nameStandby("z1", "z3", 0);
    String cleared =
        StandbyNote.issue("z1", 2, List.of(), 0, requireNonNull(keys.get("z1"))).note();
    notes.put(
        "z1",
        DatedStandbyNote.newBuilder().setNote(cleared).setTimeMs(5).setSinkTimeMs(DAY).build());

    assertThat(standbyVisits())
        .singleElement()
        .matches(it -> it.overlaps(time(DAY - 2), time(DAY - 1)));
  }

  @Test
  void aStandbyThatIsDownMayStillHaveItsCopy() {
    movedToZ2();
    nameStandby("z1", "z3", 0);
    assertThat(standbyVisits()).noneMatch(it -> it.overlaps(time(DAY), time(DAY + 1)));

    down.add("z3");

    assertThat(standbyVisits()).anyMatch(it -> it.overlaps(time(DAY), time(DAY + 1)));
  }

  @Test
  void aTakeoverByAZoneThatTheFederationFileLacksIsNotPassedOver() {
    voidAMoveToZ3(0);
    nameStandby("z1", "z2", 0);
    federation.removeZones(1);

    assertThatThrownBy(() -> newAuditor().departures("z1", Instant.MIN, Instant.MAX, _ -> {}))
        .isInstanceOf(IncompleteException.class)
        .hasMessageContaining("a takeover of a cannot be read");
  }

  @Test
  void anAuditAsksEachZoneAfreshAtItsEnd() {
    movedToZ2();
    write(30, "z2", RecordType.RETIRE, "");
    confirm();

    AuditReport report = auditor.audit(null, (jobs, _) -> restored.add(jobs > 0 ? "z2" : ""));

    assertThat(report.findings()).map(Finding::subject).containsExactly("z2");
  }

  private List<Visit> standbyVisits() {
    StandbyHistory standbys = auditor.standbys();
    return auditor.lineage("a").knownVisits().stream()
        .flatMap(held -> standbys.during(held).stream())
        .toList();
  }

  private void nameStandby(String zone, String standby, long ms) {
    String note =
        StandbyNote.issue(zone, 1, List.of(standby), 0, requireNonNull(keys.get(zone))).note();
    notes.put(zone, DatedStandbyNote.newBuilder().setNote(note).setTimeMs(ms).build());
  }

  private static List<String> outcomes(List<Visit> visits) {
    return visits.stream().map(it -> it.zone() + " " + it.outcome()).toList();
  }

  private List<String> faults() {
    return auditor.audit(null, (_, _) -> {}).findings().stream().map(Finding::problem).toList();
  }

  private List<String> zonesAt(long ms) {
    return auditor.lineage("a").visits().stream()
        .filter(visit -> visit.overlaps(time(ms), time(ms + 1)))
        .map(Visit::zone)
        .toList();
  }

  private List<Departure.Outcome> departures() {
    return departures(Instant.MIN, Instant.MAX);
  }

  private List<Departure.Outcome> departures(Instant from, Instant until) {
    var outcomes = new ArrayList<Departure.Outcome>();
    auditor.departures("z1", from, until, it -> outcomes.add(it.outcome()));
    return outcomes;
  }

  private static Instant time(long ms) {
    return Instant.ofEpochMilli(ms);
  }

  private void movedToZ2() {
    write(10, "z1", CREATE, "");
    move(20, "z1", 21, "z2");
    confirm();
  }

  private void confirm() {
    atSink.setHead(requireNonNull(end));
  }

  private void move(long sealedMs, String from, long admittedMs, String to) {
    write(sealedMs, from, SEAL, to);
    write(admittedMs, to, ADMIT, from);
  }

  private void write(long ms, String zone, RecordType type, String peer) {
    var record = CustodyRecord.newBuilder().setFormat(1).setJob("a").setEpoch(1);
    if (end != null) {
      record
          .setPosition(end.getPosition() + 1)
          .setPrevious(end.getHash())
          .setEpoch(end.getEpoch() + (Succession.opensEpoch(type) ? 1 : 0));
      if (type == TAKEOVER) {
        record.setAbsence(1).setEpoch(Succession.nextTakeoverEpoch(end.getEpoch()));
      }
    }
    var hashed =
        HashedRecord.of(record.setTimeMs(ms).setZone(zone).setType(type).setPeer(peer).build());
    end = Succession.headAfter(end, hashed);
    kept.put(zone, hashed);
    if (type != TAKEOVER) {
      kept.put(peer, hashed);
    }
  }

  private synchronized Reply.Builder answer(String site, Request request) {
    var reply = Reply.newBuilder();
    switch (request.getCallCase()) {
      case GET_HEADS -> reply.setGetHeads(HeadsReply.newBuilder().addJobs(atSink));
      case LIST_HEADS -> reply.setListHeads(HeadsReply.newBuilder().addJobs(atSink));
      case GET_SINK -> reply.getGetSinkBuilder().setHalted(halted).setFormat(7);
      case GET_ZONE -> describe(site, reply.getGetZoneBuilder());
      case GET_RECORDS -> {
        reads.add(site);
        boolean withCopies = request.getGetRecords().getWithCopies();
        kept.get(site).stream()
            .filter(it -> withCopies || it.record().getZone().equals(site))
            .forEach(it -> certify(site, it, reply.getGetRecordsBuilder()));
      }
      case GET_TAKEN_RECORDS ->
          kept.get(site).forEach(it -> certify(site, it, reply.getGetTakenRecordsBuilder()));
      case LIST_RECORDS ->
          certify(
              site,
              kept.get(site).get(1),
              reply.getListRecordsBuilder().setSize(1).setNextIndex(1));
      default -> {}
    }
    return reply;
  }

  private void describe(String zone, ZoneInfo.Builder info) {
    info.setFormat(zoneFormat).setRestored(restored.contains(zone) ? "yes" : "");
    info.addAllStandbyNotes(notes.get(zone));
    info.getProtectionBuilder().setHighestVersion(notes.get(zone).size());
    if (recoveredMs.containsKey(zone)) {
      info.getRecoveryBuilder().setTimeMs(recoveredMs.get(zone));
    }
  }

  /** As the only leaf of a tree. */
  private void certify(String keeper, HashedRecord record, RecordsReply.Builder reply) {
    String zone = record.record().getZone();
    NoteSigner root = requireNonNull(keys.get(zone));
    NoteSigner key = zone.equals(keeper) ? newKeys.getOrDefault(zone, root) : root;
    int version = key.equals(root) ? 1 : 2;
    var signature =
        Cosignature.newBuilder().setSignature(key.signCheckpoint(zone, 1, record.hash()));
    var certificate = Certificate.newBuilder().setZone(zone).setRosterVersion(version).setSize(1);
    certificate.setSignedAgain(version == 2 && signedOnBackups.contains(record.record()));
    certificate.setByRestoredZone(version == 1 && signedOnBackups.contains(record.record()));
    reply
        .addRosters(Roster.issue(zone, version, List.of(key.verifierKey()), root))
        .addBundlesBuilder()
        .setCertificate(certificate.setRoot(record.hash()).addSignatures(signature))
        .addIndexes(0)
        .addRecords(record.bytes());
  }
}
