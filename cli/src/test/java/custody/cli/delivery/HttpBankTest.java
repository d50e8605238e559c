package custody.cli.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonParser;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import custody.api.Effect;
import custody.api.Payment;
import custody.cli.Failure;
import custody.client.deliver.Bank;
import custody.client.deliver.Bank.Answer;
import custody.client.deliver.Bank.Outcome;
import custody.knownbug.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
  @Test
  @KnownBug(value = "rate-limit-starves-delivery", failsWith = "the result of status 429")
  void aRateLimitIsBlamedOnNoPayment() {
    assertThat(post(replying(429, PAID), 60))
        .as("the result of status 429")
        .isNotInstanceOfAny(Bank.Failed.class, Bank.Answered.class);
  }

  /** Only that result makes a copy give its turn to another. */
  @Test
  @KnownBug(value = "refused-deliverer-keeps-its-turn", failsWith = "the result of status 403")
  void aBankThatRefusesTheCallerIsUnreachable() {
    assertThat(post(replying(403, PAID), 60))
        .as("the result of status 403")
        .isInstanceOf(Bank.Unreachable.class);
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
    var url = Endpoints.parse("http://127.0.0.1:" + server.getAddress().getPort() + "/payments");
    var result = new CompletableFuture<Bank.Result>();
    new HttpBank(url, new BankTls().context(), Duration.ofSeconds(timeoutSeconds), Runnable::run)
        .post(List.of(new Bank.Line(STEP, 0)), result::complete);
    return result.join();
  }
}
