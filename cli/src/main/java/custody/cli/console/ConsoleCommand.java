package custody.cli.console;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.EvictingQueue;
import custody.api.GetJobRequest;
import custody.api.JobInfo;
import custody.api.Request;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Text;
import custody.cli.job.HistoryRows;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.client.audit.Auditor;
import custody.client.audit.Lineage;
import custody.lineage.Succession;
import custody.transport.FederationWatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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
          job -> view(client, auditor(client, overview, job).lineage(job)),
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

  /** A lineage shows who holds a job, but only that zone knows whether it runs. */
  private static LineageView view(CustodyClient client, Lineage lineage) {
    var head = lineage.head();
    boolean isHeld =
        head != null && Succession.opensEpoch(head.getType()) && lineage.strandedBy().isEmpty();
    return LineageView.of(
        lineage, isHeld ? trouble(client, requireNonNull(head).getZone(), lineage.job()) : "");
  }

  static String trouble(CustodyClient client, String zone, String job) {
    var get = Request.newBuilder().setGetJob(GetJobRequest.newBuilder().setJob(job)).build();
    try {
      JobInfo info =
          CustodyClient.await(client.call(zone, get, Overview.PATIENCE.multipliedBy(2)))
              .getGetJob();
      if (info.getPaused() && info.getStatus() == JobInfo.Status.WAITING) {
        return info.getProblem(); // Its lineage shows the pause.
      }
      return switch (info.getStatus()) {
        case FAILED, LOST, WAITING, DISPUTED ->
            "Its status in %s is %s. %s"
                .formatted(zone, Text.words(info.getStatus()), info.getProblem());
        default -> info.getProblem();
      };
    } catch (CustodyException e) {
      return "It may not be running: " + e.getMessage();
    }
  }

  /** Twenty steps may have more rows than a page should, so it keeps the newest of those. */
  static List<HistoryRows.Row> history(CustodyClient client, String job) {
    long lastStep = CustodyClient.await(client.sink().heads(List.of(job))).getFirst().getLastStep();
    var ofSteps = EvictingQueue.<HistoryRows.Row>create(MOST_ROWS);
    var others = new ArrayList<HistoryRows.Row>();
    HistoryRows.forEach(
        client.job(job),
        Math.max(0, lastStep - LAST_STEPS),
        MOST_ROWS,
        row -> (row.step() > 0 ? ofSteps : others).add(row));
    return Stream.concat(ofSteps.stream(), others.stream()).toList();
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
