package custody.cli.console;

import custody.api.RecordType;
import custody.client.audit.Lineage;
import custody.lineage.CertifiedRecord;
import java.util.HexFormat;
import java.util.List;

/** What the page shows of a lineage. The proofs are checked here, and stay here. */
record LineageView(
    String job,
    Lineage.Status status,
    String problem,
    String strandedBy,
    long checkedMs,
    String kind,
    String labels,
    List<Entry> records) {
  private static final int HASH_PREFIX_BYTES = 6;

  record Entry(
      long position,
      RecordType type,
      String zone,
      String peer,
      long epoch,
      long timeMs,
      String requestedBy,
      String reason,
      String hash,
      int signatures) {}

  static LineageView of(Lineage lineage) {
    var head = lineage.head();
    return new LineageView(
        lineage.job(),
        lineage.status(),
        lineage.problem(),
        lineage.strandedBy(),
        System.currentTimeMillis(),
        head == null ? "" : head.getKind(),
        head == null ? "" : head.getLabels(),
        lineage.records().stream().map(LineageView::entry).toList());
  }

  private static Entry entry(CertifiedRecord certified) {
    var record = certified.record();
    return new Entry(
        record.getPosition(),
        record.getType(),
        record.getZone(),
        record.getPeer(),
        record.getEpoch(),
        record.getTimeMs(),
        record.getRequestedBy(),
        record.getReason(),
        HexFormat.of().formatHex(certified.hashed().hash().toByteArray(), 0, HASH_PREFIX_BYTES),
        certified.certificate().getSignaturesCount());
  }
}
