package custody.client;

import static custody.client.CustodyClient.await;

import com.google.common.collect.Maps;
import custody.api.Limits;
import custody.api.PreviewTakeoverRequest;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.TakeoverPreview;
import custody.api.WriteOffReply;
import custody.lineage.StandbyNote;
import custody.lineage.Succession;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Asks a zone's standbys which of its jobs they would take over. It is used once. */
final class TakeoverRehearsal {
  private static final int PAGES_AT_ONCE = 64;

  /** A page of jobs, and what each standby that answers says of them. */
  private record Page(List<SinkJob> jobs, Map<String, TakeoverPreview> previews) {}

  private final CustodyClient client;
  private final String zone;
  private final int sample;
  private final Map<String, StandbyShare> shares = new LinkedHashMap<>();
  private final Map<String, TakeoverForecast.Left> left = new TreeMap<>();

  /** Each standby that cannot be asked, with the reason that stands in for its answers. */
  private final Map<String, String> unasked = new ConcurrentHashMap<>();

  /** Those of them that are closed and stopped, so that they would take no job in any case. */
  private final Set<String> stopped = ConcurrentHashMap.newKeySet();

  private long moving;

  TakeoverRehearsal(CustodyClient client, String zone, int sample) {
    this.client = client;
    this.zone = zone;
    this.sample = sample;
  }

  TakeoverForecast run(Stream<SinkJob> jobs) {
    SinkInfo sink = await(client.sink().info());
    standbysIn(sink).forEach(it -> shares.put(it, new StandbyShare(client, it, sample)));
    sink.getAbsencesList().forEach(it -> unasked.put(it.getZone(), it.getZone() + " is absent"));
    sink.getFederation().getZonesList().stream()
        .filter(Site::getWrittenOff)
        .forEach(it -> unasked.put(it.getName(), it.getName() + " is written off"));
    jobs.gather(Gatherers.windowFixed(Limits.OBSTACLE_HEADS))
        .gather(Gatherers.mapConcurrent(PAGES_AT_ONCE, this::ask))
        .forEach(this::add);
    return new TakeoverForecast(
        shares.entrySet().stream()
            .filter(it -> !stopped.contains(it.getKey()))
            .gather(
                Gatherers.mapConcurrent(
                    shares.size(), it -> it.getValue().judge(unasked.get(it.getKey()))))
            .toList(),
        moving,
        List.copyOf(left.values()));
  }

  /** Throws if the sink would refuse the order, however long the zone were silent. */
  private List<String> standbysIn(SinkInfo sink) {
    List<String> standbys = StandbyNote.standbysAmong(sink.getStandbyNotesList(), zone);
    if (WriteOff.stageIn(sink, zone) == WriteOffReply.Stage.FINAL) {
      throw refusal(zone + " is written off, so the jobs that it still had are stranded");
    } else if (standbys.isEmpty()) {
      throw refusal(
          "the sink knows no standby of %1$s, so no zone could take over its jobs. See `custody standby set --help`"
              .formatted(zone));
    } else if (!sink.getOffsite().getBegun()) {
      throw refusal(
          "the sink needs an off-site log for takeovers. See `custody ledger init-offsite`");
    }
    return standbys;
  }

  private Page ask(List<SinkJob> jobs) {
    var preview = PreviewTakeoverRequest.newBuilder();
    jobs.forEach(job -> preview.addHeads(job.getHead()).addSaltTags(job.getSaltTag()));
    Request request = Request.newBuilder().setPreviewTakeover(preview).build();
    var previews = new HashMap<String, TakeoverPreview>();
    Maps.toMap(
            shares.keySet().stream().filter(it -> !unasked.containsKey(it)).toList(),
            it -> StoppedZones.failIfStopped(client, it, client.call(it, request)))
        .forEach((standby, answer) -> {
          try {
            previews.put(standby, await(answer).getPreviewTakeover());
          } catch (CustodyException e) {
            unasked.putIfAbsent(standby, standby + " cannot be asked: " + e.getMessage());
            if (StoppedZones.isWhy(e)) {
              stopped.add(standby);
            }
          }
        });
    return new Page(jobs, previews);
  }

  private void add(Page page) {
    for (int i = 0; i < page.jobs().size(); i++) {
      if (Succession.opensEpoch(page.jobs().get(i).getHead().getType())) {
        place(page, i);
      } else {
        moving++;
      }
    }
  }

  private void place(Page page, int index) {
    SinkJob job = page.jobs().get(index);
    var obstacles = new ArrayList<String>();
    for (Map.Entry<String, StandbyShare> share : shares.entrySet()) {
      TakeoverPreview preview = page.previews().get(share.getKey());
      if (preview == null) {
        obstacles.add(unasked.get(share.getKey()));
      } else if (preview.getJobs(index).getObstacle().isEmpty()) {
        share.getValue().add(job, preview.getJobs(index));
        return;
      } else {
        obstacles.add(preview.getJobs(index).getObstacle());
      }
    }
    String why = String.join("; ", obstacles);
    left.merge(
        why,
        new TakeoverForecast.Left(why, 1, job.getJob()),
        (sum, _) -> new TakeoverForecast.Left(why, sum.jobs() + 1, sum.example()));
  }

  private static CustodyException refusal(String message) {
    return CustodyException.refused(Status.Code.FAILED_PRECONDITION, message);
  }
}
