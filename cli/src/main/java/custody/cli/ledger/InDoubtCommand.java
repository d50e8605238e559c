package custody.cli.ledger;

import custody.api.Effect;
import custody.api.Payment;
import custody.api.PaymentIds;
import custody.api.Resolution;
import custody.api.Resolution.Outcome;
import custody.cli.ConnectionOptions;
import custody.cli.Sites;
import custody.cli.delivery.Decisions;
import custody.cli.output.Listing;
import custody.client.CustodyClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody ledger in-doubt}. Needs a certificate of the sink's operator or auditor. */
@Command(
    name = "in-doubt",
    description =
        "List the open steps that a recovery found in doubt, with each payment that they would make.",
    footer =
        "%nThe sink confirmed these steps, and was lost before it shipped them. No reader or"
            + " database got them, unless the off-site log had lost its end. Close each with `custody"
            + " ledger release` or `custody ledger settle`. A step's effects are known once its job"
            + " has replayed it, and never if the job's stored state is past it.")
final class InDoubtCommand implements Runnable {
  @Option(names = "--all", description = "List the closed ones too, with who closed them and why.")
  boolean all;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Listing listing = new Listing();

  @Override
  public void run() {
    try (CustodyClient client = connection.open()) {
      listing.print(
          "job step zone effects payer payee amount currency reference id state",
          all ? "No step is in doubt." : "No step in doubt is open.",
          rows ->
              Sites.each(
                  client.directory().shards().sites(),
                  shard -> client.sink().shard(shard).stepsInDoubt().forEach(it -> add(it, rows))));
    }
  }

  private void add(Payment step, Listing.Rows rows) {
    Resolution resolution = step.getResolution();
    boolean isKnown = !step.getStateHash().isEmpty();
    boolean paysNothing = isKnown && step.getEffectsCount() == 0 && !step.getUnproven();
    boolean isOpen =
        step.hasResolution() ? resolution.getOutcome() == Outcome.RELEASED : !paysNothing;
    if (!isOpen && !all) {
      return;
    }
    String state =
        switch (resolution.getOutcome()) {
          case SETTLED -> Decisions.describe("settled", resolution.getDecision());
          case RELEASED -> Decisions.describe("released", resolution.getDecision());
          case DELIVERED -> Decisions.describe("delivered, released", resolution.getDecision());
          case OUTCOME_UNSPECIFIED, UNRECOGNIZED -> isOpen ? "open" : "closed";
        };
    if (step.getEffectsCount() == 0) {
      String tag = PaymentIds.tag(step.getJob(), step.getJobTag());
      String firstId = isKnown ? "" : PaymentIds.of(tag, step.getStep(), 1);
      String effects = isKnown ? "none" : "unknown";
      rows.add(
          step.getJob(),
          step.getStep(),
          step.getZone(),
          effects,
          "",
          "",
          "",
          "",
          "",
          firstId,
          state);
    }
    for (int i = 0; i < step.getEffectsCount(); i++) {
      Effect effect = step.getEffects(i);
      rows.add(
          step.getJob(),
          step.getStep(),
          step.getZone(),
          "replayed",
          effect.getPayer(),
          effect.getPayee(),
          effect.getAmount(),
          effect.getCurrency(),
          effect.getReference(),
          step.getIds(i),
          state);
    }
  }
}
