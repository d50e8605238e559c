package custody.cli.e2e;

import static java.util.stream.Collectors.joining;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Federation;
import custody.api.RetiredRoster;
import custody.api.Site;
import custody.client.CustodyClient;
import custody.lineage.Base64Text;
import custody.lineage.Ed25519;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import custody.lineage.NoteSigner;
import custody.transport.FederationFile;
import custody.transport.SigningKeys;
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

  @BeforeAll
  static void export(Cluster cluster) throws IOException {
    Programs.run(directory, Custody.ROOT.resolve("verifier-go/build"), "verifier").exits(0);
    try (CustodyClient client = cluster.client()) {
      Journeys.travel(client, "exported", "genuine", "z01", "z02", "z03", "z01");
      Journeys.travel(client, "exported-too", "", "z03");
    }
    cluster.ok("job", "retire", "exported");
    cluster.ok("lineage", "export", "exported", "--out", directory.resolve("genuine.jsonl"));
  }

  ExportIT(Cluster cluster) throws IOException {
    this.cluster = cluster;
    federation = FederationFile.read(cluster.home().resolve("federation.json")).toBuilder();
    for (String text : Files.readAllLines(directory.resolve("genuine.jsonl"))) {
      JsonObject line = JsonParser.parseString(text).getAsJsonObject();
      (line.has("record") ? records : heading).add(line);
    }
  }

  @Test
  void acceptGenuineExports() throws IOException {
    String both = cluster.ok("lineage", "export", "exported", "exported-too").out();
    verify(both).forEach(result -> result.exits(0).says("8 records", "exported-too"));
  }

  @Test
  void rejectAChangedByte() throws IOException {
    setSeal(seal().setReason("genuinE"));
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
    rejected(7, "missing");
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
  void rejectARevokedKey() throws IOException {
    z02().addRevokedKeys(replica(1).verifierKey()).addRevokedKeys(replica(2).verifierKey());
    rejected(SEAL - 1, "revoked key");
  }

  private Site.Builder z02() {
    return federation.getZonesBuilder(1);
  }

  private NoteSigner replica(int number) {
    return SigningKeys.load(cluster.home().resolve("z02/replica-" + number)).getFirst();
  }

  private CustodyRecord.Builder seal() {
    ByteString bytes = Base64Text.decode(records.get(SEAL).get("record").getAsString());
    return HashedRecord.parse(bytes).record().toBuilder();
  }

  private void setSeal(CustodyRecord.Builder seal) {
    records.get(SEAL).addProperty("record", Base64Text.encode(seal.build().toByteString()));
  }

  /** Makes the record the only leaf of a tree, and has these keys sign that. */
  private void forge(CustodyRecord.Builder seal, NoteSigner... signers) {
    ByteString root = Hashes.leaf(seal.build().toByteString());
    var note = new StringBuilder("custody/z02\n1\n" + Base64Text.encode(root) + "\n\n");
    for (NoteSigner signer : signers) {
      String[] key = signer.verifierKey().split("\\+", 3);
      ByteString signature =
          ByteString.fromHex(key[1]).concat(signer.signCheckpoint("z02", 1, root));
      note.append("— ")
          .append(key[0])
          .append(' ')
          .append(Base64Text.encode(signature))
          .append('\n');
    }
    setSeal(seal);
    records.get(SEAL).addProperty("index", 0);
    records.get(SEAL).add("proof", new JsonArray());
    records.get(SEAL).addProperty("checkpoint", note.toString());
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
