package custody.lineage;

import com.google.protobuf.ByteString;
import java.util.Random;

/** Seeded changes to bytes. Each result differs from its input. */
final class Damage {
  private Damage() {}

  static ByteString flipBit(ByteString bytes, Random random) {
    byte[] changed = bytes.toByteArray();
    changed[random.nextInt(changed.length)] ^= (byte) (1 << random.nextInt(8));
    return ByteString.copyFrom(changed);
  }

  static ByteString any(ByteString bytes, Random random) {
    int from = random.nextInt(bytes.size());
    int to = Math.min(bytes.size(), from + 1 + random.nextInt(40));
    var noise = new byte[1 + random.nextInt(4)];
    random.nextBytes(noise);
    ByteString before = bytes.substring(0, from);
    return switch (random.nextInt(5)) {
      case 0 -> before;
      case 1 -> before.concat(bytes.substring(to));
      case 2 -> bytes.substring(0, to).concat(bytes.substring(from));
      case 3 -> before.concat(ByteString.copyFrom(noise)).concat(bytes.substring(from));
      default -> flipBit(bytes, random);
    };
  }
}
