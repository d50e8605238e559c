package custody.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Gives every S3 client in this JVM its keys, and has it trust one certificate for loopback. */
final class S3Clients {
  static final String KEY = "custody-test";
  static final String SECRET = "not-a-secret";
  static final String ALIAS = "s3";
  static final String PASSWORD = "public";

  private S3Clients() {}

  /** Returns the certificate and its key, which are for the server. */
  static KeyStore prepare(Path directory) throws IOException, GeneralSecurityException {
    Path file = directory.resolve("s3.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    String options =
        "-genkeypair -keyalg EC -dname CN=s3 -ext san=ip:127.0.0.1 -alias %s -storepass %s"
            .formatted(ALIAS, PASSWORD);
    var command = new ArrayList<>(List.of(keytool, "-keystore", file.toString()));
    command.addAll(Splitter.on(' ').splitToList(options));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(said).isZero();
    Map.of(
            "aws.accessKeyId", KEY,
            "aws.secretAccessKey", SECRET,
            "aws.disableEc2Metadata", "true",
            "javax.net.ssl.trustStore", file.toString(),
            "javax.net.ssl.trustStorePassword", PASSWORD)
        .forEach(System::setProperty);
    return KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
  }
}
