package custody.cli.zone;

import static java.util.function.Predicate.not;

import custody.api.LinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.WriteOffReply.Stage;
import custody.cli.Text;
import custody.client.CustodyClient;
import custody.client.WriteOff;
import custody.server.health.SiteReport;
import custody.transport.Directory;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code custody status} and the console show of a zone that is being written off, or has
 * been.
 *
 * @param isFinal whether every shard has stranded its jobs
 * @param text what that means, in whole sentences
 * @param stranded null until the jobs have been listed
 */
public record WriteOffStatus(
    String zone, boolean isFinal, String text, @Nullable Stranded stranded) {
  private static final int JOBS_NAMED = 20;

  /** The stranded jobs that still owe: how many, and the first of them. */
  public record Stranded(long count, List<String> first) {
    /** Has every shard read through all of its jobs. */
    public static Stranded list(CustodyClient client, String zone) {
      var first = new ArrayList<String>();
      long count = 0;
      for (SinkJob job : (Iterable<SinkJob>) client.sink().stranded(zone)::iterator) {
        if (count++ < JOBS_NAMED) {
          first.add(job.getJob());
        }
      }
      return new Stranded(count, first);
    }
  }

  /**
   * Goes by the shards among the reports. For one that gave no answer, or may have been restored,
   * it also goes by the file and by what the zones have heard.
   */
  public static List<WriteOffStatus> findAll(Directory file, List<SiteReport> reports) {
    var zones = new TreeSet<String>();
    addWrittenOff(file.zones(), zones);
    boolean lacksAShard =
        reports.stream().filter(SiteReport::isWholeShard).count() < file.shards().count();
    for (SiteReport report : reports) {
      zones.addAll(report.declaredLost());
      if (lacksAShard && report.zone() != null) {
        report.zone().getLinksList().stream()
            .filter(LinkInfo::getWrittenOff)
            .forEach(link -> zones.add(link.getZone()));
      }
      if (report.sink() != null) {
        addWrittenOff(report.sink().getFederation().getZonesList(), zones);
      }
    }
    return zones.stream().map(zone -> of(zone, file, reports)).toList();
  }

  public String state() {
    return isFinal ? "written off" : "declared lost";
  }

  public WriteOffStatus with(Stranded jobs) {
    return new WriteOffStatus(zone, isFinal, text, jobs);
  }

  private static void addWrittenOff(List<Site> sites, TreeSet<String> zones) {
    sites.stream().filter(Site::getWrittenOff).map(Site::getName).forEach(zones::add);
  }

  private static WriteOffStatus of(String zone, Directory file, List<SiteReport> reports) {
    Site filed = file.site(zone);
    var finalAt = new TreeSet<String>();
    if (filed != null && filed.getWrittenOff()) {
      finalAt.addAll(file.shards().sites());
    }
    for (SiteReport report : reports) {
      if (report.sink() != null && WriteOff.stageIn(report.sink(), zone) == Stage.FINAL) {
        finalAt.add(report.name());
      } else if (report.isWholeShard()) {
        finalAt.remove(report.name());
      }
    }
    List<String> late = file.shards().sites().stream().filter(not(finalAt::contains)).toList();
    String text =
        late.isEmpty()
            ? "%1$s is written off, and its stranded jobs never pay again. `custody federation write-off %1$s` lists them."
            : "%1$s is declared lost, but its write-off is not known to be final at %2$s. Create none of its jobs again until `custody federation write-off %1$s` has listed them.";
    String reason =
        reports.stream()
            .flatMap(it -> Stream.ofNullable(it.sink()))
            .flatMap(it -> Stream.ofNullable(it.getWriteOffReasonsMap().get(zone)))
            .findFirst()
            .map(it -> " It was given up by " + Text.printable(it))
            .orElse("");
    return new WriteOffStatus(
        zone, late.isEmpty(), text.formatted(zone, String.join(", ", late)) + reason, null);
  }
}
