package custody.cli.evidence;

import custody.api.CustodyRecord;
import custody.cli.Text;
import custody.cli.output.Style;
import custody.cli.output.Table;
import custody.client.audit.Lineage;
import custody.client.audit.Whereabouts;
import custody.lineage.CertifiedRecord;

/** A lineage as people read it. */
public final class Timeline {
  private Timeline() {}

  /** Prints the records that were found and, if they make a verified chain, where it ends. */
  public static void print(Lineage lineage) {
    if (lineage.records().isEmpty()) {
      return;
    }
    var table = new Table("#", "TIME", "RECORD", "ZONE", "EPOCH", "ASKED BY", "REASON");
    for (CertifiedRecord certified : lineage.records()) {
      CustodyRecord record = certified.record();
      table.add(
          record.getPosition(),
          Text.time(record.getTimeMs()),
          event(record),
          record.getZone(),
          record.getEpoch(),
          record.getRequestedBy(),
          record.getReason());
    }
    table.print();
    if (lineage.isVerified()) {
      System.out.println(
          verified(lineage.job(), lineage.records().size(), lineage.records().getLast().record()));
    }
  }

  static String verified(String job, int records, CustodyRecord head) {
    return Style.GREEN.on("Verified")
        + Text.printable(
            " %s: %s in one certified chain, %s"
                .formatted(job, Text.count(records, "record"), describe(Whereabouts.after(head))));
  }

  /** For a chain whose end may have been cut off. */
  static String verifiedUpTo(String job, int records, CustodyRecord last) {
    return Style.GREEN.on("Verified")
        + Text.printable(
            " %s: %s in one certified chain, up to %s's %s at %s. There may be later ones: --ask-sink checks"
                .formatted(
                    job,
                    Text.count(records, "record"),
                    last.getZone(),
                    event(last),
                    Text.time(last.getTimeMs())));
  }

  static String describe(Whereabouts at) {
    return switch (at.state()) {
      case NOT_CREATED -> "not yet created";
      case HELD -> "held by " + at.zone();
      case IN_TRANSIT -> "in transit from " + at.zone() + " to " + at.destination();
      case RETURNING -> "returning to " + at.zone() + ", aborted by " + at.destination();
      case RETIRED -> "retired in " + at.zone();
    };
  }

  private static String event(CustodyRecord record) {
    String type = Text.words(record.getType());
    return switch (record.getType()) {
      case SEAL -> type + " to " + record.getPeer();
      case ADMIT, ABORT, RETURN -> type + " from " + record.getPeer();
      case CREATE, REASSIGN, RETIRE, RECORD_TYPE_UNSPECIFIED, UNRECOGNIZED -> type;
    };
  }
}
