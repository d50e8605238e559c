package custody.cli.console;

import com.google.common.base.Throwables;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.job.HistoryRows;
import custody.client.CustodyClient;
import custody.client.audit.Auditor;
import custody.transport.FederationWatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "console", description = "Watch zones, moves, drains and lineages in a browser.")
public final class ConsoleCommand implements Callable<Integer> {
  private static final int LAST_STEPS = 20;
  private static final int MOST_ROWS = 1000;

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--port",
      description = "The port to listen on, at 127.0.0.1. Default: a free one.")
  int port;

  @Option(names = "--no-browser", description = "Only print the link.")
  boolean noBrowser;

  @Override
  public Integer call() throws InterruptedException {
    try (CustodyClient client = connection.open();
        var console = listen(client)) {
      new FederationWatch(connection.home().federationFile(), client.directory(), _ -> true)
          .follow();
      System.out.println("The console is at " + console.link());
      System.out.println("Keep the link to yourself. Ctrl-C stops the console, and voids it.");
      if (!noBrowser) {
        openBrowser(console.singleUseLink());
      }
      Thread.currentThread().join();
      return Exit.OK;
    }
  }

  private ConsoleServer listen(CustodyClient client) {
    var overview = new Overview(client);
    try {
      return new ConsoleServer(
          overview::sites,
          job -> LineageView.of(auditor(client, overview, job).lineage(job)),
          job -> history(client, job),
          port);
    } catch (UncheckedIOException e) {
      throw Failure.badInput(
          "cannot listen on port %d (%s). Choose another with --port",
          port, String.valueOf(Throwables.getRootCause(e).getMessage()));
    }
  }

  /**
   * It goes by what the overview has learnt, so it waits for no site that is down, shut or lost.
   */
  private static Auditor auditor(CustodyClient client, Overview overview, String job) {
    boolean isShut = overview.isShut(client.directory().shards().siteOf(job));
    return new Auditor(
        (site, request) ->
            client.exchange(
                site, request, overview.isDown(site) ? Overview.PATIENCE : client.timeout()),
        client.directory().federation(),
        isShut ? Overview.PATIENCE : client.timeout());
  }

  private static List<HistoryRows.Row> history(CustodyClient client, String job) {
    long lastStep = CustodyClient.await(client.sink().heads(List.of(job))).getFirst().getLastStep();
    var rows = new ArrayList<HistoryRows.Row>();
    HistoryRows.forEach(client.job(job), Math.max(0, lastStep - LAST_STEPS), MOST_ROWS, rows::add);
    return rows;
  }

  private static void openBrowser(String link) {
    String opener = System.getProperty("os.name").startsWith("Mac") ? "open" : "xdg-open";
    try {
      new ProcessBuilder(opener, link)
          .redirectOutput(Redirect.DISCARD)
          .redirectError(Redirect.DISCARD)
          .start();
    } catch (IOException e) {
      System.out.println("There is no " + opener + " here, so open the link yourself.");
    }
  }
}
