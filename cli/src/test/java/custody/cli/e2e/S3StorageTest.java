package custody.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import custody.core.offsite.Storage;
import custody.server.offsite.OffsiteLocation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults that no real store can be made to have, from a stand-in on loopback, over HTTPS. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class S3StorageTest {
  private static final ByteString CONTENTS = ByteString.copyFromUtf8("contents");
  private static final String PATH = "/ledger/log/file";
  private static final String WRITER = "x-amz-meta-custody-writer";

  /** What the server does with a write. */
  private enum Fault {
    LOSES_THE_ANSWER,
    CONFLICTS,
    STOPS_READING
  }

  private static SSLContext tls;

  private final Map<String, Headers> objects = new ConcurrentHashMap<>();
  private final Queue<Fault> faults = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private final HttpsServer server =
      HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
  private final Storage storage;
  private volatile String codeOfAbsence = "NoSuchKey";

  S3StorageTest() throws IOException {
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.setExecutor(Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory()));
    server.createContext("/", this::serve);
    server.start();
    String endpoint = "https://127.0.0.1:" + server.getAddress().getPort();
    storage =
        OffsiteLocation.ofBucket(
                "s3://ledger?region=here&endpoint=" + endpoint, Duration.ofMillis(150))
            .folder("log");
  }

  @BeforeAll
  static void makeACertificate(@TempDir Path directory)
      throws IOException, GeneralSecurityException {
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(S3Clients.prepare(directory), S3Clients.PASSWORD.toCharArray());
    tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
  }

  @AfterEach
  void stopTheServer() {
    ended.complete(true);
    server.stop(0);
  }

  @Test
  void aWriteWhoseAnswerWasLostHasCreatedItsFileButASecondWriterHasNot() throws IOException {
    faults.add(Fault.LOSES_THE_ANSWER);

    assertThat(storage.create("file", CONTENTS)).isTrue();
    assertThat(storage.create("file", CONTENTS)).isFalse();
  }

  @Test
  void aConflictIsRepeated() throws IOException {
    faults.addAll(List.of(Fault.CONFLICTS, Fault.CONFLICTS));

    assertThat(storage.create("file", CONTENTS)).isTrue();
    assertThat(faults).isEmpty();
  }

  /** The upload is more than the sockets' buffers hold, so its writer blocks. */
  @Test
  void anUploadThatStallsIsEndedAndRepeated() throws IOException {
    assertThat(storage.exists("file")).isFalse();
    faults.add(Fault.STOPS_READING);

    assertThat(storage.create("file", ByteString.copyFrom(new byte[12 << 20]))).isTrue();
    assertThat(faults).isEmpty();
  }

  @Test
  void onlyTheStoresOwnCodeSaysThatAFileIsAbsent() throws IOException {
    assertThat(storage.read("file")).isNull();

    codeOfAbsence = "NoRoute";

    assertThatIOException().isThrownBy(() -> storage.read("file"));
    assertThatIOException().isThrownBy(() -> storage.exists("file"));
    assertThatIOException().isThrownBy(() -> storage.list("folder"));
  }

  @Test
  void eachWriteHasItsChecksum() throws IOException, GeneralSecurityException {
    assertThat(storage.create("file", CONTENTS)).isTrue();

    byte[] md5 = MessageDigest.getInstance("MD5").digest(CONTENTS.toByteArray());
    assertThat(objects.get(PATH))
        .containsEntry("Content-md5", List.of(Base64.getEncoder().encodeToString(md5)));
  }

  /** Without this class, the SDK passes over a web identity token. */
  @Test
  void theSdkHasWhatItNeedsToTakeARole() {
    String name = "software/amazon/awssdk/services/sts/StsClient.class";

    assertThat(ClassLoader.getSystemResource(name)).isNotNull();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (exchange.getRequestMethod().equals("PUT")) {
        put(exchange);
        return;
      }
      Headers stored = objects.get(exchange.getRequestURI().getPath());
      if (stored != null && stored.containsKey(WRITER)) {
        exchange.getResponseHeaders().put(WRITER, stored.get(WRITER));
      }
      if (stored == null && exchange.getRequestMethod().equals("GET")) {
        exchange.sendResponseHeaders(404, 0);
        String error = "<Error><Code>%s</Code></Error>".formatted(codeOfAbsence);
        exchange.getResponseBody().write(error.getBytes(StandardCharsets.UTF_8));
      } else {
        exchange.sendResponseHeaders(stored == null ? 404 : 200, -1);
      }
    }
  }

  private void put(HttpExchange exchange) throws IOException {
    Fault fault = faults.poll();
    if (fault == Fault.STOPS_READING) {
      ended.join();
      return;
    }
    var _ = exchange.getRequestBody().readAllBytes();
    if (fault == Fault.CONFLICTS) {
      exchange.sendResponseHeaders(409, -1);
      return;
    }
    boolean isNew =
        objects.putIfAbsent(exchange.getRequestURI().getPath(), exchange.getRequestHeaders())
            == null;
    if (fault != Fault.LOSES_THE_ANSWER) {
      exchange.sendResponseHeaders(isNew ? 200 : 412, -1);
    }
  }
}
