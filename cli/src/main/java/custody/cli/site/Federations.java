package custody.cli.site;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import custody.api.Federation;
import custody.api.Site;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.lineage.Descriptions;
import custody.transport.Directory;
import custody.transport.FederationFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Edits the federation file, one command at a time. */
public final class Federations {
  private Federations() {}

  /** Adds new sites and newer descriptions, making the file if there is none. */
  public static Federation add(Path file, List<Site> sites) {
    return edit(file, directory -> sites.forEach(site -> add(file, directory, site)));
  }

  /** Fails unless a change that starts from this description could be added. */
  public static void checkCurrent(Path file, Site site) {
    Directory directory = read(file);
    learn(file, directory, site);
    if (Sites.site(directory, site.getName()).getWrittenOff()) {
      throw Failure.badInput("%s is written off. Give a new zone a new name", site.getName());
    }
  }

  /** Notes a write-off that the sink has made. The description must come from the sink. */
  static void writeOff(Path file, Site zone) {
    var _ =
        edit(
            file,
            directory -> {
              requireSameRoot(file, directory, zone);
              directory.learn(Descriptions.writtenOff(zone));
            });
  }

  private static void add(Path file, Directory directory, Site site) {
    Site known = directory.site(site.getName());
    if (site.getWrittenOff()) {
      if (known == null || !known.getWrittenOff()) {
        throw Failure.badInput(
            "this description says that %1$s is written off, which only the sink decides. Fetch its site.json again or, if it is lost, run `custody federation write-off %1$s`",
            site.getName());
      }
      return;
    }
    checkSignature(site, known);
    learn(file, directory, site);
  }

  private static void learn(Path file, Directory directory, Site site) {
    requireSameRoot(file, directory, site);
    Site known = directory.site(site.getName());
    if (known != null
        && known.getVersion() < site.getVersion()
        && Descriptions.revives(known, site)) {
      throw Failure.badInput(
          "version %d of %s frees keys that version %d revoked or retired, or a replica's number, so it was made from an old site.json. Its operator must start again from the newest",
          site.getVersion(), site.getName(), known.getVersion());
    }
    directory.learn(site);
    Site kept = Objects.requireNonNull(directory.site(site.getName()));
    if (!kept.getWrittenOff() && !kept.equals(site)) {
      throw Failure.badInput(
          "%s has version %d of %s, which %s. Fetch that site's latest site.json",
          file,
          kept.getVersion(),
          site.getName(),
          kept.getVersion() > site.getVersion()
              ? "is newer than " + site.getVersion()
              : "differs from this one");
    }
  }

  static void requireSameRoot(Path file, Directory directory, Site site) {
    Site known = directory.site(site.getName());
    if (known != null
        && !Descriptions.keepsRoot(known, site)
        && !(known.getVersion() > site.getVersion() && Descriptions.keepsRoot(site, known))) {
      throw Failure.badInput(
          "%s has another site named %s, with other keys. Give the new one a name of its own",
          file, site.getName());
    }
  }

  /** The file is replaced and not rewritten, so the lock is on another. */
  private static synchronized Federation edit(Path file, Consumer<Directory> change) {
    Path lock = file.resolveSibling("." + file.getFileName() + ".lock");
    try (var channel = openLock(lock);
        var _ = channel.lock()) {
      Directory directory = read(file);
      change.accept(directory);
      FederationFile.write(file, directory.federation());
      return directory.federation();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot lock " + lock + ": " + e, e);
    }
  }

  /** It stays empty, and is open to all, since the next to edit the file may be another user. */
  private static FileChannel openLock(Path lock) throws IOException {
    try {
      Files.getFileAttributeView(
              Files.createFile(lock), PosixFileAttributeView.class, NOFOLLOW_LINKS)
          .setPermissions(PosixFilePermissions.fromString("rw-rw-rw-"));
    } catch (FileAlreadyExistsException _) {
      // An earlier edit made it.
    }
    return FileChannel.open(lock, WRITE);
  }

  private static Directory read(Path file) {
    return new Directory(
        Files.exists(file) ? FederationFile.read(file) : Federation.getDefaultInstance());
  }

  /** Only a site that has never signed its description may go without. */
  private static void checkSignature(Site site, @Nullable Site known) {
    boolean needed =
        Descriptions.claimsSignature(site)
            || (known != null && known.getWrittenOff() && Descriptions.claimsSignature(known))
            || (known != null
                && Descriptions.isSigned(known)
                && site.getVersion() > known.getVersion());
    if (needed && !Descriptions.isSigned(site)) {
      throw Failure.badInput(
          "this description of %s is not what its root key signed. Fetch its site.json again",
          site.getName());
    }
  }
}
