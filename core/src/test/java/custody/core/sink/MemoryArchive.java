package custody.core.sink;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import custody.core.Refused;
import custody.core.log.ArchiveFile;
import custody.core.sink.archive.ArchiveFiles;
import custody.lineage.Hashes;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * An archive whose every step waits in a test's queue, so that a crash can come between any two.
 */
record MemoryArchive(
    Map<ArchiveFile, List<ByteString>> files,
    List<Map<ArchiveFile, List<ByteString>>> others,
    Queue<Runnable> pending)
    implements ArchiveFiles {
  @Override
  public void write(
      ArchiveFile file, List<ByteString> blocks, Runnable done, Consumer<Refused> failed) {
    pending.add(() -> {
      files.put(file, blocks);
      boolean isShared = others.stream().allMatch(other -> other.containsKey(file));
      pending.add(isShared ? done : () -> failed.accept(Refused.notNow("a replica lacks it")));
    });
  }

  @Override
  public boolean needsLabel() {
    return true;
  }

  @Override
  public void check(ArchiveFile file, Runnable done, Consumer<Refused> failed) {
    read(file, file.getBlocksCount() - 1, _ -> done.run(), failed);
  }

  @Override
  public <B> void read(
      ArchiveFile file, int block, Parser<B> parser, Consumer<B> done, Consumer<Refused> failed) {
    pending.add(() -> {
      List<ByteString> blocks = files.get(file);
      if (blocks == null) {
        failed.accept(Refused.notNow("the file is missing"));
      } else if (!Hashes.sha256(blocks.get(block)).equals(file.getBlocks(block).getHash())) {
        failed.accept(Refused.notNow("the file is damaged"));
      } else {
        done.accept(assertDoesNotThrow(() -> parser.parseFrom(blocks.get(block))));
      }
    });
  }
}
