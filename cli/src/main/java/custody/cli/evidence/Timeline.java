package custody.cli.evidence;

import custody.api.CustodyRecord;
import custody.cli.Text;
import custody.cli.output.Style;
import custody.cli.output.Table;
import custody.client.audit.Lineage;
import custody.client.audit.Whereabouts;
import custody.lineage.CertifiedRecord;
import java.util.HashSet;

/** A lineage as people read it. */
public final class Timeline {
  private Timeline() {}

  /** Prints the records that were found and where the chain ends. */
  public static void print(Lineage lineage) {
    if (!lineage.records().isEmpty()) {
      printRecords(lineage);
    }
    Whereabouts bySink = lineage.bySink();
    if (lineage.isVerified()) {
      CustodyRecord head = lineage.records().getLast().record();
      System.out.println(verified(head, lineage.strandedBy()));
    } else if (!lineage.strandedBy().isEmpty()) {
      System.out.println(Text.printable("It is " + stranded(lineage.strandedBy())));
    } else if (bySink != null) {
      System.out.println(Text.printable("By the sink's head it is " + describe(bySink)));
    }
  }

  private static void printRecords(Lineage lineage) {
    var table = new Table("#", "TIME", "RECORD", "ZONE", "EPOCH", "ASKED BY", "REASON");
    var refused = new HashSet<>(lineage.falseRecords());
    for (CertifiedRecord certified : lineage.records()) {
      CustodyRecord record = certified.record();
      table.add(
          record.getPosition(),
          Text.time(record.getTimeMs()),
          event(record) + (refused.contains(certified) ? " (false branch)" : ""),
          record.getZone(),
          record.getEpoch(),
          record.getRequestedBy(),
          record.getReason());
    }
    table.print();
  }

  static String verified(CustodyRecord head, String strandedBy) {
    return chain(
        head, strandedBy.isEmpty() ? describe(Whereabouts.after(head)) : stranded(strandedBy));
  }

  /** For a chain whose end may have been cut off. */
  static String verifiedUpTo(CustodyRecord last) {
    return chain(
        last,
        "up to %s's %s at %s. There may be later ones, so this does not show who holds it: add --ask-sink"
            .formatted(last.getZone(), event(last), Text.time(last.getTimeMs())));
  }

  private static String chain(CustodyRecord last, String end) {
    return Style.GREEN.on("Verified")
        + Text.printable(
            " %s: %s in one certified chain, %s"
                .formatted(last.getJob(), Text.count(last.getPosition() + 1, "record"), end));
  }

  private static String stranded(String lostZone) {
    return "stranded by the write-off of " + lostZone + ", and never pays again";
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
