package custody.cli.evidence;

import custody.api.CustodyRecord;
import custody.cli.Text;
import custody.cli.output.Style;
import custody.cli.output.Table;
import custody.client.audit.Lineage;
import custody.client.audit.OverruledBranch;
import custody.client.audit.Whereabouts;
import custody.lineage.CertifiedRecord;
import custody.lineage.SaltTags;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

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
    caveats(lineage).forEach(caveat -> System.out.println(Text.printable(caveat)));
  }

  /** Whole sentences on why the job may not be where the sink's head puts it, or not paying. */
  public static List<String> caveats(Lineage lineage) {
    var caveats = new ArrayList<String>();
    if (lineage.countUnderRevokedKeys() > 0) {
      caveats.add(restingOnSink(lineage.countUnderRevokedKeys()));
    }
    List<CertifiedRecord> later = lineage.sequel().records();
    if (!later.isEmpty()) {
      caveats.add(
          "By %s that the sink has not taken, it is %s."
              .formatted(
                  Text.count(later.size(), "later record"),
                  describe(Whereabouts.after(later.getLast().record()))));
    }
    if (!lineage.strandedBy().isEmpty()) {
      // Its own shard may be further on with the write-off than another.
      caveats.add(
          "Do not create it again until `custody federation write-off %s` has listed it."
              .formatted(lineage.strandedBy()));
    }
    if (!lineage.declaredLost().isEmpty()) {
      caveats.add(
          "%s is declared lost, so the job pays nothing there. Do not create it again until the write-off has listed it."
              .formatted(lineage.declaredLost()));
    } else if (!lineage.sequel().doubt().isEmpty()) {
      caveats.add("There may be later records, since " + lineage.sequel().doubt() + ".");
    }
    lineage.overruled().stream()
        .map(OverruledBranch::doubt)
        .filter(doubt -> !doubt.isEmpty() && !doubt.equals(lineage.sequel().doubt()))
        .findFirst()
        .ifPresent(
            doubt -> caveats.add("A copy may have gone to other zones, since " + doubt + "."));
    return caveats;
  }

  static String restingOnSink(long records) {
    return "Only the sink vouches for %s, whose signing keys are revoked."
        .formatted(Text.count(records, "record"));
  }

  /** The records of every branch, by position. */
  public static List<CertifiedRecord> records(Lineage lineage) {
    return Stream.of(lineage.records(), lineage.sequel().records(), lineage.falseRecords())
        .flatMap(List::stream)
        .distinct()
        .sorted(Comparator.comparingLong(it -> it.record().getPosition()))
        .toList();
  }

  private static void printRecords(Lineage lineage) {
    var table = new Table("#", "TIME", "RECORD", "ZONE", "EPOCH", "ASKED BY", "REASON");
    Map<CertifiedRecord, String> marks = marks(lineage);
    for (CertifiedRecord certified : records(lineage)) {
      CustodyRecord record = certified.record();
      table.add(
          record.getPosition(),
          Text.time(record.getTimeMs()),
          event(record) + (marks.containsKey(certified) ? " (" + marks.get(certified) + ")" : ""),
          record.getZone(),
          record.getEpoch(),
          record.getRequestedBy(),
          SaltTags.reasonToShow(record));
    }
    table.print();
  }

  /** A few words for each record that is not on the sink's chain, or rests on the sink's word. */
  public static Map<CertifiedRecord, String> marks(Lineage lineage) {
    var marks = new HashMap<CertifiedRecord, String>();
    lineage.records().stream()
        .filter(CertifiedRecord::isUnderRevokedKeys)
        .forEach(record -> marks.put(record, "revoked keys"));
    lineage.falseRecords().forEach(record -> marks.put(record, "false branch"));
    lineage.sequel().records().forEach(record -> marks.put(record, "not at the sink"));
    return marks;
  }

  static String verified(CustodyRecord head, String strandedBy) {
    return chain(
        head,
        strandedBy.isEmpty()
            ? describe(Whereabouts.after(head)) + ", as far as the sink knows"
            : stranded(strandedBy));
  }

  /** For a chain whose end may have been cut off. */
  static String verifiedUpTo(CustodyRecord last, boolean confirmed) {
    return chain(
        last,
        "up to %s's %s at %s. %s There may be later ones, so this does not show who holds it: add --ask-sink"
            .formatted(
                last.getZone(),
                event(last),
                Text.time(last.getTimeMs()),
                confirmed
                    ? "The sink confirmed that record."
                    : "That record is unconfirmed: no present replica of the sink has signed it."));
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

  public static String describe(Whereabouts at) {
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
      case TAKEOVER -> type + " after " + record.getPeer();
      case REASSIGN -> (type + " " + record.getLabels()).strip();
      case CREATE, RETIRE, RECORD_TYPE_UNSPECIFIED, UNRECOGNIZED -> type;
    };
  }
}
