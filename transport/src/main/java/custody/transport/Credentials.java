package custody.transport;

import custody.api.Caller;
import custody.lineage.Authorities;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.slf4j.LoggerFactory;

/**
 * A TLS key and certificate on disk. Each handshake uses the newest pair that is whole and valid.
 */
public final class Credentials {
  public static final String CERTIFICATE = "tls.crt";
  public static final String KEY = "tls.key";

  private record Pair(String pem, Caller caller, X509Certificate certificate, PrivateKey key) {}

  private final Path directory;
  private final Caller caller;
  // By alias, so that a handshake gets a matching pair even if the files change in the middle.
  private final Map<String, Pair> pairs = new ConcurrentHashMap<>();
  private Pair newest;
  private String lastComplaint = "";

  private Credentials(Path directory) {
    this.directory = directory;
    this.newest = read(directory);
    this.caller = newest.caller();
  }

  /**
   * Reads {@code tls.crt} and {@code tls.key}.
   *
   * @throws IllegalArgumentException if either is missing or damaged, or others may read the key
   */
  public static Credentials load(Path directory) {
    return new Credentials(directory);
  }

  public Caller caller() {
    return caller;
  }

  public Instant expiry() {
    return refresh().certificate().getNotAfter().toInstant();
  }

  /** The newest key with its own certificate. */
  public PrivateKeyEntry keyAndCertificate() {
    Pair pair = refresh();
    return new PrivateKeyEntry(pair.key(), new X509Certificate[] {pair.certificate()});
  }

  public X509ExtendedKeyManager keyManager() {
    return new Keys();
  }

  X509Certificate certificate() {
    return refresh().certificate();
  }

  private synchronized Pair refresh() {
    try {
      if (!KeyFiles.read(directory.resolve(CERTIFICATE)).equals(newest.pem())) {
        newest = checkRenewal(read(directory));
      }
    } catch (IllegalArgumentException | UncheckedIOException | GeneralSecurityException e) {
      String complaint = String.valueOf(e.getMessage());
      if (!complaint.equals(lastComplaint)) {
        LoggerFactory.getLogger(Credentials.class)
            .warn("Keeping the old certificate of {}: {}", caller, complaint);
      }
      lastComplaint = complaint;
    }
    return newest;
  }

  // The two files are copied in one after the other, so for a moment they disagree.
  private Pair checkRenewal(Pair pair) throws GeneralSecurityException {
    if (!pair.caller().equals(caller)) {
      throw new GeneralSecurityException("the new one belongs to " + pair.caller());
    }
    if (generationOf(pair) < generationOf(newest)) {
      throw new GeneralSecurityException(
          "the new one is from an earlier authority, as when root/ comes from an old backup");
    }
    Trust.checkDates(pair.certificate(), caller, Instant.now());
    var signature = Signature.getInstance("SHA256withECDSA");
    signature.initSign(pair.key());
    byte[] signed = signature.sign();
    signature.initVerify(pair.certificate());
    if (!signature.verify(signed)) {
      throw new GeneralSecurityException(KEY + " is not the key of the new " + CERTIFICATE);
    }
    return pair;
  }

  private static long generationOf(Pair pair) {
    return Authorities.generation(pair.certificate().getIssuerX500Principal());
  }

  private static Pair read(Path directory) {
    String pem = KeyFiles.read(directory.resolve(CERTIFICATE));
    String key = KeyFiles.readSecret(directory.resolve(KEY));
    try {
      var certificate = Pem.certificates(pem).getFirst();
      // A renewal writes the key first, with a copy of its certificate, and may be cut short.
      if (key.contains(Pem.CERTIFICATE_START)) {
        var own = Pem.certificateAfterKey(key);
        if (!own.getPublicKey().equals(certificate.getPublicKey())) {
          certificate = own;
          pem = Pem.of(own);
        }
      }
      return new Pair(pem, Subjects.claimedBy(certificate), certificate, Pem.privateKey("EC", key));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "%s or %s in %s is damaged; issue them again: %s"
              .formatted(CERTIFICATE, KEY, directory, e.getMessage()),
          e);
    }
  }

  private final class Keys extends X509ExtendedKeyManager {
    private String alias() {
      var pair = refresh();
      String alias = pair.certificate().getSerialNumber().toString();
      pairs.putIfAbsent(alias, pair);
      return alias;
    }

    @Override
    public String chooseEngineClientAlias(String[] types, Principal[] issuers, SSLEngine engine) {
      return alias();
    }

    @Override
    public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
      return alias();
    }

    @Override
    public String chooseEngineServerAlias(String type, Principal[] issuers, SSLEngine engine) {
      return alias();
    }

    @Override
    public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
      return alias();
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
      return new String[] {alias()};
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
      return new String[] {alias()};
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return new X509Certificate[] {Objects.requireNonNull(pairs.get(alias)).certificate()};
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return Objects.requireNonNull(pairs.get(alias)).key();
    }
  }
}
