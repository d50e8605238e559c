package custody.keys;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.JsonFormat;
import custody.api.CreateJobRequest;
import custody.api.Federation;
import custody.api.Requests;
import custody.api.WriteRequest;
import custody.keys.token.TokenUri;
import custody.transport.Addresses;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.KeyFiles;
import custody.transport.ProtoJson;
import io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever the input, each parser returns a value or an error that explains itself. */
class ParsersTest {
  private static final int ROUNDS = Integer.getInteger("custody.fuzz.rounds", 3000);
  private static final List<String> SPLINTERS =
      List.of(
          "\"",
          "{",
          "}",
          "[",
          "]",
          ":",
          ",",
          "\\",
          "\\u",
          "\\ud800",
          "null",
          "-1",
          "1e999999999",
          "99999999999999999999",
          "%",
          "=",
          ";",
          "\0",
          "\n",
          "é",
          "-----",
          "");

  @TempDir Path home;
  private Federation federation;
  private Path file;

  @BeforeEach
  void writeFederation() {
    federation =
        FederationFile.of(
            List.of(
                SiteKeys.create(home.resolve("z01"), "z01", List.of("a.test:7000", "a.test:7002")),
                SiteKeys.create(home.resolve("sink"), "sink", List.of("[::1]:7100"))));
    file = home.resolve("federation.json");
    FederationFile.write(file, federation);
  }

