package custody.cli.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonParser;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import custody.api.Effect;
import custody.api.Payment;
import custody.api.Site;
import custody.cli.Failure;
import custody.client.deliver.Bank;
import custody.client.deliver.Bank.Answer;
import custody.client.deliver.Bank.Outcome;
import custody.keys.SiteKeys;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.hc.client5.http.DnsResolver;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.apache.hc.client5.http.impl.InMemoryDnsResolver;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpBankTest {
  private static final String PAID = "{\"answers\": [{\"id\": \"T-1-1\", \"outcome\": \"paid\"}]}";
  private static final Payment STEP =
      Payment.newBuilder()
          .setJob("j\"ob")
          .setStep(1)
          .addIds("T-1-1")
          .addEffects(Effect.newBuilder().setPayee("Zoë\n").setAmount(Long.MAX_VALUE))
          .build();

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
  private volatile String received = "";

  HttpBankTest() throws IOException {
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aPaymentArrivesExactlyAndItsAnswerComesBack() {
    String reply =
        """
        {"other": [1], "answers": [{"id": "T-1-1", "outcome": "paid", "detail": null, "tell_job": true}]}
        """;

    assertThat(post(replying(200, reply), 60))
        .isEqualTo(new Bank.Answered(Map.of("T-1-1", new Answer(Outcome.PAID, "", true))));
    var payments = JsonParser.parseString(received).getAsJsonObject().getAsJsonArray("payments");
    assertThat(payments.get(0).toString())
        .contains("\"j\\\"ob\"", "\"Zoë\\n\"", "\"amount\":\"9223372036854775807\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "OK",
        "{}",
        "[]",
        "{\"answers\": [{\"id\": \"T-1-1\"}]}",
        "{\"answers\": [{\"id\": \"T-1-1\", \"outcome\": \"PAID\"}]}",
        "{\"answers\": [{\"id\": \"T-1-1\", \"outcome\": \"paid\"}",
        "{\"answers\": [{\"id\": \"T-1-1\", \"outcome\": \"paid\"}, {\"id\": \"T-1-1\", \"outcome\": \"rejected\"}]}",
        PAID + "more"
      })
  void anUnclearReplyAnswersNothingAndIsNotQuoted(String reply) {
    assertThat(post(replying(200, reply), 60))
        .isInstanceOfSatisfying(
            Bank.Failed.class, it -> assertThat(it.problem()).doesNotContain("T-1-1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {202, 307, 409, 500})
  void noOtherStatusIsFinal(int status) {
    assertThat(post(replying(status, PAID), 60))
        .isEqualTo(new Bank.Failed("the bank answered with HTTP status " + status));
  }

  /** A failed request is split, and the smaller ones use up the bank's limit. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"429|7|7000", "503|soon|0", "503|-1|0", "429|Sun, 06 Nov 1994 08:49:37 GMT|0"})
  void aRateLimitIsBlamedOnNoPayment(int status, String retryAfter, long waitMs) {
    HttpHandler limits =
        exchange -> {
          exchange.getResponseHeaders().add("Retry-After", retryAfter);
          replying(status, PAID).handle(exchange);
        };

    assertThat(post(limits, 60))
        .isEqualTo(new Bank.Busy("the bank answered with HTTP status " + status, waitMs));
  }

  /** Only that result makes a copy give its turn to another. */
  @ParameterizedTest
  @ValueSource(ints = {401, 403, 407})
  void aBankThatRefusesTheCallerIsUnreachable(int status) {
    assertThat(post(replying(status, PAID), 60)).isInstanceOf(Bank.Unreachable.class);
  }

  @Test
  void aBankMayAskForSmallerRequests() {
    assertThat(post(replying(413, ""), 60)).isInstanceOf(Bank.TooLarge.class);
  }

  @Test
  void aReplyWithNoEndIsCutOff() {
    HttpHandler endless =
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          while (true) {
            exchange.getResponseBody().write(new byte[1 << 16]);
          }
        };

    assertThat(post(endless, 60)).isEqualTo(new Bank.Failed("the bank's reply has over 8 MiB"));
  }

  @Test
  void eachAddressOfTheBankIsTried() {
    server.createContext("/payments", replying(200, PAID));
    var names = new InMemoryDnsResolver();
    names.add("127.0.0.1", InetAddress.ofLiteral("127.0.0.2"));
    assertThat(post(names, 60)).isEqualTo(new Bank.Unreachable("cannot connect to the bank"));

    names.add("127.0.0.1", InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.1"));
    for (int i = 0; i < 20; i++) {
      assertThat(post(names, 60)).isInstanceOf(Bank.Answered.class);
    }
  }

  @Test
  void aCertificateForAnotherNameIsRefused(@TempDir Path keys) throws IOException {
    Site site = SiteKeys.create(keys.resolve("bank"), "bank", List.of("127.0.0.1:7100"));
    var tls = new BankTls();
    tls.authorities = Files.writeString(keys.resolve("ca.pem"), site.getTlsAuthority());
    tls.certificate = keys.resolve("bank/replica-1/tls.crt");
    tls.key = keys.resolve("bank/replica-1/tls.key");
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    var names = new InMemoryDnsResolver();
    var secure = HttpsServer.create(new InetSocketAddress(loopback, 0), 0);
    secure.setHttpsConfigurator(new HttpsConfigurator(tls.context()));
    secure.createContext("/payments", replying(200, PAID));
    secure.start();
    Function<String, Bank.Result> postTo =
        host -> {
          names.add(host, loopback);
          var url =
              URI.create("https://" + host + ":" + secure.getAddress().getPort() + "/payments");
          return post(
              new HttpBank(url, tls.context(), names, Duration.ofMinutes(1), Runnable::run));
        };
    try {
      assertThat(postTo.apply("127.0.0.1")).isInstanceOf(Bank.Answered.class);
      assertThat(postTo.apply("other.example"))
          .isInstanceOfSatisfying(
              Bank.Unreachable.class,
              it -> assertThat(it.problem()).contains("TLS", "other.example"));
    } finally {
      secure.stop(0);
    }
  }

  @Test
  void aReplyThatStopsHalfwayTimesOut() {
    HttpHandler stalls =
        exchange -> {
          exchange.sendResponseHeaders(200, 1000);
          exchange.getResponseBody().write('{');
          exchange.getResponseBody().flush();
        };

    assertThat(post(stalls, 4))
        .isEqualTo(new Bank.Failed("the bank did not answer within 4000 ms"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://pay.example/",
        "https://ada:secret@pay.example/",
        "https://pay.example/?token=secret",
        "pay.example",
        "ftp://pay.example/"
      })
  void aUrlThatWouldLeakOrCannotWorkIsRefused(String url) {
    assertThatThrownBy(() -> Endpoints.parse(url))
        .isInstanceOf(Failure.class)
        .hasMessageNotContaining("secret");
  }

  private HttpHandler replying(int status, String body) {
    return exchange -> {
      received = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      exchange.getResponseHeaders().add("Location", "/payments");
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
      exchange.close();
    };
  }

  private Bank.Result post(HttpHandler handler, int timeoutSeconds) {
    server.createContext("/payments", handler);
    return post(SystemDefaultDnsResolver.INSTANCE, timeoutSeconds);
  }

  private Bank.Result post(DnsResolver names, int timeoutSeconds) {
    var url = Endpoints.parse("http://127.0.0.1:" + server.getAddress().getPort() + "/payments");
    Duration timeout = Duration.ofSeconds(timeoutSeconds);
    return post(new HttpBank(url, new BankTls().context(), names, timeout, Runnable::run));
  }

  private static Bank.Result post(HttpBank bank) {
    var result = new CompletableFuture<Bank.Result>();
    bank.post(List.of(new Bank.Line(STEP, 0)), result::complete);
    return result.join();
  }
}
