package custody.cli.e2e;

import static custody.api.RecordType.ABORT;
import static custody.api.RecordType.ADMIT;
import static custody.api.RecordType.REASSIGN;
import static custody.api.RecordType.RETIRE;
import static custody.api.RecordType.RETURN;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Federation;
import custody.api.Head;
import custody.api.RecordType;
import custody.api.RetiredRoster;
import custody.api.Shards;
import custody.api.SinkJob;
import custody.api.Site;
import custody.client.CustodyClient;
import custody.keys.Rotation;
import custody.keys.SigningKeys;
import custody.keys.SiteKeys;
import custody.knownbug.KnownBug;
import custody.lineage.Base64Text;
import custody.lineage.Descriptions;
import custody.lineage.Ed25519;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import custody.lineage.HeadTree;
import custody.lineage.NoteSigner;
import custody.transport.Credentials;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** `custody verify` and the Go verifier must judge a real export alike, whatever is done to it. */
@Tag("go")
@ExtendWith(Cluster.Shared.class)
class ExportIT {
  /** The record that the tests tamper with: z02's Seal. */
  private static final int SEAL = 3;

  @TempDir static Path directory;

  private final Cluster cluster;
  private final Federation.Builder federation;
  private final List<JsonObject> heading = new ArrayList<>();
  private final List<JsonObject> records = new ArrayList<>();

  /** It is left out unless a test adds it to the heading, since a forger would leave it out. */
  private JsonObject confirmation = new JsonObject();

  @BeforeAll
  static void export(Cluster cluster) throws IOException {
    Programs.run(directory, Custody.ROOT.resolve("verifier-go/build"), "verifier").exits(0);
    try (CustodyClient client = cluster.client()) {
      Journeys.travel(client, "exported", "genuine", "z01", "z02", "z03", "z01");
      Journeys.travel(client, "exported-too", "", "z03");
    }
    cluster.ok("job", "retire", "exported");
    Path genuine = directory.resolve("genuine.jsonl");
    Cluster.eventually(() -> {
      cluster.ok("lineage", "export", "exported", "--out", genuine);
      assertThat(genuine).content().contains("sink_signature");
    });
  }

  ExportIT(Cluster cluster) throws IOException {
    this.cluster = cluster;
    federation = FederationFile.read(cluster.home().resolve("federation.json")).toBuilder();
    for (String text : Files.readAllLines(directory.resolve("genuine.jsonl"))) {
      JsonObject line = JsonParser.parseString(text).getAsJsonObject();
      if (line.has("sink_signature")) {
        confirmation = line;
      } else {
        (line.has("record") ? records : heading).add(line);
      }
    }
  }

  @Test
  void acceptGenuineExports() throws IOException {
    String both = cluster.ok("lineage", "export", "exported", "exported-too").out();
    verify(both).forEach(result -> result.exits(0).says("9 records", "exported-too"));
  }

  @Test
  void sayWhetherTheSinkConfirmedEachLineage() throws IOException {
    unconfirmed();
    Cluster.eventually(() -> {
      Path both = directory.resolve("both.jsonl");
      cluster.ok("lineage", "export", "exported", "exported-too", "--out", both);
      for (Result result : verify(Files.readString(both))) {
        assertThat(result.exits(0).out().lines())
            .hasSize(2)
            .allMatch(it -> it.contains("The sink confirmed"));
      }
    });
  }

  @Test
  void rejectAConfirmationOfAnotherRecord() throws IOException {
    heading.add(confirmation);
    records.subList(SEAL + 1, records.size()).clear();
    heading.getFirst().addProperty("head_position", SEAL);
    endWith(seal().setPeer("z01"));
    rejected(SEAL, "confirmation is not of the last record");

    confirmation.addProperty("root", Base64Text.encode(hashOf(seal())));
    rejected(SEAL, "signature of the sink's confirmation is wrong");
  }

  @Test
  void believeOnlyAPresentReplicaOfTheSink() throws IOException {
    heading.add(confirmation);
    Site genuine = federation.getSink();
    Site impostor =
        SiteKeys.create(directory.resolve("impostor"), "sink", List.of("127.0.0.1:7000"));
    confirmed();

    // As after a recovery, which replaces every replica.
    federation
        .getSinkBuilder()
        .getReplicasBuilderList()
        .forEach(it -> it.setNumber(it.getNumber() + 3));
    unconfirmed();
    // As after `keys revoke-old-tls`.
    federation.setSink(genuine.toBuilder().setTlsAuthority(impostor.getTlsAuthority()));
    unconfirmed();
    // As after `keys rotate-tls` alone.
    federation
        .getSinkBuilder()
        .setTlsAuthority(impostor.getTlsAuthority() + Descriptions.authorities(genuine));
    confirmed();

    for (String holder : List.of("sink/operator", "z01/replica-1")) {
      confirmWith(cluster.home().resolve(holder));
      unconfirmed();
    }
  }

