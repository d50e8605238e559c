package custody.cli.delivery;

import custody.cli.Errors;
import custody.cli.Failure;
import custody.transport.KeyFiles;
import custody.transport.Pem;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The operator's own certificates, for the connection to the bank. */
final class BankTls {
  @Option(
      names = "--bank-ca",
      paramLabel = "FILE",
      description = "Trust only these authorities, in PEM, for the bank. Default: the JDK's.")
  @Nullable Path authorities;

  @Option(
      names = "--bank-cert",
      paramLabel = "FILE",
      description = "The certificate to show the bank, and its chain, in PEM.")
  @Nullable Path certificate;

  @Option(
      names = "--bank-key",
      paramLabel = "FILE",
      description = "Its private key, in unencrypted PKCS #8.")
  @Nullable Path key;

  boolean isGiven() {
    return authorities != null || certificate != null || key != null;
  }

  SSLContext context() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers(), trustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw Failure.badInput(
          "the certificates for the bank cannot be used: %s", Errors.messageOf(e));
    }
  }

  private KeyManager[] keyManagers() throws GeneralSecurityException, IOException {
    if (certificate == null && key == null) {
      return new KeyManager[0];
    } else if (certificate == null || key == null) {
      throw Failure.badInput("give --bank-cert and --bank-key together");
    }
    List<X509Certificate> chain = certificatesIn(certificate);
    KeyStore store = emptyStore();
    try {
      store.setKeyEntry(
          "own",
          Pem.privateKey(chain.getFirst().getPublicKey().getAlgorithm(), KeyFiles.readSecret(key)),
          new char[0],
          chain.toArray(X509Certificate[]::new));
    } catch (GeneralSecurityException e) {
      throw Failure.badInput(
          "%s is not that certificate's key in PKCS #8: %s. `openssl pkey` converts other forms",
          key, Errors.messageOf(e));
    }
    var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    factory.init(store, new char[0]);
    return factory.getKeyManagers();
  }

  private TrustManager @Nullable [] trustManagers() throws GeneralSecurityException, IOException {
    if (authorities == null) {
      return null;
    }
    KeyStore store = emptyStore();
    for (X509Certificate authority : certificatesIn(authorities)) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    return factory.getTrustManagers();
  }

  private static List<X509Certificate> certificatesIn(Path file) {
    try {
      return Pem.certificates(KeyFiles.read(file));
    } catch (GeneralSecurityException e) {
      throw Failure.badInput("%s holds no certificate in PEM: %s", file, Errors.messageOf(e));
    }
  }

  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    return store;
  }
}
