package custody.server.postgres;

import custody.api.Payment;
import custody.api.SinkInfo;
import custody.core.sink.Ledger;
import java.util.Locale;

/**
 * Times how fast an empty PostgreSQL server is fed a backlog. The arguments are the numbers of jobs
 * and of payments. Jobs pay in turn, in another order than that of their ids.
 */
final class FeedBenchmark {
  private static final long PRIME = 1_000_003;

  private FeedBenchmark() {}

  static void main(String[] args) throws InterruptedException {
    int jobs = Integer.parseInt(args[0]);
    int payments = Integer.parseInt(args[1]);
    try (var databases = new Databases();
        var sink = new TestSink()) {
      var ledger = new Ledger(sink.rows);
      for (long i = 0; i < payments; i++) {
        String job = "loan-" + i % jobs * PRIME % jobs;
        ledger.addPayment(
            Payment.newBuilder()
                .setSequence(i + 1)
                .setJob(job)
                .setStep(i / jobs + 1)
                .setZone("z01")
                .setWorker("worker-0123456789abcdef")
                .setTimeMs(Calls.TIME_MS)
                .addEffects(Calls.effect(i).toBuilder().setReference(job + "/" + i))
                .build());
      }
      ledger.putTotals(SinkInfo.newBuilder().setPayments(payments).build());
      String url = databases.create("");
      long began = System.nanoTime();
      var calls = new Calls(sink.elect(url));
      while (calls.info().getDatabase().getSequence() < payments) {
        Thread.sleep(100);
      }
      System.out.printf(
          Locale.ROOT, "%.0f payments a second%n", payments * 1e9 / (System.nanoTime() - began));
    }
  }
}
