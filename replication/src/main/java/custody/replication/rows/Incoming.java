package custody.replication.rows;

import static java.util.stream.Collectors.toSet;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import custody.replication.disk.CorruptionException;
import custody.replication.disk.Durable;
import custody.replication.proto.Listing;
import custody.replication.proto.RowFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The files of a copy of the rows that is on its way in, each named by its id. A file has its name
 * only once it is whole and synced, so after a crash the directory says what is left to fetch.
 */
public final class Incoming {
  /** Writes a file's contents. */
  public interface Contents {
    void writeTo(OutputStream out) throws IOException;
  }

  private final Path root;
  private final Path files;
  private final Path source;

  public Incoming(Path root) {
    this.root = root;
    files = root.resolve("files");
    source = root.resolve("source");
  }

  /** The number of the replica that the files came from, or 0. */
  public int source() throws IOException {
    String text = Files.exists(source) ? Files.readString(source, StandardCharsets.ISO_8859_1) : "";
    return Objects.requireNonNullElse(Ints.tryParse(text), 0);
  }

  /** Adds a checkpoint's files, as hard links. They may have come from the same source before. */
  public void borrow(Path checkpoint) throws IOException {
    Durable.createDirectory(files);
    for (RowFile file : Listings.of(checkpoint).getFilesList()) {
      if (file.getName().endsWith(".sst") && !Files.exists(path(file))) {
        Files.createLink(path(file), checkpoint.resolve(file.getName()));
      }
    }
  }

  public List<ByteString> ids() throws IOException {
    Durable.createDirectory(files);
    return Listings.filesIn(files).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.matches("([0-9a-f]{2})+"))
        .map(ByteString::fromHex)
        .toList();
  }

  /** Drops the files that the listing lacks, and returns those of it that are still to fetch. */
  public List<RowFile> expect(Listing listing, int from) throws IOException {
    for (RowFile file : listing.getFilesList()) {
      if (!file.getName().matches("\\w[\\w.-]{0,63}") || file.getId().isEmpty()) {
        throw new CorruptionException("the copy has a file with a bad name");
      }
    }
    Set<Path> wanted = listing.getFilesList().stream().map(this::path).collect(toSet());
    for (Path file : Listings.filesIn(files)) {
      if (!wanted.contains(file)) {
        Files.delete(file);
      }
    }
    Durable.replace(source, Integer.toString(from).getBytes(StandardCharsets.UTF_8));
    return listing.getFilesList().stream().filter(file -> !Files.exists(path(file))).toList();
  }

  /** The file is durable on return. If the contents throw, it is still missing. */
  public void store(RowFile file, Contents contents) throws IOException {
    Path draft = files.resolve("draft");
    try (var out = Files.newOutputStream(draft)) {
      contents.writeTo(out);
    }
    Durable.sync(draft);
    Durable.rename(draft, path(file));
  }

  /** Makes a database of hard links, once nothing is left to fetch. */
  public void assemble(Listing listing, Path database) throws IOException {
    Durable.createDirectory(database);
    for (RowFile file : listing.getFilesList()) {
      Path target = database.resolve(file.getName());
      if (file.getName().endsWith(".sst")) {
        Files.createLink(target, path(file));
      } else {
        // RocksDB may write to these.
        Durable.sync(Files.copy(path(file), target));
      }
    }
    Durable.sync(database);
  }

  public void clear() throws IOException {
    Durable.delete(root);
  }

  private Path path(RowFile file) {
    return files.resolve(HexFormat.of().formatHex(file.getId().toByteArray()));
  }
}
