package custody.server.archive;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.core.log.ArchiveFile;
import custody.replication.disk.Durable;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/**
 * One shard's archive in a directory: zip files with an entry for each block.
 *
 * @param holdsLog whether the root also has the off-site log, which then shows that it is mounted
 */
record ArchiveDirectory(Path root, String shard, boolean holdsLog) implements ArchiveStore {

  Path pathOf(ArchiveFile file) {
    return root.resolve(shard, ArchiveNames.of(file) + (ArchiveNames.isLabel(file) ? "" : ".zip"));
  }

  @Override
  public boolean needsLabel() {
    return !holdsLog;
  }

  @Override
  public void create() throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException(root + " is not a directory. Mount its storage");
    } else if (!holdsLog) {
      Durable.createDirectory(root.resolve(shard));
    }
  }

  @Override
  public String whereIs(ArchiveFile file) {
    return pathOf(file).toString();
  }

  @Override
  public void write(ArchiveFile file, List<ByteString> blocks) throws IOException {
    // A file that is written under a mount point is hidden once the storage is back.
    Path mounted = root.resolve(shard);
    if (!Files.isDirectory(mounted)) {
      throw new IOException(
          mounted
              + " is not a directory. Mount its storage"
              + (holdsLog ? "" : " and, for a new archive, run `custody ledger init-archive`"));
    }
    Path path = pathOf(file);
    Path folder = requireNonNull(path.getParent());
    Durable.createDirectory(folder);
    Path draft = Files.createTempFile(folder, ArchiveNames.digits(file.getFirst()), ".draft");
    try {
      try (var zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(draft)))) {
        zip.setLevel(Deflater.BEST_SPEED);
        for (int block = 0; block < blocks.size(); block++) {
          zip.putNextEntry(new ZipEntry(ArchiveNames.ofBlock(file, block)));
          blocks.get(block).writeTo(zip);
        }
      }
      Durable.sync(draft);
      Durable.rename(draft, path);
    } finally {
      Files.deleteIfExists(draft);
    }
    // A crash leaves its draft. One that a deposed leader is still writing is of no use either.
    try (var drafts = Files.newDirectoryStream(folder, "*.draft")) {
      for (Path left : drafts) {
        Files.deleteIfExists(left);
      }
    }
  }

  @Override
  public void check(ArchiveFile file) throws IOException {
    try (var zip = new ZipFile(pathOf(file).toFile())) {
      for (int block = 0; block < file.getBlocksCount(); block++) {
        var _ = read(zip, file, block);
      }
    }
  }

  @Override
  public ByteString read(ArchiveFile file, int block) throws IOException {
    try (var zip = new ZipFile(pathOf(file).toFile())) {
      return read(zip, file, block);
    }
  }

  private static ByteString read(ZipFile zip, ArchiveFile file, int block) throws IOException {
    ZipEntry entry = zip.getEntry(ArchiveNames.ofBlock(file, block));
    return Blocks.read(
        entry == null ? InputStream.nullInputStream() : zip.getInputStream(entry), file, block);
  }
}
