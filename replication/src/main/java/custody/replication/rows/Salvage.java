package custody.replication.rows;

import custody.replication.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads what it can from the tables of a damaged database, each by itself. The rows may be outdated
 * or deleted ones, so they are good only for sparing a copy those that are not.
 */
final class Salvage {
  private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

  private record Table(Path file, long oldestRowSeconds) {}

  private Salvage() {}

  /** Links the tables and value files of a database, if there is one, into a directory. */
  static void link(Path database, Path directory) throws IOException {
    Durable.createDirectory(directory);
    for (Path table : tablesIn(database)) {
      Files.createLink(directory.resolve(table.getFileName()), table);
    }
    ValueFiles.link(database, directory);
  }

  /**
   * Gives the rows, about in the order that they were written, and deletes the tables as it goes.
   */
  static void consume(Path directory, BiConsumer<byte[], byte[]> sink) throws IOException {
    var tables = new ArrayList<Table>();
    for (Path file : tablesIn(directory)) {
      read(file, it -> tables.add(new Table(file, it.getTableProperties().getCreationTime())));
    }
    tables.sort(Comparator.comparingLong(Table::oldestRowSeconds));
    for (Table table : tables) {
      read(table.file, reader -> readRows(reader, sink));
      Files.delete(table.file);
    }
    Durable.delete(directory);
  }

  private static void readRows(SstFileReader reader, BiConsumer<byte[], byte[]> sink)
      throws RocksDBException {
    try (var options = new ReadOptions().setFillCache(false);
        var rows = reader.newIterator(options)) {
      for (rows.seekToFirst(); rows.isValid(); rows.next()) {
        sink.accept(rows.key(), rows.value());
      }
      rows.status();
    }
  }

  private interface Reading {
    void from(SstFileReader reader) throws RocksDBException;
  }

  private static void read(Path table, Reading reading) {
    try (var options = new Options();
        var reader = new SstFileReader(options)) {
      reader.open(table.toAbsolutePath().toString());
      reading.from(reader);
    } catch (RocksDBException e) {
      LOG.warn("will fetch what is damaged in {}: {}", table.getFileName(), e.getMessage());
    }
  }

  private static List<Path> tablesIn(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return List.of();
    }
    try (var files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".sst")).sorted().toList();
    }
  }
}