  @Test
  void believeOnlyTheJobsOwnShard() throws IOException {
    var shards = new Shards(3);
    federation.clearSink();
    for (String shard : shards.sites()) {
      federation.addSinkShards(
          SiteKeys.create(directory.resolve(shard), shard, List.of("127.0.0.1:7000")));
    }
    heading.add(confirmation);

    confirmWith(directory.resolve(shards.siteOf("exported"), "replica-1"));
    confirmed();
    confirmWith(directory.resolve(shards.site((shards.indexOf("exported") + 1) % 3), "replica-1"));
    unconfirmed();
  }

  @Test
  void aConfirmedTakeoverNeedsTheNoteThatNamedItsStandby() throws IOException {
    records.subList(SEAL + 2, records.size()).clear();
    heading.getFirst().addProperty("head_position", SEAL + 1);
    endWith(takeover(seal(), "z01", 1));
    confirmWith(cluster.home().resolve("sink/replica-1"));
    heading.add(confirmation);
    heading.add(standbyNote("z02", "z03"));
    heading.add(standbyNote("z03", "z01"));
    rejected(SEAL + 1, "no standby note of z02 names z01");

    verify(text().replace("standby z03", "standby z01"))
        .forEach(result -> result.exits(1).says("root key"));

    heading.add(standbyNote("z02", "z01"));
    confirmed();
  }

  private JsonObject standbyNote(String zone, String standby) {
    var line = new JsonObject();
    line.addProperty(
        "standby_note",
        Rotation.signStandbyNote(cluster.home().resolve(zone), 1, List.of(standby), 0).note());
    return line;
  }

  /** Has the holder of these credentials confirm the header's head, as the only leaf of a tree. */
  private void confirmWith(Path credentials) {
    String hash = heading.getFirst().get("head_hash").getAsString();
    SinkJob job =
        SinkJob.newBuilder().setHead(Head.newBuilder().setHash(Base64Text.decode(hash))).build();
    var signed = new HeadTree(List.of(job)).sign(Credentials.load(credentials).keyAndCertificate());
    confirmation.addProperty("root", hash);
    confirmation.addProperty("certificate", Base64Text.encode(signed.getCertificate()));
    confirmation.addProperty("sink_signature", Base64Text.encode(signed.getSignature()));
  }

  private void confirmed() throws IOException {
    verify(text()).forEach(result -> result.exits(0).says("The sink confirmed"));
  }

  private void unconfirmed() throws IOException {
    verify(text()).forEach(result -> result.exits(0).says("is unconfirmed"));
  }

  @Test
  void readAFederationFileWithShards() throws IOException {
    for (String shard : new Shards(2).sites()) {
      federation.addSinkShards(
          SiteKeys.create(directory.resolve(shard), shard, List.of("127.0.0.1:7000")));
    }
    federation.clearSink();
    verify(text()).forEach(result -> result.exits(0).says("9 records"));
  }

  @Test
  void readAFederationFileWithEveryFieldOfASite() throws IOException {
    z02()
        .setWrittenOff(true)
        .setHighestNumber(4)
        .addRevokedKeys("another")
        .addRetiredRosters(RetiredRoster.newBuilder().setVersion(1).setTimeMs(Long.MAX_VALUE));
    assertThat(z02().getAllFields()).hasSameSizeAs(Site.getDescriptor().getFields());
    verify(text()).forEach(result -> result.exits(0).says("9 records"));
  }

  @Test
  void aFileThatLacksAZoneLeavesAnExportUnjudged() throws IOException {
    federation.removeZones(1);
    verify(text()).forEach(result -> result.exits(3).says("z02, which is not in the federation"));
  }

