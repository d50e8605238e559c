package custody.cli.ledger;

import custody.api.Effect;
import custody.api.Payment;
import custody.cli.ConnectionOptions;
import custody.cli.Sites;
import custody.cli.output.Listing;
import custody.client.CustodyClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code custody ledger in-doubt}. Needs a certificate of the sink's operator or auditor. */
@Command(
    name = "in-doubt",
    description =
        "List the steps that a recovery found in doubt, with each payment that they would make.",
    footer =
        "%nThe sink confirmed these steps, and was lost before it shipped them. It never pays them"
            + " again, and no reader or database got them, so settle them by hand. Only after"
            + " `ledger recover --import-database` may a reader have got some. A step's effects are"
            + " known once its job has replayed it, and never if the job's stored state is past it.")
final class InDoubtCommand implements Runnable {
  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Listing listing = new Listing();

  @Override
  public void run() {
    try (CustodyClient client = connection.open()) {
      listing.print(
          "job step zone effects payer payee amount currency reference",
          "No step is in doubt.",
          rows ->
              Sites.each(
                  client.directory().shards().sites(),
                  shard -> client.sink().shard(shard).stepsInDoubt().forEach(it -> add(it, rows))));
    }
  }

  private static void add(Payment step, Listing.Rows rows) {
    if (step.getEffectsCount() == 0) {
      String effects = step.getStateHash().isEmpty() ? "unknown" : "none";
      rows.add(step.getJob(), step.getStep(), step.getZone(), effects, "", "", "", "", "");
    }
    for (Effect effect : step.getEffectsList()) {
      rows.add(
          step.getJob(),
          step.getStep(),
          step.getZone(),
          "replayed",
          effect.getPayer(),
          effect.getPayee(),
          effect.getAmount(),
          effect.getCurrency(),
          effect.getReference());
    }
  }
}
