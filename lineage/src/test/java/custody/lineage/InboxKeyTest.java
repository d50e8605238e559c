package custody.lineage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import custody.api.EncryptedInstruction;
import org.junit.jupiter.api.Test;

final class InboxKeyTest {
  private static final ByteString BODY = ByteString.copyFromUtf8("pay 5");
  private static final ByteString NONCE = ByteString.copyFrom(new byte[InboxKey.NONCE_BYTES]);

  private final InboxKey key = new InboxKey(ByteString.copyFromUtf8("sixteen bytes ok"));

  @Test
  void aCiphertextOpensOnlyBesideTheHashOfItsOwnKey() {
    EncryptedInstruction first = key.encrypt("first", "ada", BODY, NONCE);
    ByteString otherHash = key.encrypt("second", "ada", BODY, NONCE).getKeyHash();

    assertThat(key.decrypt(first)).isEqualTo(BODY);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> key.decrypt(first.toBuilder().setKeyHash(otherHash).build()));
  }
}