  @Test
  void acceptAReturnOnlyAfterAnAbort() throws IOException {
    var back = follow(follow(seal(), ABORT, "z03", 2), RETURN, "z02", 3);
    var paused = follow(follow(back, REASSIGN, "z02", 4), REASSIGN, "z02", 5);
    var _ = follow(paused, RETIRE, "z02", 5);
    verify(text()).forEach(result -> result.exits(0));

    var _ = follow(follow(seal(), ADMIT, "z03", 3), RETURN, "z02", 4);
    rejected(SEAL + 2, "follow");
  }

  @Test
  void acceptATakeoverOnlyWithItsEpochItsPeerAndAnAbsence() throws IOException {
    CustodyRecord.Builder first = takeover(seal(), "z02", 1);
    CustodyRecord.Builder second = takeover(first, "z03", 2);
    records.subList(SEAL + 3, records.size()).clear();
    heading.getFirst().addProperty("head_position", SEAL + 2);
    endWith(first);
    endWith(second);
    verify(text()).forEach(result -> result.exits(0));

    for (CustodyRecord.Builder wrong :
        List.of(
            second.clone().setEpoch(first.getEpoch() + 1),
            second.clone().setPeer("z01"),
            second.clone().setZone("z02"),
            second.clone().clearAbsence())) {
      endWith(wrong);
      verify(text()).forEach(result -> result.exits(1));
    }
  }

  private static CustodyRecord.Builder takeover(
      CustodyRecord.Builder before, String zone, long number) {
    return before
        .clone()
        .setPosition(before.getPosition() + 1)
        .setPrevious(hashOf(before))
        .setType(RecordType.TAKEOVER)
        .setZone(zone)
        .setPeer(before.getZone())
        .setEpoch(number << 32)
        .setAbsence(number);
  }

  @Test
  void rejectAChangedByte() throws IOException {
    put(seal().setReason("genuinE"));
    rejected(SEAL, "inclusion proof");
  }

  @Test
  void rejectAMissingRecord() throws IOException {
    records.remove(SEAL);
    rejected(SEAL, "missing");
  }

  @Test
  void rejectAMissingEnd() throws IOException {
    records.removeLast();
    rejected(8, "missing");
  }

  @Test
  void anEndCutOffWithItsHeaderMendedPassesOnlyOffline() throws IOException {
    cluster.ok("verify", directory.resolve("genuine.jsonl"), "--ask-sink").says("retired in z01");
    records.subList(SEAL + 1, records.size()).clear();
    heading.getFirst().addProperty("head_position", SEAL);
    heading.getFirst().addProperty("head_hash", Base64Text.encode(hashOf(seal())));

    verify(text())
        .getFirst()
        .exits(0)
        .says("up to z02's seal to z03", "does not show who holds it");
    assertThat(cluster.ok("verify", directory.resolve("export.jsonl"), "--json").json().keySet())
        .containsExactly("job", "records", "last_record", "confirmed", "under_revoked_keys");
    cluster
        .run("verify", directory.resolve("export.jsonl"), "--ask-sink")
        .exits(1)
        .says("ends at record 3, which is not the sink's head");
  }

  @Test
  void rejectReorderedRecords() throws IOException {
    Collections.swap(records, SEAL, SEAL + 1);
    rejected(SEAL, "out of order");
  }

  @Test
  void rejectAForkThatTheZonesOwnKeysSigned() throws IOException {
    forge(seal().setPeer("z01"), replica(1), replica(2));
    rejected(SEAL + 1, "fork");
  }

  @Test
  void rejectASignedRecordThatBreaksTheRules() throws IOException {
    forge(seal().setLabels("region=elsewhere"), replica(1), replica(2));
    rejected(SEAL, "");
  }

  @Test
  void judgeSignedTextAndHashesByTheSameLimits() throws IOException {
    CustodyRecord seal = seal().build();
    records.subList(SEAL + 1, records.size()).clear();
    heading.getFirst().addProperty("head_position", SEAL);
    String twoUnits = "\ud83d\ude00";

    endWith(seal.toBuilder().setReason(twoUnits.repeat(512)));
    verify(text()).forEach(result -> result.exits(0));
    for (CustodyRecord.Builder bad :
        List.of(
            seal.toBuilder().setReason(twoUnits.repeat(512) + "x"),
            seal.toBuilder().setStateHash(ByteString.copyFromUtf8("short")))) {
      endWith(bad);
      rejected(SEAL, "");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"b=1,a=2", "a", "a=\t"})
  void rejectMalformedLabels(String labels) throws IOException {
    ByteString first = Base64Text.decode(records.getFirst().get("record").getAsString());
    records.subList(1, records.size()).clear();
    heading.getFirst().addProperty("head_position", 0);

    endWith(HashedRecord.parse(first).record().toBuilder().setLabels(labels));
    rejected(0, "");
  }

