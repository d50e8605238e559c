package custody.cli.zone;

import custody.api.DeliveryInfo;
import custody.cli.Text;
import custody.server.health.DeliveryProblems;

/** How far a shard's payments have reached the bank, in one line of {@code custody status}. */
final class DeliveryStatus {
  private DeliveryStatus() {}

  static String of(DeliveryInfo delivery) {
    return "through sequence %s%s, %s behind%s"
        .formatted(
            Text.number(delivery.getThrough()),
            delivery.getDelayedJobs() == 0
                ? ""
                : " except for " + Text.count(delivery.getDelayedJobs(), "delayed job"),
            Text.duration(delivery.getLagMs()),
            DeliveryProblems.isUnattended(delivery) ? ". No copy runs" : "");
  }
}
