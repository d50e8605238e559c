package custody.client;

import custody.api.CustodyRecord;
import custody.api.JobInfo;
import custody.api.ZoneInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Looks for a copy of a job beside the real one, as a restored zone has. Its methods block. */
record FalseCopySearch(CustodyClient client, Locator locator, RecordBatches records) {
  /** Why another zone may list the job as its own, or "" if none can. */
  String doubtAbout(JobInfo real) {
    Map<String, JobInfo> sights = locator.sightsOf(real);
    for (JobInfo seen : sights.values()) {
      // With a higher epoch, it is the real job that has just moved there.
      if (!seen.equals(real)
          && (seen.getStatus() == JobInfo.Status.DISPUTED
              || (Locator.isSettled(seen) && seen.getEpoch() <= real.getEpoch()))) {
        return "%s has a false copy of the job \"%s\"".formatted(seen.getZone(), real.getJob());
      }
    }
    List<String> silent = locator.zonesInService().filter(it -> !sights.containsKey(it)).toList();
    return silent.isEmpty() || wasOnlyWithWitnesses(real, sights)
        ? ""
        : "%s did not answer, and may have a false copy of the job \"%s\""
            .formatted(String.join(", ", silent), real.getJob());
  }

  /**
   * Whether every zone that has had the job, or been sent it, has answered and has forgotten
   * nothing. Each one's records name the zones before and after it, on any branch.
   */
  private boolean wasOnlyWithWitnesses(JobInfo real, Map<String, JobInfo> sights) {
    var zones = new ArrayList<>(List.of(real.getZone()));
    for (int next = 0; next < zones.size(); next++) {
      JobInfo seen = sights.get(zones.get(next));
      if (seen == null || seen.getZoneRestored()) {
        return false;
      }
      var line = new RecordBatches.Line(zones.get(next), "", /* withCopies= */ false);
      List<CustodyRecord> own = records.recordsOf(real.getJob(), line);
      long sinceMs = own.stream().mapToLong(CustodyRecord::getTimeMs).min().orElse(0);
      ZoneInfo zone = CustodyClient.await(client.zone(zones.get(next)).info());
      if (Restores.mayHaveForgotten(zone, Instant.ofEpochMilli(sinceMs))) {
        return false;
      }
      for (CustodyRecord record : own) {
        if (!record.getPeer().isEmpty() && !zones.contains(record.getPeer())) {
          zones.add(record.getPeer());
        }
      }
    }
    return true;
  }
}
