package custody.cli.evidence;

import custody.api.Effect;
import custody.api.Payment;
import custody.cli.Connection;
import custody.cli.Text;
import custody.cli.output.Listing;
import custody.client.CustodyClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Needs the certificate of the sink's own operator or auditor. */
@Command(name = "payments", description = "List the payments that the sink accepted.")
public final class PaymentsCommand implements Runnable {
  @Parameters(paramLabel = "JOB", arity = "0..1", description = "Default: every job.")
  String job = "";

  @Mixin Connection connection = new Connection();
  @Mixin Listing listing = new Listing();

  @Override
  public void run() {
    try (CustodyClient client = connection.open()) {
      listing.print(
          "job step epoch zone time payer payee amount currency reference",
          "No payments.",
          rows -> client.sink().payments(job).forEach(step -> add(step, rows)));
    }
  }

  private static void add(Payment step, Listing.Rows rows) {
    for (Effect effect : step.getEffectsList()) {
      rows.add(
          step.getJob(),
          step.getStep(),
          step.getEpoch(),
          step.getZone(),
          Text.time(step.getTimeMs()),
          effect.getPayer(),
          effect.getPayee(),
          effect.getAmount(),
          effect.getCurrency(),
          effect.getReference());
    }
  }
}
