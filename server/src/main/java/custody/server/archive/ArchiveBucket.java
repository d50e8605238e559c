package custody.server.archive;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.core.log.ArchiveFile;
import custody.core.offsite.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * One shard's archive in a bucket. Each file is a folder with an object for each block, so that
 * reading a block is one request.
 */
record ArchiveBucket(Storage storage) implements ArchiveStore {
  private static final int REQUESTS_AT_ONCE = 16;

  private interface BlockWork {
    void run(int block) throws IOException;
  }

  @Override
  public String whereIs(ArchiveFile file) {
    return storage + ArchiveNames.of(file);
  }

  /** An object that exists is from an earlier try. Every replica checks it, as it does the rest. */
  @Override
  public void write(ArchiveFile file, List<ByteString> blocks) throws IOException {
    forEachBlock(
        file,
        block -> {
          ByteString.Output packed = ByteString.newOutput();
          try (var gzip = new GZIPOutputStream(packed)) {
            blocks.get(block).writeTo(gzip);
          }
          var _ = storage.create(nameOf(file, block), packed.toByteString());
        });
  }

  @Override
  public void check(ArchiveFile file) throws IOException {
    forEachBlock(
        file,
        block -> {
          var _ = read(file, block);
        });
  }

  @Override
  public ByteString read(ArchiveFile file, int block) throws IOException {
    ByteString packed = storage.read(nameOf(file, block));
    if (packed == null) {
      throw new IOException("its entry " + ArchiveNames.ofBlock(file, block) + " is missing");
    }
    try (var gzip = new GZIPInputStream(packed.newInput())) {
      return Blocks.read(gzip, file, block);
    }
  }

  private static String nameOf(ArchiveFile file, int block) {
    return ArchiveNames.of(file) + "/" + ArchiveNames.ofBlock(file, block) + ".gz";
  }

  private static void forEachBlock(ArchiveFile file, BlockWork work) throws IOException {
    try {
      IntStream.range(0, file.getBlocksCount())
          .boxed()
          .gather(Gatherers.mapConcurrent(REQUESTS_AT_ONCE, block -> unchecked(work, block)))
          .forEach(_ -> {});
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private static int unchecked(BlockWork work, int block) {
    try {
      work.run(block);
      return block;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
