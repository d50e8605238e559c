package custody.replication.rows;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import custody.replication.disk.Durable;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB's native code from one copy for each user and build. RocksDB's own loader unpacks a
 * new copy at every start, which a killed process leaves behind and no two processes share.
 */
final class RocksLibrary {
  private static boolean loaded;

  private RocksLibrary() {}

  static synchronized void load() throws IOException {
    if (loaded) {
      return;
    }
    String name = Environment.getJniLibraryFileName("rocksdb");
    URL resource = RocksDB.class.getResource("/" + name);
    if (resource == null || !(resource.openConnection() instanceof JarURLConnection jar)) {
      throw new IOException("this build has no " + name + "; run it on x86-64 Linux with glibc");
    }
    Path directory = privateDirectory("rocksdb-%08x".formatted(jar.getJarEntry().getCrc()));
    Path library = directory.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
    try (var lock = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
        var _ = lock.lock()) {
      if (!Files.exists(library)) {
        Path draft = directory.resolve("draft");
        try (var bytes = jar.getInputStream()) {
          Files.copy(bytes, draft, REPLACE_EXISTING);
        }
        Durable.sync(draft);
        Durable.rename(draft, library);
      }
    }
    RocksDB.loadLibrary(List.of(directory.toString()));
    loaded = true;
  }

  /** Code is loaded from here, so nobody else may have been able to write to it. */
  private static Path privateDirectory(String name) throws IOException {
    var self = Files.getOwner(Path.of("/proc/self"));
    Path directory =
        Path.of(System.getProperty("java.io.tmpdir"), "custody-" + self.getName() + "-" + name)
            .toAbsolutePath();
    var ownerOnly = PosixFilePermissions.fromString("rwx------");
    Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(ownerOnly));
    var found = Files.readAttributes(directory, PosixFileAttributes.class, NOFOLLOW_LINKS);
    if (!found.owner().equals(self) || !found.permissions().equals(ownerOnly)) {
      throw new IOException(
          directory + " is not private to this user; delete it, or set java.io.tmpdir");
    }
    return directory;
  }
}