  /** Some JSON readers ignore case, and would take it for the job. */
  @Test
  void rejectAFieldThatNoLineHas() throws IOException {
    heading.getFirst().addProperty("JOB", "exported");
    verify(text()).forEach(result -> result.exits(1));
  }

  @Test
  void aRecordBackdatedUnderRetiredKeysPassesOnlyOfflineAndUntilTheyAreRevoked()
      throws IOException {
    z02().addRetiredRosters(RetiredRoster.newBuilder().setVersion(1).setTimeMs(seal().getTimeMs()));
    records.subList(SEAL + 1, records.size()).clear();
    heading.getFirst().addProperty("head_position", SEAL);
    endWith(seal().setPeer("z01"));

    verify(text()).forEach(result -> result.exits(0));
    cluster.run("verify", directory.resolve("export.jsonl"), "--ask-sink").exits(1);
    z02().addRevokedKeys(replica(1).verifierKey());
    verify(text()).forEach(result -> result.exits(1).says("revoked key"));
  }

  private void endWith(CustodyRecord.Builder record) {
    forge(record, replica(record.getZone(), 1), replica(record.getZone(), 2));
    heading.getFirst().addProperty("head_hash", Base64Text.encode(hashOf(record)));
  }

  @Test
  void rejectTooFewSigners() throws IOException {
    forge(seal(), replica(1));
    rejected(SEAL, "too few signers");
  }

  @Test
  void rejectOneSignerCountedTwice() throws IOException {
    forge(seal(), replica(1), replica(1));
    rejected(SEAL, "counted twice");
  }

  @Test
  void rejectAnUnknownKey() throws IOException {
    KeyPair pair = Ed25519.generate();
    forge(seal(), replica(1), new NoteSigner("z02/replica-2", pair.getPrivate(), pair.getPublic()));
    rejected(SEAL, "unknown key");
  }

  @Test
  void rejectARetiredRosterOnlyOnALaterRecord() throws IOException {
    var retired = RetiredRoster.newBuilder().setVersion(1).setTimeMs(seal().getTimeMs());
    z02().addRetiredRosters(retired);
    verify(text()).forEach(result -> result.exits(0));
    forge(seal().setTimeMs(retired.getTimeMs() + 1), replica(1), replica(2));
    rejected(SEAL, "retired keys");
  }

  @Test
  void acceptWhatAZoneSignedBeforeItWasWrittenOff() throws IOException {
    z02().setWrittenOff(true).setVersion(Long.MAX_VALUE);
    verify(text()).forEach(result -> result.exits(0));
  }

  @Test
  void rejectARevokedKey() throws IOException {
    z02().addRevokedKeys(replica(1).verifierKey()).addRevokedKeys(replica(2).verifierKey());
    rejected(SEAL - 1, "revoked key");
  }

  @Test
  void acceptARevokedKeyOnlyOnAForgottenRecordThatTheSinkConfirms() throws IOException {
    z02().addRevokedKeys(replica(1).verifierKey()).addRevokedKeys(replica(2).verifierKey());
    heading.add(confirmation);
    rejected(SEAL - 1, "revoked key");

    records.subList(SEAL - 1, SEAL + 1).forEach(line -> line.addProperty("forgotten", true));
    verify(text()).forEach(result -> result.exits(0).says("Only the sink vouches for 2"));
    Result json =
        Custody.in(directory).run("verify", "export.jsonl", "--federation", "keys.json", "--json");
    assertThat(json.exits(0).json().get("under_revoked_keys").getAsInt()).isEqualTo(2);

    heading.remove(confirmation);
    verify(text()).forEach(result -> result.exits(1).says("only revoked keys certify"));

    heading.add(confirmation);
    z02().addRetiredRosters(RetiredRoster.newBuilder().setVersion(1).setTimeMs(1));
    rejected(SEAL - 1, "retired keys");
  }

