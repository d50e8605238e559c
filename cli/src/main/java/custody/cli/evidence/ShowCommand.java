package custody.cli.evidence;

import custody.api.CustodyRecord;
import custody.api.Head;
import custody.cli.ConnectionOptions;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.client.audit.Auditor;
import custody.client.audit.Lineage;
import custody.lineage.CertifiedRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "show", description = "Fetch a job's lineage, verify it and print it.")
final class ShowCommand implements Runnable {
  @Parameters(paramLabel = "JOB", description = "The job's id.")
  String job = "";

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Output output = new Output();

  record Shown(
      String job,
      Lineage.Status status,
      String problem,
      String strandedBy,
      @Nullable Head head,
      List<CustodyRecord> records,
      List<CustodyRecord> falseRecords,
      List<CustodyRecord> laterRecords,
      String doubt,
      String declaredLost) {}

  @Override
  public void run() {
    Lineage lineage;
    try (CustodyClient client = connection.open()) {
      lineage = new Auditor(client).lineage(job);
    }
    output.show(
        new Shown(
            job,
            lineage.status(),
            lineage.problem(),
            lineage.strandedBy(),
            lineage.head(),
            plain(lineage.records()),
            plain(lineage.falseRecords()),
            plain(lineage.sequel().records()),
            lineage.sequel().doubt(),
            lineage.declaredLost()),
        () -> Timeline.print(lineage));
    Evidence.requireVerified(lineage);
  }

  private static List<CustodyRecord> plain(List<CertifiedRecord> records) {
    return records.stream().map(CertifiedRecord::record).toList();
  }
}
