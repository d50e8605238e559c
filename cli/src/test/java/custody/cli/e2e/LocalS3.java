package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.common.net.HostAndPort;
import custody.drill.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A SeaweedFS server on loopback, with one empty bucket and one user. */
final class LocalS3 implements AutoCloseable {
  static final String KEY = "custody-test";
  static final String SECRET = "not-a-secret";

  private static final String USERS =
      """
      {"identities": [{"name": "test", "actions": ["Admin"],
        "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
      """
          .formatted(KEY, SECRET);

  private final Ports ports = new Ports();
  private final String address = ports.freeAddress();
  private final Process server;

  LocalS3(Path directory) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-dir=" + directory,
                "-master.peers=none",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-filer.localSocket=" + directory.resolve("filer.sock"),
                "-s3",
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-s3.config=" + Files.writeString(directory.resolve("users.json"), USERS),
                "-s3.port.iceberg=0",
                "-s3.port=" + portOf(address)));
    for (String option :
        List.of(
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc",
            "s3.port.grpc")) {
      command.add("-" + option + "=" + portOf(ports.freeAddress()));
    }
    server =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
  }

  /** Waits for the server, and returns a value for the setting {@code offsite}. */
  String makeBucket() {
    try (S3Client s3 =
        S3Client.builder()
            .endpointOverride(URI.create("http://" + address))
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY, SECRET)))
            .build()) {
      eventually(() ->
          assertThatNoException().isThrownBy(() -> s3.createBucket(it -> it.bucket("ledger"))));
      // A bucket needs only the filer. An object also needs the volume server, which starts apart.
      RequestBody body = RequestBody.fromBytes(new byte[1000]);
      eventually(() ->
          assertThatNoException()
              .isThrownBy(() -> s3.putObject(it -> it.bucket("ledger").key("ready"), body)));
    }
    return "s3://ledger/custody?region=us-east-1&endpoint=http://" + address;
  }

  private static int portOf(String address) {
    return HostAndPort.fromString(address).getPort();
  }

  @Override
  public void close() {
    server.destroyForcibly().onExit().join();
    ports.close();
  }
}
