package custody.transport;

import custody.lineage.Ed25519;
import custody.lineage.LineageException;
import custody.lineage.NoteSigner;
import custody.lineage.VerifierKey;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;

/**
 * A replica's signing keys. It may hold several, and signs with the one that the roster lists. A
 * key file is the verifier key on one line, then the private key in PEM.
 */
public final class SigningKeys {
  static final String DIRECTORY = "signing";

  private SigningKeys() {}

  /** In order of file name. The sink's replicas have none. */
  public static List<NoteSigner> load(Path replicaDirectory) {
    var signers = new ArrayList<NoteSigner>();
    for (Path file : KeyFiles.list(replicaDirectory.resolve(DIRECTORY))) {
      if (file.toString().endsWith(".key")) {
        signers.add(read(file));
      }
    }
    return signers;
  }

  /** Makes one more key on the replica's own disk, and returns its verifier key for a roster. */
  public static String add(Path replicaDirectory) {
    var replica = Credentials.load(replicaDirectory).caller();
    Path directory = KeyFiles.createDirectory(replicaDirectory.resolve(DIRECTORY));
    int number = 1;
    for (Path file : KeyFiles.list(directory)) {
      String name = file.getFileName().toString();
      if (name.matches("[0-9]{4}\\.key")) {
        number = Integer.parseInt(name.substring(0, 4)) + 1;
      }
    }
    Path file = directory.resolve("%04d.key".formatted(number));
    return create(file, replica.site() + "/" + replica.name()).verifierKey();
  }

  static NoteSigner create(Path file, String name) {
    var keys = Ed25519.generate();
    var signer = new NoteSigner(name, keys.getPrivate(), keys.getPublic());
    KeyFiles.writeSecret(file, signer.verifierKey() + "\n" + Pem.of(keys.getPrivate()));
    return signer;
  }

  static NoteSigner read(Path file) {
    String text = KeyFiles.readSecret(file);
    try {
      var key = VerifierKey.parse(text.lines().findFirst().orElse(""));
      return new NoteSigner(key.name(), Pem.privateKey("Ed25519", text), key.publicKey());
    } catch (GeneralSecurityException | LineageException e) {
      throw new IllegalArgumentException(
          file + " is damaged; restore it, or make a new key: " + e.getMessage(), e);
    }
  }
}
