package custody.keys;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import custody.keys.token.TokenKey;
import custody.keys.token.TokenProvider;
import custody.keys.token.TokenUri;
import custody.lineage.Ed25519;
import custody.lineage.LineageException;
import custody.lineage.NoteSigner;
import custody.lineage.Roster;
import custody.lineage.VerifierKey;
import custody.transport.Credentials;
import custody.transport.KeyFiles;
import custody.transport.Pem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.UserPrincipal;
import java.security.GeneralSecurityException;
import java.security.ProviderException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * A replica's signing keys. It may hold several, and signs with the one that the roster lists. A
 * key file is the verifier key on one line, then the private key in PEM, or a {@link TokenUri}.
 */
public final class SigningKeys {
  static final String DIRECTORY = "signing";

  private SigningKeys() {}

  /** Oldest first. Of two files for one key, the newer counts. The sink's replicas have none. */
  public static List<NoteSigner> load(Path replicaDirectory) {
    var signers = new LinkedHashMap<String, NoteSigner>();
    for (Path file : files(replicaDirectory).list()) {
      try {
        NoteSigner signer = read(file);
        signers.putLast(signer.verifierKey(), signer);
      } catch (RuntimeException e) {
        // The replica may have just deleted a retired key.
        if (!Files.notExists(file, NOFOLLOW_LINKS)) {
          throw e;
        }
      }
    }
    return List.copyOf(signers.values());
  }

  /**
   * Deletes the keys that earlier rosters listed, since a majority of them can forge an export of
   * their time. It deletes only files that are older than the replica's key in force.
   */
  public static void deleteRetired(Path replicaDirectory, Roster inForce, List<String> earlierNotes)
      throws IOException {
    var retired = new ArrayList<Path>();
    for (Path file : files(replicaDirectory).list()) {
      String key = read(file).verifierKey();
      if (inForce.keys().contains(key)) {
        for (Path older : retired) {
          Files.deleteIfExists(older);
        }
        return;
      } else if (earlierNotes.stream().anyMatch(note -> note.contains(key))) {
        retired.add(file);
      }
    }
  }

  /** Their verifier keys, in the same order, whether or not they can sign. */
  public static List<String> list(Path replicaDirectory) {
    return load(replicaDirectory).stream().map(NoteSigner::verifierKey).toList();
  }

  /** Makes one more key on the replica's own disk, and returns its verifier key for a roster. */
  public static String add(Path replicaDirectory) {
    String name = keyName(replicaDirectory);
    Path file = nextFile(replicaDirectory);
    String verifierKey = create(file, name).verifierKey();
    handOver(file, replicaDirectory);
    return verifierKey;
  }

  /** Like {@link #add}, for a key pair that is already in a PKCS#11 token. */
  public static String addFromToken(Path replicaDirectory, String uri) {
    String name = keyName(replicaDirectory);
    try {
      String verifierKey = VerifierKey.of(name, tokenKey(uri).publicKey()).toString();
      Path file = nextFile(replicaDirectory);
      KeyFiles.createSecret(file, verifierKey + "\n" + uri + "\n");
      handOver(file, replicaDirectory);
      return verifierKey;
    } catch (ProviderException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** A replica does not start with a key that it cannot read, as one that root has made. */
  private static void handOver(Path file, Path replicaDirectory) {
    try {
      UserPrincipal user = Files.getOwner(replicaDirectory);
      for (Path made : List.of(replicaDirectory.resolve(DIRECTORY), file)) {
        var view = Files.getFileAttributeView(made, FileOwnerAttributeView.class, NOFOLLOW_LINKS);
        if (!view.getOwner().equals(user)) {
          view.setOwner(user);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot give " + file + " to the owner of " + replicaDirectory + ": " + e, e);
    }
  }

  /** The name in each of a replica's verifier keys. */
  public static String name(String zone, int number) {
    return zone + "/" + SiteDirectory.replicaName(number);
  }

  private static String keyName(Path replicaDirectory) {
    var replica = Credentials.load(replicaDirectory).caller();
    return replica.site() + "/" + replica.name();
  }

  private static TokenKey tokenKey(String uri) {
    return TokenKey.at(TokenUri.parse(uri), KeyFiles::readSecret);
  }

  private static Path nextFile(Path replicaDirectory) {
    KeyFiles.createDirectory(replicaDirectory.resolve(DIRECTORY));
    return files(replicaDirectory).next();
  }

  private static KeyFileNames files(Path replicaDirectory) {
    return new KeyFileNames(replicaDirectory.resolve(DIRECTORY), "", 4, ".key");
  }

  /** For a root key, which an interrupted run may have made already. */
  public static NoteSigner readOrCreate(Path file, String name) {
    return Files.exists(file) ? read(file) : create(file, name);
  }

  private static NoteSigner create(Path file, String name) {
    var keys = Ed25519.generate();
    var signer = new NoteSigner(name, keys.getPrivate(), keys.getPublic());
    KeyFiles.createSecret(file, signer.verifierKey() + "\n" + Pem.of(keys.getPrivate()));
    return signer;
  }

  static NoteSigner read(Path file) {
    String text = KeyFiles.readSecret(file);
    try {
      var key = VerifierKey.parse(text.lines().findFirst().orElse(""));
      String second = text.lines().skip(1).findFirst().orElse("");
      if (second.startsWith(TokenUri.SCHEME)) {
        return new NoteSigner(key.name(), tokenKey(second), key.publicKey(), new TokenProvider());
      }
      var signer = new NoteSigner(key.name(), Pem.privateKey("Ed25519", text), key.publicKey());
      if (!signer.isWhole()) {
        throw new GeneralSecurityException("its private key does not match its public one");
      }
      return signer;
    } catch (GeneralSecurityException | LineageException | IllegalStateException e) {
      throw new IllegalArgumentException(
          file
              + " is damaged; restore it, or if it is a replica's, delete it and make a new one: "
              + e.getMessage(),
          e);
    }
  }
}
