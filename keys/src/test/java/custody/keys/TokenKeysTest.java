package custody.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import custody.keys.token.TokenKey;
import custody.keys.token.TokenUri;
import custody.lineage.Ed25519;
import custody.lineage.NoteSigner;
import custody.transport.KeyFiles;
import custody.transport.Pem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a real SoftHSM token. */
@Tag("softhsm")
class TokenKeysTest {
  private static final String MODULE = "/usr/lib/softhsm/libsofthsm2.so";
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final KeyPair PAIR = Ed25519.generate();

  @TempDir static Path home;

  @BeforeAll
  static void makeToken() throws Exception {
    Files.writeString(
        Path.of(Objects.requireNonNull(System.getenv("SOFTHSM2_CONF"))),
        "directories.tokendir = " + Files.createDirectory(home.resolve("tokens")) + "\n");
    run("softhsm2-util --init-token --free --label zone --pin 1234 --so-pin 5678");
    // A process that has logged in to a token is not asked again, so wrong PINs need their own.
    run("softhsm2-util --init-token --free --label locked --pin 1234 --so-pin 5678");
    KeyFiles.writeSecret(home.resolve("pair.pem"), Pem.of(PAIR.getPrivate()));
    run("softhsm2-util --import pair.pem --token zone --label key --id 01 --pin 1234");
    SiteKeys.create(home.resolve("z01"), "z01", List.of("127.0.0.1:1", "127.0.0.1:3"));
  }

  @Test
  void aTokenSignsExactlyAsTheSameKeyDoesInMemory() throws Exception {
    Path replica = home.resolve("z01/replica-1");
    KeyFiles.writeSecret(home.resolve("pin"), "1234\n");
    String added = SigningKeys.addFromToken(replica, uri("zone", "k%65y", MODULE, "pin"));

    var inMemory = new NoteSigner("z01/replica-1", PAIR.getPrivate(), PAIR.getPublic());
    var inToken = SigningKeys.load(replica).getLast();
    assertThat(inToken.verifierKey()).isEqualTo(added).isEqualTo(inMemory.verifierKey());
    var root = ByteString.copyFrom(new byte[32]);
    for (long size = 1; size < 100; size++) {
      assertThat(inToken.signCheckpoint("z01", size, root))
          .isEqualTo(inMemory.signCheckpoint("z01", size, root));
    }
    assertThat(Files.readString(replica.resolve("signing/0002.key"))).doesNotContain("PRIVATE");

    Files.move(home.resolve("pin"), home.resolve("moved-pin"));
    SigningKeys.addFromToken(replica, uri("zone", "key", MODULE, "moved-pin"));
    assertThat(SigningKeys.list(replica))
        .as("the newer file takes its place")
        .containsOnlyOnce(added);
  }

  @Test
  void aTokenThatComesLateIsFoundAndOthersGoOnSigning() throws Exception {
    SiteKeys.create(home.resolve("z02"), "z02", List.of("127.0.0.1:1"));
    Path replica = home.resolve("z02/replica-1");
    KeyFiles.writeSecret(home.resolve("late-pin"), "1234");
    SigningKeys.addFromToken(replica, uri("zone", "key", MODULE, "late-pin"));
    NoteSigner earlier = SigningKeys.load(replica).getLast();
    String late = uri("late", "key", MODULE, "late-pin");
    assertRefused(late, "no token \"late\"");

    run("softhsm2-util --init-token --free --label late --pin 1234 --so-pin 5678");
    KeyFiles.writeSecret(home.resolve("late.pem"), Pem.of(Ed25519.generate().getPrivate()));
    run("softhsm2-util --import late.pem --token late --label key --id 01 --pin 1234");
    String added = SigningKeys.addFromToken(replica, late);
    assertThat(SigningKeys.list(replica)).endsWith(added);
    assertThat(SigningKeys.load(replica).getLast().isWhole()).isTrue();
    assertThat(earlier.isWhole()).isTrue();
  }

  /** The hung key stops where a silent token would: in the middle of its use of the library. */
  @Test
  void aKeyThatHangsHoldsUpNoOtherKeyOfItsLibrary() throws Exception {
    var hanging = new CompletableFuture<Boolean>();
    var pin = new CompletableFuture<String>();
    TokenKey hung =
        TokenKey.at(
            TokenUri.parse(uri("zone", "key", MODULE, "slow-pin")),
            _ -> {
              hanging.complete(true);
              return pin.join();
            });
    TokenKey healthy = TokenKey.at(TokenUri.parse(uri("zone", "key", MODULE, "a")), _ -> "1234");
    TokenKey absent = TokenKey.at(TokenUri.parse(uri("gone", "key", MODULE, "a")), _ -> "1234");
    try (var threads = Executors.newCachedThreadPool()) {
      var stuck = threads.submit(hung::publicKey);
      try {
        hanging.join();
        assertThat(threads.submit(absent::publicKey))
            .failsWithin(PATIENCE)
            .withThrowableThat()
            .withMessageContaining("no token");
        assertThat(threads.submit(healthy::publicKey)).succeedsWithin(PATIENCE);
      } finally {
        pin.complete("1234");
      }
      assertThat(stuck).as("its session has not been ended").succeedsWithin(PATIENCE);
    }
  }

  @Test
  void eachMistakeIsNamedAndAddsNoKey() {
    KeyFiles.writeSecret(home.resolve("right"), "1234");
    KeyFiles.writeSecret(home.resolve("wrong"), "4321");
    KeyFiles.write(home.resolve("public"), "1234");
    assertRefused(uri("locked", "key", MODULE, "wrong"), "rejects the PIN");
    assertRefused(uri("zone", "key", MODULE, "public"), "chmod 600");
    assertRefused(uri("other", "key", MODULE, "right"), "no token \"other\"");
    assertRefused(uri("zone", "other", MODULE, "right"), "exactly one Ed25519 key pair");
    assertRefused(uri("zone", "key", home + "/absent.so", "right"), "not a PKCS#11 library");
    assertRefused("pkcs11:token=zone?pin-value=1234", "pin-source=/FILE");
    assertThat(SigningKeys.load(home.resolve("z01/replica-2"))).hasSize(1);
  }

  private static void assertRefused(String uri, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SigningKeys.addFromToken(home.resolve("z01/replica-2"), uri))
        .withMessageContaining(cause);
  }

  private static String uri(String token, String object, String module, String pinFile) {
    return "pkcs11:token=%s;object=%s?module-path=%s&pin-source=file:%s"
        .formatted(token, object, module, home.resolve(pinFile));
  }

  private static void run(String command) throws Exception {
    var process =
        new ProcessBuilder(command.split(" ", -1))
            .directory(home.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
