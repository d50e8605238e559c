package custody.replication.rows;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import custody.replication.proto.Listing;
import custody.replication.proto.RowFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Describes the files of a checkpoint, so that a copy can leave out those that the caller has. */
public final class Listings {
  /**
   * A table ends with its properties, which hold an id that RocksDB gives no other table, so the
   * rest need not be read. Every block's checksum is checked before a copy is used.
   */
  private static final int TABLE_TAIL_BYTES = 16 << 10;

  private static final int ID_BYTES = 16;

  private Listings() {}

  public static Listing of(Path checkpoint) throws IOException {
    var listing = Listing.newBuilder();
    for (Path file : filesIn(checkpoint)) {
      listing.addFiles(describe(file));
    }
    return listing.build();
  }

  static List<Path> filesIn(Path directory) throws IOException {
    try (var files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  private static RowFile describe(Path file) throws IOException {
    String name = file.getFileName().toString();
    long size = Files.size(file);
    var id = Hashing.sha256().newHasher().putString(name, StandardCharsets.UTF_8).putLong(size);
    try (var in = Files.newInputStream(file)) {
      in.skipNBytes(name.endsWith(".sst") ? Math.max(0, size - TABLE_TAIL_BYTES) : 0);
      id.putBytes(in.readAllBytes());
    }
    return RowFile.newBuilder()
        .setName(name)
        .setSize(size)
        .setId(ByteString.copyFrom(id.hash().asBytes(), 0, ID_BYTES))
        .build();
  }
}
