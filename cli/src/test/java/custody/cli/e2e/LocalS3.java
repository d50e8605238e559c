package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.cli.e2e.S3Clients.KEY;
import static custody.cli.e2e.S3Clients.SECRET;
import static org.assertj.core.api.Assertions.assertThatNoException;

import custody.drill.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A MinIO server on loopback, over HTTPS. Unlike some, it syncs each object before it answers. */
final class LocalS3 implements AutoCloseable {
  private final Ports ports = new Ports();
  private final String address = ports.freeAddress();
  private final Process server;

  LocalS3(Path directory) throws IOException, GeneralSecurityException {
    KeyStore keys = S3Clients.prepare(directory);
    Path certificates = Files.createDirectory(directory.resolve("certificates"));
    byte[] key = keys.getKey(S3Clients.ALIAS, S3Clients.PASSWORD.toCharArray()).getEncoded();
    writePem(certificates.resolve("private.key"), "PRIVATE KEY", key);
    byte[] certificate = keys.getCertificate(S3Clients.ALIAS).getEncoded();
    writePem(certificates.resolve("public.crt"), "CERTIFICATE", certificate);
    var command =
        new ProcessBuilder(
            "minio", "server", "--address=" + address, "--certs-dir=" + certificates, "data");
    command
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off",
                "HOME",
                directory.toString()));
    server =
        command
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("minio.log").toFile())
            .start();
  }

  private static void writePem(Path file, String type, byte[] bytes) throws IOException {
    String body = Base64.getMimeEncoder().encodeToString(bytes);
    Files.writeString(
        file, "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n".formatted(type, body));
  }

  /** Waits for the server, and returns a value for the setting {@code offsite}. */
  String makeBucket() {
    try (S3Client s3 =
        S3Client.builder()
            .endpointOverride(URI.create("https://" + address))
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY, SECRET)))
            .build()) {
      eventually(() ->
          assertThatNoException().isThrownBy(() -> s3.createBucket(it -> it.bucket("ledger"))));
    }
    return "s3://ledger/custody?region=us-east-1&endpoint=https://" + address;
  }

  @Override
  public void close() {
    server.destroyForcibly().onExit().join();
    ports.close();
  }
}
