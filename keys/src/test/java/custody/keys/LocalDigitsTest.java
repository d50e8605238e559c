package custody.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.transport.KeyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Key files in a locale whose digits are not ASCII, in which 0.3.0 named them with those. */
class LocalDigitsTest {
  private final Locale usual = Locale.getDefault();

  @TempDir Path zone;

  @BeforeEach
  void found() {
    Locale.setDefault(Locale.forLanguageTag("ar-SA"));
    SiteKeys.create(zone, "z01", List.of("a:1", "b:1", "c:1"));
  }

  @AfterEach
  void restoreLocale() {
    Locale.setDefault(usual);
  }

  @Test
  void addingAKeyKeepsEveryOther() {
    Path replica = zone.resolve("replica-1");
    String first = SigningKeys.list(replica).getFirst();
    String second = SigningKeys.add(replica);
    String third = SigningKeys.add(replica);

    assertThat(SigningKeys.list(replica)).containsExactly(first, second, third);
    assertThat(replica.resolve("signing/0003.key")).exists();
  }

  @Test
  void theNewestKeyComesLastWhateverDigitsNameTheOthers() throws IOException {
    Path replica = zone.resolve("replica-1");
    String first = SigningKeys.list(replica).getFirst();
    String second = SigningKeys.add(replica);
    // 0.3.0 did not count the first, and so gave its number again.
    Files.move(replica.resolve("signing/0001.key"), replica.resolve("signing/٠٠٠١.key"));
    Files.move(replica.resolve("signing/0002.key"), replica.resolve("signing/0001.key"));
    String third = SigningKeys.add(replica);

    assertThat(SigningKeys.list(replica)).containsExactly(first, second, third);
  }

  @Test
  void theNewestAuthorityIssuesWhateverDigitsNameTheOthers() throws IOException {
    var keys = new SiteDirectory(zone);
    String old = keys.issuingAuthority().pem();
    Files.move(keys.authorityFile(1), keys.root().resolve("authority-٠٠٠٠٠١.pem"));
    Locale.setDefault(usual);
    Rotation.addAuthority(zone);
    Rotation.promoteAuthority(zone);

    assertThat(keys.issuingAuthority().pem()).isNotEqualTo(old);
  }

  @Test
  void aNewKeyNeverReplacesAFile() {
    Path file = zone.resolve("replica-1/signing/0001.key");
    String key = KeyFiles.readSecret(file);

    assertThatThrownBy(() -> KeyFiles.createSecret(file, "another")).hasMessageContaining("exists");
    assertThat(KeyFiles.list(zone.resolve("replica-1/signing"))).containsExactly(file);
    assertThat(KeyFiles.readSecret(file)).isEqualTo(key);
  }
}
