package custody.cli.delivery;

import static java.util.concurrent.TimeUnit.SECONDS;

import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Logging;
import custody.cli.input.Times;
import custody.client.CustodyClient;
import custody.transport.FederationWatch;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody deliver}. Needs the certificate of the sink's operator. */
@Command(
    name = "deliver",
    description = "Post each payment to your bank, and bring its rejections back to the jobs.",
    footer =
        "%nIt keeps its place at the sink, so you can kill it at any time. Run two copies, and one"
            + " takes over when the other stops. The bank must pay each id only once.")
public final class DeliverCommand implements Runnable {
  /** How long a stop waits for open requests. Their payments are otherwise posted again. */
  private static final int STOP_SECONDS = 5;

  @Option(names = "--to", required = true, paramLabel = "URL", description = "The bank's endpoint.")
  String to = "";

  @Option(
      names = "--bank-timeout",
      paramLabel = "TIME",
      converter = Times.AsDuration.class,
      description = "How long the bank may take over one request. Default: 10s.")
  Duration bankTimeout = Duration.ofSeconds(10);

  @Mixin BankTls tls = new BankTls();
  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Override
  public void run() {
    URI url = Endpoints.parse(to);
    if (tls.isGiven() && url.getScheme().equals("http")) {
      throw Failure.badInput("certificates for the bank need a URL with https");
    } else if (bankTimeout.toMillis() < 2) {
      throw Failure.badInput("--bank-timeout is too short for any answer");
    }
    SSLContext context = tls.context();
    CustodyClient client = connection.open();
    Logging.asJsonLines("deliver");
    // A recovered sink has new replicas.
    var _ =
        new FederationWatch(connection.home().federationFile(), client.directory(), _ -> true)
            .follow();
    List<DeliveryLoop> loops =
        client.directory().shards().sites().stream()
            .map(shard ->
                new DeliveryLoop(
                    client,
                    shard,
                    loop ->
                        new HttpBank(
                            url, context, SystemDefaultDnsResolver.INSTANCE, bankTimeout, loop)))
            .toList();
    var ends = loops.stream().map(DeliveryLoop::start).toArray(CompletableFuture<?>[]::new);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(loops, ends), "shutdown"));
    var _ = CustodyClient.await(CompletableFuture.anyOf(ends));
  }

  private static void stop(List<DeliveryLoop> loops, CompletableFuture<?>[] ends) {
    loops.forEach(DeliveryLoop::stop);
    CompletableFuture.allOf(ends).orTimeout(STOP_SECONDS, SECONDS).exceptionally(_ -> null).join();
    Logging.flush();
  }
}
