package custody.server.archive;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import custody.core.log.ArchiveFile;
import custody.lineage.Hashes;
import java.util.List;
import java.util.Locale;

/**
 * A file's name comes from its contents, so neither a deposed leader nor another sink can put other
 * payments in its place.
 */
final class ArchiveNames {
  /** A few hundred full files. */
  private static final long FOLDER_PAYMENTS = 100_000_000;

  private ArchiveNames() {}

  /** Its folder and its own name, with no extension. */
  static String of(ArchiveFile file) {
    List<ByteString> hashes = file.getBlocksList().stream().map(it -> it.getHash()).toList();
    byte[] hash = Hashes.sha256(ByteString.copyFrom(hashes)).substring(0, 8).toByteArray();
    String hex = BaseEncoding.base16().lowerCase().encode(hash);
    if (isLabel(file)) {
      return "label-" + hex;
    }
    return "%s%s/%s-%s-%s"
        .formatted(
            file.getOfRecords() ? "records-" : "",
            digits(file.getFirst() / FOLDER_PAYMENTS * FOLDER_PAYMENTS),
            digits(file.getFirst()),
            digits(file.getLast()),
            hex);
  }

  static boolean isLabel(ArchiveFile file) {
    return file.getLast() == 0;
  }

  static String ofBlock(ArchiveFile file, int block) {
    return digits(block == 0 ? file.getFirst() : file.getBlocks(block - 1).getLast() + 1) + ".pb";
  }

  static String digits(long sequence) {
    return String.format(Locale.ROOT, "%016d", sequence);
  }
}
