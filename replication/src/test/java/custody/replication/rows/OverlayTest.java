package custody.replication.rows;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OverlayTest {
  private final Random random = new Random(1);
  private final Overlay overlay = new Overlay(new Arena(new ArrayDeque<>()));

  @Test
  void keepsEveryRowAsItGrowsShrinksAndIsReused() {
    for (int writes : new int[] {60_000, 10, 10, 5_000}) {
      var model =
          new TreeMap<ByteString, Optional<ByteString>>(
              ByteString.unsignedLexicographicalComparator());
      overlay.clear();
      for (int write = 0; write < writes; write++) {
        byte[] key = bytes(1 + random.nextInt(2));
        Overlay.Write before = overlay.get(key);
        assertThat(before == null ? null : boxed(before.value()))
            .isEqualTo(model.get(ByteString.copyFrom(key)));

        byte[] value =
            random.nextInt(4) == 0
                ? null
                : bytes(random.nextInt(random.nextInt(2000) == 0 ? 300_000 : 60));
        if (value == null) {
          overlay.delete(key);
        } else {
          overlay.put(key, value);
        }
        model.put(ByteString.copyFrom(key), boxed(value));
      }

      var encoded = new ArrayList<Map.Entry<ByteString, Optional<ByteString>>>();
      overlay.encode((key, value) -> {
        var deletion = Map.entry(ByteString.copyFrom(key), boxed(null));
        if (!encoded.isEmpty() && encoded.getLast().equals(deletion)) {
          encoded.removeLast();
        }
        encoded.add(Map.entry(ByteString.copyFrom(key), boxed(value)));
      });
      assertThat(encoded).isEqualTo(new ArrayList<>(model.entrySet()));
    }
  }

  @Test
  void aBigValueCountsAndIsReadLikeAnyOther() {
    byte[] key = {1};
    var big = BytesValue.of(ByteString.copyFrom(bytes(1 << 20)));
    overlay.put(key, BytesValue.getDefaultInstance());
    overlay.put(key, big);

    assertThat(overlay.bytes()).isGreaterThan(1 << 20);
    assertThat(requireNonNull(overlay.get(key)).value()).isEqualTo(big.toByteArray());
    var encoded = new ArrayList<Optional<ByteString>>();
    overlay.encode((_, value) -> encoded.add(boxed(value)));
    assertThat(encoded).containsExactly(Optional.of(big.toByteString()));
    overlay.clear();
    assertThat(overlay.bytes()).isZero();
  }

  private byte[] bytes(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return bytes;
  }

  private static Optional<ByteString> boxed(byte @Nullable [] value) {
    return Optional.ofNullable(value).map(ByteString::copyFrom);
  }
}
