package custody.lineage;

import static custody.api.RecordType.ABORT;
import static custody.api.RecordType.ADMIT;
import static custody.api.RecordType.CREATE;
import static custody.api.RecordType.REASSIGN;
import static custody.api.RecordType.RETIRE;
import static custody.api.RecordType.RETURN;
import static custody.api.RecordType.SEAL;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Federation;
import custody.api.Head;
import custody.api.RecordType;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** One job's certified history in two zones. Record n is dated n seconds after 1970. */
final class Story {
  final Zone z01 = new Zone("z01");
  final Zone z02 = new Zone("z02");
  final List<CertifiedRecord> records = new ArrayList<>();

  /** Uses every type of record. */
  static Story ofNineRecords() {
    var story = new Story();
    story.add(CREATE, "z01", 1, "");
    story.add(SEAL, "z01", 1, "z02");
    story.add(ADMIT, "z02", 2, "z01");
    story.add(SEAL, "z02", 2, "z01");
    story.add(ABORT, "z01", 2, "z02");
    story.add(RETURN, "z02", 3, "z01");
    story.add(REASSIGN, "z02", 4, "");
    story.add(REASSIGN, "z02", 5, "");
    story.add(RETIRE, "z02", 5, "");
    return story;
  }

  void add(RecordType type, String zone, long epoch, String peer) {
    var record =
        CustodyRecord.newBuilder()
            .setFormat(1)
            .setType(type)
            .setJob("loan-7")
            .setPosition(records.size())
            .setEpoch(epoch)
            .setZone(zone)
            .setPeer(peer)
            .setTimeMs(1000L * records.size())
            .setPrevious(records.isEmpty() ? ByteString.EMPTY : records.getLast().hashed().hash());
    if (type == CREATE || type == SEAL) {
      record.setKind("loan").setLabels("region=eu");
    }
    records.add(certify(record));
  }

  CertifiedRecord certify(CustodyRecord.Builder record) {
    return (record.getZone().equals("z01") ? z01 : z02).certify(HashedRecord.of(record.build()));
  }

  CustodyRecord.Builder draft(int position) {
    return records.get(position).record().toBuilder();
  }

  Head headAt(int position) {
    Head head = Succession.headAfter(null, records.getFirst().hashed());
    for (CertifiedRecord record : records.subList(1, position + 1)) {
      head = Succession.headAfter(head, record.hashed());
    }
    return head;
  }

  Federation federation() {
    return Federation.newBuilder().addZones(z01.site()).addZones(z02.site()).build();
  }

  String export() {
    return export(records);
  }

  /** Other records, under the true head. */
  String export(List<CertifiedRecord> others) {
    var out = new StringWriter();
    try {
      ExportWriter.write(headAt(records.size() - 1), others, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toString();
  }
}
