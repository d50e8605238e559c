package custody.lineage;

import static custody.api.RecordType.ADMIT;
import static custody.api.RecordType.CREATE;
import static custody.api.RecordType.REASSIGN;
import static custody.api.RecordType.SEAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.ByteString;
import custody.api.Federation;
import custody.api.RetiredRoster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ExportVerifierTest {
  /** After the header and two rosters. */
  private static final int FIRST_RECORD_LINE = 3;

  private final Story story = Story.ofNineRecords();
  private final List<CertifiedRecord> records = new ArrayList<>(story.records);
  private Federation federation = story.federation();

  @Test
  void acceptsExportsJoinedAndSavedOnWindows() throws IOException {
    String twice = "\ufeff" + story.export() + "\n" + story.export().strip();
    assertThat(verify(twice.replace("\n", "\r\n")))
        .map(Chain::head)
        .containsExactly(story.headAt(8), story.headAt(8));
  }

  @Test
  void acceptsAThousandHops() throws IOException {
    var hops = new Story();
    hops.add(CREATE, "z01", 1, "");
    for (int epoch = 1; epoch <= 1000; epoch++) {
      String from = epoch % 2 == 1 ? "z01" : "z02";
      String to = epoch % 2 == 1 ? "z02" : "z01";
      hops.add(SEAL, from, epoch, to);
      hops.add(ADMIT, to, epoch + 1L, from);
    }
    federation = hops.federation();
    assertThat(verify(hops.export()).getFirst().head().getEpoch()).isEqualTo(1001);
  }

  @Test
  void rejectsAChangeToAnyByteOfARecord() {
    ByteString bytes = records.get(3).hashed().bytes();
    for (int at = 0; at < bytes.size(); at++) {
      byte[] changed = bytes.toByteArray();
      changed[at] ^= 1;
      String text = Base64Text.encode(ByteString.copyFrom(changed));
      rejects(withLine(3, line -> line.addProperty("record", text)), 3, "");
    }
  }

  @Test
  void rejectsAFlippedBitAnywhere() {
    var random = new Random(1);
    ByteString export = ByteString.copyFromUtf8(story.export());
    for (int i = 0; i < 3000; i++) {
      ByteString damaged = Damage.flipBit(export, random);
      assertThatThrownBy(() -> ExportVerifier.verify(damaged.newInput(), federation, _ -> {}))
          .as(damaged.toStringUtf8())
          .isInstanceOf(LineageException.class);
    }
  }

  @Test
  void rejectsAnyMissingRecord() {
    for (int at = 0; at < records.size(); at++) {
      var fewer = new ArrayList<>(records);
      fewer.remove(at);
      rejects(story.export(fewer), at, "missing");
    }
  }

  @Test
  void rejectsReorderedRecords() {
    Collections.swap(records, 4, 5);
    rejects(story.export(records), 4, "out of order");
  }

  @Test
  void rejectsARepeatedRecord() {
    records.add(3, records.get(2));
    rejects(story.export(records), 3, "record 2 is repeated");
  }

  @Test
  void rejectsAForkThoughAQuorumSignedBothBranches() {
    CertifiedRecord otherSeal = story.certify(story.draft(3).setPeer("z03"));
    records.set(3, otherSeal);
    rejects(story.export(records), 4, "fork: it follows another record 3");
    records.add(3, story.records.get(3));
    rejects(story.export(records), 4, "fork: a second record 3");
  }

  @Test
  void rejectsABranchThatTheSinkDidNotTake() {
    records.set(8, story.certify(story.draft(8).setReason("another ending")));
    rejects(story.export(records), 8, "not the record that the sink has");
  }

  @Test
  void rejectsACertifiedRecordThatBreaksTheRules() {
    records.set(6, story.certify(story.draft(6).setZone("z01")));
    rejects(story.export(records), 6, "only z02 may write it");
  }

  @Test
  void rejectsTooFewSigners() {
    rejects(withSigners(2, lines -> lines.subList(0, 1)), 2, "too few signers");
  }

  @Test
  void rejectsOneSignerCountedTwice() {
    rejects(withSigners(2, lines -> List.of(lines.get(0), lines.get(0))), 2, "counted twice");
  }

  @Test
  void rejectsAnUnknownKeyEvenUnderAKnownName() {
    String text = Checkpoint.of(records.get(2).certificate()).text();
    SignedNote.Line stranger = Zone.signer("z02/2").signNote(text).signatures().getFirst();
    rejects(withSigners(2, lines -> List.of(lines.get(0), stranger)), 2, "unknown key");
  }

  @Test
  void rejectsAnotherFederationsExport() {
    federation = new Story().federation();
    rejects(story.export(), 0, "not signed by that zone's root key");
  }

  @Test
  void aRetiredRosterKeepsItsPastAndCertifiesNothingNew() throws IOException {
    var live = new Story();
    live.add(CREATE, "z01", 1, "");
    live.add(REASSIGN, "z01", 2, "");
    var retired = RetiredRoster.newBuilder().setVersion(1).setTimeMs(1000);
    federation =
        Federation.newBuilder()
            .addZones(live.z01.site().toBuilder().addRetiredRosters(retired))
            .build();
    assertThat(verify(live.export())).hasSize(1);

    live.add(REASSIGN, "z01", 3, "");
    rejects(live.export(), 2, "retired keys: roster 1 of z01");

    live.z01.rotate();
    live.records.set(2, live.certify(live.draft(2)));
    assertThat(verify(live.export())).hasSize(1);
  }

  @Test
  void aRevokedKeyCertifiesNothingAndItsZoneVouchesAgain() throws IOException {
    var revoking = federation.toBuilder();
    revoking.getZonesBuilder(1).addRevokedKeys(story.z02.replicas.get(1).verifierKey());
    federation = revoking.build();
    rejects(story.export(), 2, "revoked key: z02/2");
    assertThatThrownBy(
            () -> verify(story.export().replace("{\"record\":", "{\"forgotten\":true,\"record\":")))
        .hasMessageContaining("no present replica of the sink confirms it");

    story.z02.rotate();
    records.replaceAll(old -> story.certify(old.record().toBuilder()));
    assertThat(verify(story.export(records))).hasSize(1);
  }

  @Test
  void saysWhatIsWrongWithOtherFiles() {
    assertThatThrownBy(() -> verify("")).hasMessageContaining("starts with a header");
    assertThatThrownBy(() -> verify("job,zone\n")).hasMessage("line 1: the line is not JSON");
    assertThatThrownBy(() -> verify("[".repeat(60_000))).hasMessageContaining("not JSON");
    assertThatThrownBy(() -> verify("x".repeat(70_000))).hasMessageContaining("longer than 64 KiB");
    assertThatThrownBy(() -> verify(story.export().replace("lineage/v1", "lineage/v2")))
        .hasMessageContaining("reads only the format custody-lineage/v1");
  }

  private String withLine(int position, Consumer<JsonObject> change) {
    var lines = new ArrayList<>(story.export().lines().toList());
    var line = JsonParser.parseString(lines.get(FIRST_RECORD_LINE + position)).getAsJsonObject();
    change.accept(line);
    lines.set(FIRST_RECORD_LINE + position, line.toString());
    return String.join("\n", lines);
  }

  private String withSigners(int position, UnaryOperator<List<SignedNote.Line>> change) {
    return withLine(
        position,
        line -> {
          SignedNote note = SignedNote.parse(line.get("checkpoint").getAsString());
          var changed = new SignedNote(note.text(), change.apply(note.signatures()));
          line.addProperty("checkpoint", changed.toString());
        });
  }

  private void rejects(String export, int position, String why) {
    assertThatThrownBy(() -> verify(export))
        .isInstanceOf(LineageException.class)
        .hasMessageContainingAll("job loan-7, record " + position + ": ", why);
  }

  private List<Chain> verify(String export) throws IOException {
    var chains = new ArrayList<Chain>();
    ExportVerifier.verify(ByteString.copyFromUtf8(export).newInput(), federation, chains::add);
    return chains;
  }
}