  @Test
  void aFederationFileReadsTheSameFromAWindowsEditor() throws IOException {
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));
    assertThat(FederationFile.read(file)).isEqualTo(federation);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "format": 1    | "format": 2              | this version reads 1
          "format": 1    | "format": 1, "format": 1 | given twice
          "format": 1    | "format": 1 "            | malformed JSON at line 2
          "rootKey"      | "rootkey"                | rootkey
          "z01+          | "z01-                    | rootKey of z01
          a.test:7002    | a.test:7001              | collide
          a.test:7002    | a.test                   | HOST:PORT
          "number": 2    | "number": 1              | a number of its own
          "name": "z01"  | "name": "../z01"         | not a name
          "name": "sink" | "name": "z02"            | needs a sink
          BEGIN CERT     | BEGUN CERT               | tlsAuthority
          """)
  void aBrokenFederationFileNamesItsFault(String good, String bad, String cause)
      throws IOException {
    Files.writeString(file, Files.readString(file).replace(good, bad));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FederationFile.read(file))
        .withMessageContainingAll(file.toString(), cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sink-1-of-2                         | lacks sink-2-of-2
          sink-1-of-2 sink-2-of-3             | sink-2-of-3 is not one of
          sink sink-1-of-2 sink-2-of-2        | both
          sink-1-of-2 sink-1-of-2 sink-2-of-2 | twice
          sink-3-of-2                         | no shard is named sink-3-of-2
          sink-1-of-1                         | no shard is named sink-1-of-1
          sink-01-of-2 sink-2-of-2            | no shard is named sink-01-of-2
          sink-1-of-65                        | 2 to 64
          """)
  void aFederationNeedsExactlyItsShards(String names, String cause) {
    Federation wrong = withSinks(names.split(" ", -1));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FederationFile.write(file, wrong))
        .withMessageContaining(cause);
  }

  @Test
  void aDirectoryKeepsTheShardsThatItBeganWith() {
    FederationFile.write(file, withSinks("sink-2-of-2", "sink-1-of-2"));
    var directory = new Directory(FederationFile.read(file));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> directory.learn(federation.getSink()))
        .withMessageContaining("a sink of 2 shards");
    assertThat(directory.shards().sites()).containsExactly("sink-1-of-2", "sink-2-of-2");
    assertThat(directory.zones()).isEmpty();
  }

  private Federation withSinks(String... names) {
    return FederationFile.of(
        Stream.of(names)
            .map(name -> federation.getSink().toBuilder().setName(name).build())
            .toList());
  }

  @Test
  void aFileThatIsNotUtf8SaysSo() throws IOException {
    Files.write(file, Files.readString(file).getBytes(UTF_16));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FederationFile.read(file))
        .withMessageContaining("UTF-8");
  }

  @Test
  void jsonIsBoundedAndKeepsTextWhole() throws IOException {
    var request =
        CreateJobRequest.newBuilder()
            .setJob("💶 <\"\\\u2028")
            .setState(ByteString.copyFrom("\0é", UTF_8));
    var read = CreateJobRequest.newBuilder();
    ProtoJson.merge(JsonFormat.printer().print(request), read);
    assertThat(read.build()).isEqualTo(request.build());
    assertBadJson("{\"worker\":\"a\\ud800\"}", "$.worker");
    assertBadJson("{\"writes\":[" + "{},".repeat(ProtoJson.MAX_VALUES) + "{}]}", "200000 values");
    assertBadJson("{\"writes\":" + "[".repeat(ProtoJson.MAX_DEPTH + 1), "16 deep");
    assertBadJson("{\"writes\":[{\"step\":1e999999999}]}", "1e999999999");
    assertBadJson("{\"writes\":[{\"step\":\"" + "9".repeat(1 << 20) + "\"}]}", "");
    assertBadJson("[]", "JSON object");
  }

  /** Protobuf's parser would take each for base64. */
  @ParameterizedTest
  @CsvSource({"1250", "true", "[49]"})
  void bytesAreOnlyEverAString(String value) {
    for (String name : List.of("create_job", "createJob")) {
      String json = "{\"requests\":[{\"%s\":{\"state\":%s}}]}".formatted(name, value);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> ProtoJson.merge(json, Requests.newBuilder()))
          .withMessageContainingAll("$.requests[0]." + name + ".state", "base64");
    }
  }

  @Test
  void aLabelIsNoFieldAndNullIsNoBytes() {
    var read = CreateJobRequest.newBuilder();
    ProtoJson.merge("{\"labels\":{\"state\":1250},\"state\":null}", read);
    assertThat(read.build())
        .isEqualTo(CreateJobRequest.newBuilder().putLabels("state", "1250").build());
  }

  @Test
  void privateKeysAreMadeSecretAndRefusedOtherwise() throws IOException {
    try (var files = Files.walk(home)) {
      assertThat(
              files
                  .filter(Files::isRegularFile)
                  .filter(it -> KeyFiles.read(it).contains("PRIVATE KEY")))
          .hasSizeGreaterThan(10)
          .allSatisfy(it ->
              assertThat(Files.getPosixFilePermissions(it)).containsOnly(OWNER_READ, OWNER_WRITE));
    }
    Path replica = home.resolve("z01/replica-1");
    for (String key : List.of("tls.key", "signing/0001.key")) {
      Files.setPosixFilePermissions(replica.resolve(key), Set.of(OWNER_READ, GROUP_READ));
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Credentials.load(replica))
        .withMessageContaining("chmod 600");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SigningKeys.load(replica))
        .withMessageContaining("chmod 600");
  }

  @Test
  void fuzzFederationFile() throws IOException {
    fuzzFile(file, () -> new Directory(FederationFile.read(file)));
  }

  @Test
  void fuzzKeysAndCertificates() throws IOException {
    Path replica = home.resolve("z01/replica-1");
    fuzzFile(replica.resolve("tls.crt"), () -> Credentials.load(replica));
    fuzzFile(replica.resolve("tls.key"), () -> Credentials.load(replica));
    fuzzFile(replica.resolve("signing/0001.key"), () -> SigningKeys.load(replica));
  }

  @Test
  void fuzzRequests() {
    fuzz(
        """
        {"worker":"w","writes":[{"job":"j","epoch":"1","opening":"AAEC","step":2,"effects":[{"amount":-5}]}]}
        """,
        json -> ProtoJson.merge(json, WriteRequest.newBuilder()));
  }

  @Test
  void aHostThatGrpcCannotDialIsRefusedWhenTheSiteIsMade() {
    for (String address : List.of("db_1:7000", "-a:7000", "a..b:7000", "10.0.1:7000")) {
      assertThatIllegalArgumentException().isThrownBy(() -> prepareDial(address));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> SiteKeys.create(home.resolve("new"), "new", List.of(address)))
          .withMessageContaining("its host must be");
    }
  }

  @Test
  void everyAddressThatParsesCanBeDialled() {
    for (String good : List.of("[::1]:7000", "a-1.test:7000", "10.0.0.1:7000")) {
      prepareDial(Addresses.parse(good).toString());
      fuzz(
          good,
          mutant -> {
            String address = Addresses.parse(mutant).toString();
            assertThatNoException().as(address).isThrownBy(() -> prepareDial(address));
          });
    }
  }

  /** Connects to nothing: this is only where gRPC checks the host. */
  private static void prepareDial(String address) {
    var target = HostAndPort.fromString(address);
    var _ = NettyChannelBuilder.forAddress(target.getHost(), target.getPort());
  }

  @Test
  void fuzzAddressesAndTokenUris() {
    fuzz("[::1]:7000", address -> Addresses.https(address));
    fuzz("host.test:65534", address -> Addresses.https(address));
    fuzz("pkcs11:token=a%20b;object=k?module-path=/m.so&pin-source=file:/p", TokenUri::parse);
  }

  private static void assertBadJson(String json, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ProtoJson.merge(json, WriteRequest.newBuilder()))
        .withMessageContaining(cause);
  }

  private static void fuzzFile(Path file, Runnable read) throws IOException {
    String good = Files.readString(file);
    fuzz(
        good,
        text -> {
          try {
            Files.writeString(file, text);
          } catch (IOException e) {
            throw new AssertionError(e);
          }
          read.run();
        });
    Files.writeString(file, good);
  }

  private static void fuzz(String good, Consumer<String> parse) {
    parse.accept(good);
    int refused = 0;
    for (int seed = 0; seed < ROUNDS; seed++) {
      String input = mutate(good, new Random(seed));
      try {
        parse.accept(input);
      } catch (RuntimeException e) {
        assertThat(e)
            .as("seed %d: %s", seed, input)
            .isExactlyInstanceOf(IllegalArgumentException.class)
            .message()
            .isNotBlank();
        refused++;
      }
    }
    assertThat(refused).as("mutants refused").isBetween(1, ROUNDS - 1);
  }

  private static String mutate(String good, Random random) {
    var text = new StringBuilder(good);
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      int at = random.nextInt(text.length() + 1);
      int from = random.nextInt(good.length());
      switch (random.nextInt(4)) {
        case 0 -> text.replace(at, at + 1, good.substring(from, from + 1));
        case 1 -> text.delete(at, at + random.nextInt(40));
        case 2 -> text.insert(at, good, from, Math.min(good.length(), from + random.nextInt(80)));
        default ->
            text.replace(
                at, at + random.nextInt(3), SPLINTERS.get(random.nextInt(SPLINTERS.size())));
      }
    }
    return text.toString();
  }
}
