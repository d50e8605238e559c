package custody.core.sink.absence;

import com.google.common.base.Ascii;
import custody.api.AdvanceRequest;
import custody.api.Limits;
import custody.api.WriteOffReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * T10: what the remaining zones last said of the write-offs under way.
 *
 * <p>One zone's record can give another zone a job to save. So a report that nothing is left to
 * save counts only if it has the present <b>stamp</b>, which changes with each such record.
 */
final class CatchUpReports {
  /** A zone of 0.5.0 sends no stamp, and says only that it has finished. */
  private record Heard(WriteOffReport report, boolean hasStamp) {}

  private static final Heard NOTHING = new Heard(WriteOffReport.getDefaultInstance(), true);

  private final LostZones lost;
  private final Absences absences;
  private final long firstStamp;
  private final Map<String, Heard> byZone = new HashMap<>();
  private long givenUpStamp;

  /** Takes a random number, so that no two leaders give the same stamp. */
  CatchUpReports(LostZones lost, Absences absences, long random) {
    this.lost = lost;
    this.absences = absences;
    this.firstStamp = (random >>> 2) + 1;
  }

  /** It is 0 until a zone has been declared lost. */
  long stamp() {
    return lost.all().isEmpty()
        ? 0
        : firstStamp + lost.all().size() + lost.recordsTaken() + absences.changes();
  }

  /** Each of a zone's own probes replaces its report. */
  void hear(String zone, AdvanceRequest probe) {
    if (probe.hasWriteOff()) {
      byZone.put(zone, new Heard(probe.getWriteOff(), true));
    } else if (probe.getCaughtUpWithCount() > 0) {
      var report = WriteOffReport.newBuilder().addAllBroughtFor(probe.getCaughtUpWithList());
      byZone.put(zone, new Heard(report.build(), false));
    } else {
      byZone.remove(zone);
    }
  }

  /** Until the stamp changes, no zone has to save any more jobs. */
  void giveUp() {
    givenUpStamp = stamp();
  }

  /** A zone that is still absent may take nothing over, so what it says is not its last word. */
  boolean hasBroughtRecords(String zone, List<String> declared) {
    return heard(zone).report().getBroughtForList().containsAll(declared)
        && !absences.isAbsent(zone);
  }

  /** Why the zone may yet save a job, or "". */
  String waitOf(String zone) {
    Heard heard = heard(zone);
    if (givenUpStamp == stamp() || !heard.hasStamp()) {
      return "";
    } else if (!heard.report().getWait().isEmpty()) {
      return Ascii.truncate(heard.report().getWait(), Limits.REASON_CHARS, "");
    }
    return heard.report().getStamp() == stamp() ? "" : zone + " has yet to look at the jobs again";
  }

  private Heard heard(String zone) {
    return byZone.getOrDefault(zone, NOTHING);
  }
}
