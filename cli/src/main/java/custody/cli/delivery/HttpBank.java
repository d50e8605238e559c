package custody.cli.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import custody.cli.Errors;
import custody.client.deliver.Bank;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.apache.hc.client5.http.DnsResolver;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.ChainElement;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.routing.SystemDefaultRoutePlanner;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.io.Closer;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;

/** The operator's endpoint, over HTTP/1.1. Each open request has its own connection. */
final class HttpBank implements Bank {
  /** Room for 1,000 answers, each with the longest detail. */
  private static final int REPLY_BYTES = 8 << 20;

  /** More than a deliverer opens, so that none waits for one that is being closed. */
  private static final int CONNECTIONS = 128;

  /** A connection that was idle for so long may have been closed, which takes 1 ms to check. */
  private static final TimeValue CHECK_AFTER = TimeValue.ofMilliseconds(500);

  /** A firewall may have forgotten an older one, and would drop its packets. */
  private static final TimeValue LONGEST_IDLE = TimeValue.ofSeconds(30);

  /** A request's context has this once its connection is made, through any proxy and TLS. */
  private static final String CONNECTED = "custody.connected";

  private final URI url;
  private final Duration timeout;
  private final Executor loop;
  private final BankAddresses addresses;
  private final CloseableHttpClient http;

  /**
   * @param loop the deliverer's thread
   */
  HttpBank(URI url, SSLContext tls, DnsResolver names, Duration timeout, Executor loop) {
    this.url = url;
    this.timeout = timeout;
    this.loop = loop;
    addresses = new BankAddresses(names);
    var connections =
        PoolingHttpClientConnectionManagerBuilder.create()
            .setDnsResolver(addresses)
            .setTlsSocketStrategy(
                new DefaultClientTlsStrategy(
                    tls, HostnameVerificationPolicy.BUILTIN, /* hostnameVerifier= */ null))
            .setDefaultConnectionConfig(
                ConnectionConfig.custom()
                    .setConnectTimeout(Timeout.ofMilliseconds(timeout.toMillis() / 3 + 1))
                    .setSocketTimeout(Timeout.of(timeout.multipliedBy(2)))
                    .setValidateAfterInactivity(CHECK_AFTER)
                    .setIdleTimeout(Timeout.of(LONGEST_IDLE.toDuration()))
                    .build())
            .setMaxConnPerRoute(CONNECTIONS)
            .setMaxConnTotal(CONNECTIONS);
    http =
        HttpClients.custom()
            .setConnectionManager(connections.build())
            .setRoutePlanner(new SystemDefaultRoutePlanner(ProxySelector.getDefault()))
            .disableRedirectHandling()
            .disableAutomaticRetries()
            .disableCookieManagement()
            .disableContentCompression()
            .disableConnectionState()
            .addExecInterceptorBefore(
                ChainElement.MAIN_TRANSPORT.name(),
                CONNECTED,
                (request, scope, chain) -> {
                  scope.clientContext.setAttribute(CONNECTED, true);
                  return chain.proceed(request, scope);
                })
            .build();
  }

  @Override
  public String endpoint() {
    return url.toString();
  }

  @Override
  public Runnable post(List<Line> payments, Consumer<Result> done) {
    var request = new HttpPost(url);
    var context = HttpClientContext.create();
    Runnable close = () -> Thread.startVirtualThread(request::cancel);
    // The client's own timeouts would not cover a reply that comes a byte at a time.
    var _ =
        CompletableFuture.supplyAsync(
                () -> exchange(request, payments, context), Thread::startVirtualThread)
            .orTimeout(timeout.toMillis(), MILLISECONDS)
            .whenComplete((result, error) -> {
              if (error == null) {
                loop.execute(() -> done.accept(result));
              } else if (error instanceof TimeoutException) {
                close.run();
                loop.execute(() -> done.accept(timedOut(context)));
              } else {
                // The process then ends, and another copy takes over.
                loop.execute(() -> {
                  throw new IllegalStateException(error);
                });
              }
            });
    return close;
  }

