package custody.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import custody.api.Certificate;

/** What a zone's replicas sign: a C2SP checkpoint of its tree. */
record Checkpoint(String zone, long size, ByteString root) {
  private static final String ORIGIN_PREFIX = "custody/";

  static Checkpoint of(Certificate certificate) {
    return new Checkpoint(certificate.getZone(), certificate.getSize(), certificate.getRoot());
  }

  static Checkpoint parse(String text) {
    String[] lines = text.split("\n", -1);
    if (lines.length == 4 && lines[0].startsWith(ORIGIN_PREFIX)) {
      try {
        String zone = lines[0].substring(ORIGIN_PREFIX.length());
        var parsed = new Checkpoint(zone, Long.parseLong(lines[1]), Base64Text.decode(lines[2]));
        if (parsed.isWellFormed() && parsed.text().equals(text)) {
          return parsed;
        }
      } catch (NumberFormatException e) {
        throw new LineageException("the checkpoint's size is not a number", e);
      }
    }
    throw new LineageException("a checkpoint must be three lines: custody/ZONE, a size and a root");
  }

  boolean isWellFormed() {
    return size >= 0 && root.size() == Hashes.BYTES;
  }

  String text() {
    return ORIGIN_PREFIX + zone + "\n" + size + "\n" + Base64Text.encode(root) + "\n";
  }

  byte[] signedBytes() {
    return text().getBytes(UTF_8);
  }
}
