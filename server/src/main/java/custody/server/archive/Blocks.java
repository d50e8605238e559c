package custody.server.archive;

import com.google.protobuf.ByteString;
import custody.core.log.ArchiveFile;
import custody.lineage.Hashes;
import java.io.IOException;
import java.io.InputStream;

/** Reads an archived block, and checks it against its file's description. */
final class Blocks {
  /** Above any block, so that a damaged one cannot fill the heap. */
  private static final int MAX_BYTES = 8 << 20;

  private Blocks() {}

  static ByteString read(InputStream in, ArchiveFile file, int block) throws IOException {
    ByteString bytes = ByteString.copyFrom(in.readNBytes(MAX_BYTES));
    if (!Hashes.sha256(bytes).equals(file.getBlocks(block).getHash())) {
      throw new IOException("its entry " + ArchiveNames.ofBlock(file, block) + " is damaged");
    }
    return bytes;
  }
}
