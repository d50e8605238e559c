package custody.cli.console;

import custody.api.RecordType;
import custody.cli.evidence.Timeline;
import custody.client.audit.Lineage;
import custody.lineage.CertifiedRecord;
import custody.lineage.SaltTags;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * What the page shows of a lineage. The proofs are checked here, and stay here.
 *
 * @param trouble why the job is not running, or may not be, or ""
 */
record LineageView(
    String job,
    Lineage.Status status,
    String problem,
    String strandedBy,
    String place,
    String trouble,
    List<String> caveats,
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
      String labels,
      String hash,
      int signatures,
      String mark) {}

  static LineageView of(Lineage lineage, String trouble) {
    var head = lineage.head();
    var bySink = lineage.bySink();
    Map<CertifiedRecord, String> marks = Timeline.marks(lineage);
    return new LineageView(
        lineage.job(),
        lineage.status(),
        lineage.problem(),
        lineage.strandedBy(),
        bySink == null ? "" : Timeline.describe(bySink),
        trouble,
        Timeline.caveats(lineage),
        System.currentTimeMillis(),
        head == null ? "" : head.getKind(),
        head == null ? "" : head.getLabels(),
        Timeline.records(lineage).stream()
            .map(it -> entry(it, marks.getOrDefault(it, "")))
            .toList());
  }

  private static Entry entry(CertifiedRecord certified, String mark) {
    var record = certified.record();
    return new Entry(
        record.getPosition(),
        record.getType(),
        record.getZone(),
        record.getPeer(),
        record.getEpoch(),
        record.getTimeMs(),
        record.getRequestedBy(),
        SaltTags.reasonToShow(record),
        record.getLabels(),
        HexFormat.of().formatHex(certified.hashed().hash().toByteArray(), 0, HASH_PREFIX_BYTES),
        certified.certificate().getSignaturesCount(),
        mark);
  }
}