  /** The sink never took this Seal. One of its replicas' keys is all that says otherwise. */
  @Test
  @KnownBug(value = "one-key-forges-history", failsWith = "forged history")
  void rejectWhatRevokedKeysAndOneReplicaOfTheSinkHaveForged() throws IOException {
    records.subList(SEAL + 1, records.size()).clear();
    heading.getFirst().addProperty("head_position", SEAL);
    endWith(seal().setPeer("z01"));
    z02().addRevokedKeys(replica(1).verifierKey()).addRevokedKeys(replica(2).verifierKey());
    records.subList(SEAL - 1, SEAL + 1).forEach(line -> line.addProperty("forgotten", true));
    confirmWith(cluster.home().resolve("sink/replica-1"));
    heading.add(confirmation);

    assertThat(verify(text()))
        .as("the verdicts on forged history")
        .noneMatch(result -> result.out().contains("The sink confirmed"));
  }

  @Test
  void rejectARevokedKeyThatWasCopiedBadly() throws IOException {
    forge(seal(), replica(1), replica(2));
    String key = replica(1).verifierKey();
    String cut = key.substring(0, key.length() - 1);
    for (String entry :
        List.of(cut, key.substring(1), " " + cut, "z02 " + key.split("\\+", 3)[2], "replica-1")) {
      z02().clearRevokedKeys().addRevokedKeys(entry);
      verify(text()).forEach(result -> result.exits(1).says("revoked key"));
    }
  }

  @Test
  void aPartOfARevokedKeyMeansNoOtherOnceTheWholeIsListed() throws IOException {
    KeyPair pair = Ed25519.generate();
    String old = new NoteSigner("z02/replica-1", pair.getPrivate(), pair.getPublic()).verifierKey();
    z02().addAllRevokedKeys(List.of("z02/replica-", old));
    verify(text()).forEach(result -> result.exits(0));
  }

  private Site.Builder z02() {
    return federation.getZonesBuilder(1);
  }

  private NoteSigner replica(int number) {
    return replica("z02", number);
  }

  private NoteSigner replica(String zone, int number) {
    return SigningKeys.load(cluster.home().resolve(zone + "/replica-" + number)).getFirst();
  }

  private CustodyRecord.Builder seal() {
    ByteString bytes = Base64Text.decode(records.get(SEAL).get("record").getAsString());
    return HashedRecord.parse(bytes).record().toBuilder();
  }

  private void put(CustodyRecord.Builder record) {
    lineOf(record).addProperty("record", Base64Text.encode(record.build().toByteString()));
  }

  /** Makes the record the only leaf of a tree, and has these keys sign that. */
  private void forge(CustodyRecord.Builder record, NoteSigner... signers) {
    String zone = record.getZone();
    ByteString root = hashOf(record);
    var note = new StringBuilder("custody/" + zone + "\n1\n" + Base64Text.encode(root) + "\n\n");
    for (NoteSigner signer : signers) {
      String[] key = signer.verifierKey().split("\\+", 3);
      ByteString signature =
          ByteString.fromHex(key[1]).concat(signer.signCheckpoint(zone, 1, root));
      note.append("— %s %s\n".formatted(key[0], Base64Text.encode(signature)));
    }
    put(record);
    lineOf(record).addProperty("index", 0);
    lineOf(record).add("proof", new JsonArray());
    lineOf(record).addProperty("checkpoint", note.toString());
  }

  /** Has a zone's own keys certify a record after this one, and makes it the head. */
  private CustodyRecord.Builder follow(
      CustodyRecord.Builder before, RecordType type, String zone, int epoch) {
    var next = before.clone().setPosition(before.getPosition() + 1).setPrevious(hashOf(before));
    next.setType(type).setZone(zone).setPeer(before.getZone()).setEpoch(epoch);
    endWith(next);
    return next;
  }

  private JsonObject lineOf(CustodyRecord.Builder record) {
    return records.get((int) record.getPosition());
  }

  private static ByteString hashOf(CustodyRecord.Builder record) {
    return Hashes.leaf(record.build().toByteString());
  }

  private String text() {
    return Stream.concat(heading.stream(), records.stream())
        .map(line -> line + "\n")
        .collect(joining());
  }

  private void rejected(int position, String why) throws IOException {
    verify(text()).forEach(result -> result.exits(1).says(", record " + position + ": ", why));
  }

  /** In a directory with no credentials. */
  private List<Result> verify(String export) throws IOException {
    Files.writeString(directory.resolve("export.jsonl"), export);
    FederationFile.write(directory.resolve("keys.json"), federation.build());
    return List.of(
        Custody.in(directory).run("verify", "export.jsonl", "--federation", "keys.json"),
        Programs.run(directory, directory.resolve("verifier"), "keys.json", "export.jsonl"));
  }
}