  private Result exchange(HttpPost request, List<Line> payments, HttpClientContext context) {
    request.setHeader(HttpHeaders.ACCEPT_ENCODING, "identity");
    request.setEntity(
        new ByteArrayEntity(
            BankJson.request(payments).getBytes(UTF_8), ContentType.create("application/json")));
    ClassicHttpResponse response = null;
    try {
      response = http.executeOpen(null, request, context);
      if (!isConnected(context)) {
        return new Unreachable("the proxy answered with HTTP status " + response.getCode());
      }
      if (context.getEndpointDetails().getRemoteAddress() instanceof InetSocketAddress remote) {
        addresses.onReplyFrom(remote.getAddress());
      }
      return resultOf(response, request);
    } catch (IOException | RuntimeException e) {
      // Whatever a reply holds, and whenever the request is closed, delivery must go on.
      return failure(e, context);
    } finally {
      Closer.closeQuietly(response);
    }
  }

  private static Result resultOf(ClassicHttpResponse response, HttpPost request)
      throws IOException {
    byte[] body =
        response.getEntity() == null
            ? new byte[0]
            : response.getEntity().getContent().readNBytes(REPLY_BYTES + 1);
    if (body.length > REPLY_BYTES) {
      request.cancel();
      return new Failed("the bank's reply has over 8 MiB");
    }
    String problem = "the bank answered with HTTP status " + response.getCode();
    return switch (response.getCode()) {
      case HttpStatus.SC_OK -> answersIn(body);
      case HttpStatus.SC_UNAUTHORIZED,
          HttpStatus.SC_FORBIDDEN,
          HttpStatus.SC_PROXY_AUTHENTICATION_REQUIRED ->
          new Unreachable(problem);
      case HttpStatus.SC_TOO_MANY_REQUESTS, HttpStatus.SC_SERVICE_UNAVAILABLE ->
          new Busy(problem, waitMs(response));
      case HttpStatus.SC_REQUEST_TOO_LONG -> new TooLarge(problem);
      default -> new Failed(problem);
    };
  }

  private static Result answersIn(byte[] body) {
    try {
      return new Answered(BankJson.answers(new String(body, UTF_8)));
    } catch (IOException e) {
      return new Failed(Errors.messageOf(e));
    }
  }

  /** RFC 9110, 10.2.3: in seconds, or until a date by the bank's clock. */
  private static long waitMs(ClassicHttpResponse response) {
    Header header = response.getFirstHeader(HttpHeaders.RETRY_AFTER);
    if (header == null) {
      return 0;
    }
    Long seconds = Longs.tryParse(header.getValue().strip());
    if (seconds != null) {
      return Math.clamp(seconds, 0, Integer.MAX_VALUE) * 1000L;
    }
    Instant until = DateUtils.parseStandardDate(header.getValue());
    Instant now =
        Objects.requireNonNullElseGet(
            DateUtils.parseStandardDate(response, HttpHeaders.DATE), Instant::now);
    return until == null ? 0 : Math.max(0, Duration.between(now, until).toMillis());
  }

  private static boolean isConnected(HttpClientContext context) {
    return context.getAttribute(CONNECTED) != null;
  }

  private Result timedOut(HttpClientContext context) {
    return isConnected(context)
        ? new Failed("the bank did not answer within " + timeout.toMillis() + " ms")
        : new Unreachable("cannot connect to the bank");
  }

  private static Result failure(Exception error, HttpClientContext context) {
    for (Throwable cause : Throwables.getCausalChain(error)) {
      if (cause instanceof SSLHandshakeException) {
        return new Unreachable("TLS with the bank failed: " + Errors.messageOf(cause));
      }
    }
    // The message could quote the reply, and every site can read this.
    return isConnected(context)
        ? new Failed(
            "the connection to the bank broke: "
                + Throwables.getRootCause(error).getClass().getSimpleName())
        : new Unreachable("cannot connect to the bank");
  }
}
