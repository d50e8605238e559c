package custody.cli.zone;

import custody.api.Site;
import custody.api.StandbyInfo;
import custody.api.ZoneInfo;
import custody.cli.Text;
import custody.cli.output.ProgressBar;
import custody.client.CustodyClient;
import custody.drill.Await;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;

/** Waits while other zones move their standby copies out of a zone that a drain has closed. */
record CopyHandOver(CustodyClient client, String closed) {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final Duration GLANCE = Duration.ofSeconds(5);

  /**
   * The copies that a holder still counts on there, and whether another standby could have them.
   */
  private record Kept(String holder, long copies, boolean canLeave) {}

  /**
   * Returns once none is left, or none has left for the client's timeout. It names those that stay.
   */
  void await(ZoneInfo zone) {
    List<String> holders =
        zone.getStoredCopiesMap().keySet().stream()
            .filter(it -> !it.equals(closed) && !isWrittenOff(it))
            .sorted()
            .toList();
    List<Kept> kept = ask(holders);
    long total = leaving(kept);
    try (var progress = new ProgressBar("Handing over standby copies", total)) {
      long before = Long.MAX_VALUE;
      while (leaving(kept) > 0 && leaving(kept) < before) {
        long left = leaving(kept);
        before = left;
        progress.update(total - left, total, "");
        kept = Await.poll(client.timeout(), POLL, () -> ask(holders), it -> leaving(it) < left);
      }
    }
    for (Kept stays : kept) {
      System.err.printf(
          "Warning: %1$s has %3$s whose only copy is in %2$s, which takes over nothing while it is closed. Before you stop %2$s, see `custody standby show %1$s`, and have its operator name another standby.%n",
          stays.holder(), closed, Text.count(stays.copies(), "job"));
    }
  }

  private boolean isWrittenOff(String holder) {
    Site filed = client.directory().site(holder);
    return filed != null && filed.getWrittenOff();
  }

  private static long leaving(List<Kept> kept) {
    return kept.stream().filter(Kept::canLeave).mapToLong(Kept::copies).sum();
  }

  private List<Kept> ask(List<String> holders) {
    return holders.stream()
        .gather(Gatherers.mapConcurrent(holders.size() + 1, this::ask))
        .filter(it -> it.copies() > 0)
        .toList();
  }

  /**
   * A holder that is down, or that the federation file lacks, may need its copies most. So they
   * count as they are stored.
   */
  private Kept ask(String holder) {
    Site filed = client.directory().site(holder);
    ZoneInfo info = filed == null ? null : SiteReports.ask(client, filed, GLANCE).zone();
    if (info == null) {
      return new Kept(
          holder,
          CustodyClient.await(client.zone(closed).info()).getStoredCopiesOrDefault(holder, 0),
          false);
    }
    List<StandbyInfo> standbys = info.getProtection().getStandbysList();
    return new Kept(
        holder,
        standbys.stream()
            .filter(it -> it.getZone().equals(closed))
            .mapToLong(StandbyInfo::getCopies)
            .sum(),
        standbys.stream()
            .anyMatch(it ->
                !it.getZone().equals(closed)
                    && it.getProblem().isEmpty()
                    && info.getLinksList().stream()
                        .noneMatch(
                            link -> link.getZone().equals(it.getZone()) && link.getClosed())));
  }
}
