package custody.cli.site;

import custody.cli.Failure;
import custody.cli.Text;
import custody.cli.output.Listing;
import custody.client.TakeoverForecast;

/** The result of {@code custody takeover --dry-run}. */
record ForecastPrinter(String zone, Listing listing) {
  /** Fails unless every job would pay on. */
  void print(TakeoverForecast forecast) {
    listing.print(
        "standby jobs needs_mib free_mib replayed_jobs replayed_steps problem",
        "",
        rows -> {
          for (TakeoverForecast.Share share : forecast.shares()) {
            rows.add(
                share.standby(),
                share.jobs(),
                Math.ceilDiv(share.neededBytes(), 1 << 20),
                share.freeBytes() < 0 ? "" : share.freeBytes() >> 20,
                share.replayedJobs(),
                share.replayedSteps(),
                String.join("; ", share.problems()));
          }
          for (TakeoverForecast.Left left : forecast.left()) {
            rows.add(
                "none",
                left.jobs(),
                "",
                "",
                "",
                "",
                "%s, as for %s".formatted(left.why(), left.example()));
          }
        });
    System.err.printf(
        "Dry run: nothing has changed. The standbys would take over %s of the %s that %s holds.%n",
        Text.number(forecast.takenJobs()),
        Text.count(forecast.takenJobs() + forecast.leftJobs(), "job"),
        zone);
    if (forecast.moving() > 0) {
      System.err.printf(
          "That leaves out %s in mid-move, which the move's other end would settle.%n",
          Text.count(forecast.moving(), "job"));
    }
    if (!forecast.isSound()) {
      throw Failure.failed(
          "some jobs might not pay after a takeover, which would still save the others. See \"Rehearse a takeover\" in docs/takeovers.md");
    }
  }
}
