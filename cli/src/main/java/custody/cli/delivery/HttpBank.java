package custody.cli.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import custody.cli.Errors;
import custody.client.deliver.Bank;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;

/** The operator's endpoint, over HTTP. It follows no redirect. */
final class HttpBank implements Bank {
  /** Room for 1,000 answers, each with the longest detail. */
  private static final int REPLY_BYTES = 8 << 20;

  private final URI url;
  private final Duration timeout;
  private final Executor loop;
  private final HttpClient http;

  /**
   * @param loop the deliverer's thread
   */
  HttpBank(URI url, SSLContext tls, Duration timeout, Executor loop) {
    this.url = url;
    this.timeout = timeout;
    this.loop = loop;
    http =
        HttpClient.newBuilder()
            // Each open request then has its own connection, and one that hangs stalls no other.
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(tls)
            .connectTimeout(timeout.dividedBy(2))
            .build();
  }

  @Override
  public String endpoint() {
    return url.toString();
  }

  @Override
  public void post(List<Line> payments, Consumer<Result> done) {
    Thread.startVirtualThread(() -> {
      try {
        Result result = exchange(payments);
        loop.execute(() -> done.accept(result));
      } catch (RuntimeException bug) {
        // The process then ends, and another copy takes over. A request with no result would wait
        // for ever.
        loop.execute(() -> {
          throw bug;
        });
      }
    });
  }

  private Result exchange(List<Line> payments) {
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .header("Content-Type", "application/json")
            .POST(BodyPublishers.ofString(BankJson.request(payments)))
            .build();
    // The request's own timeout would not cover a body that stops halfway.
    var call =
        http.sendAsync(request, BodyHandlers.limiting(BodyHandlers.ofString(UTF_8), REPLY_BYTES));
    try {
      HttpResponse<String> response = call.get(timeout.toMillis(), MILLISECONDS);
      return response.statusCode() == HttpURLConnection.HTTP_OK
          ? new Answered(BankJson.answers(response.body()))
          : new Failed("the bank answered with HTTP status " + response.statusCode());
    } catch (IOException e) {
      return new Failed(Errors.messageOf(e));
    } catch (ExecutionException e) {
      return failure(e);
    } catch (TimeoutException | InterruptedException _) {
      call.cancel(/* mayInterruptIfRunning= */ true);
      return new Failed("the bank did not answer within " + timeout.toMillis() + " ms");
    }
  }

  private static Result failure(ExecutionException error) {
    for (Throwable cause : Throwables.getCausalChain(error)) {
      if (cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException) {
        return new Unreachable("cannot connect to the bank");
      } else if (cause instanceof SSLHandshakeException) {
        return new Unreachable("TLS with the bank failed: " + Errors.messageOf(cause));
      }
    }
    return new Failed("the connection to the bank broke: " + Throwables.getRootCause(error));
  }
}
