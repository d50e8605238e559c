package custody.cli.console;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import custody.api.Member;
import custody.api.ReplicaInfo;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.core.Format;
import custody.keys.SigningKeys;
import custody.keys.SiteKeys;
import custody.server.health.ReplicaReport;
import custody.server.health.SiteReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The answers of three zones and a sink. They are healthy until a test edits them. Thread-safe. */
final class FakeFederation {
  private final Map<String, SiteReport> reports = new LinkedHashMap<>();
  private long clockMs;
  private String failure = "";

  FakeFederation(Path keys) throws IOException {
    found(keys, 3);
  }

  /** Replaces every site. */
  synchronized void found(Path keys, int count) throws IOException {
    List<String> zones = IntStream.rangeClosed(1, count).mapToObj("z%02d"::formatted).toList();
    reports.clear();
    for (String name : Iterables.concat(zones, List.of("sink"))) {
      reports.put(name, healthy(name, keys.resolve(name), zones));
    }
  }

  /** Its clock moves by a millisecond for each call, so no reading ages out of the page. */
  synchronized List<Overview.Reading> read(String inDetail) {
    if (!failure.isEmpty()) {
      throw new IllegalStateException(failure);
    }
    clockMs++;
    return Overview.readings(
        reports.values().stream().map(this::sample).toList(), Map.of(), inDetail);
  }

  synchronized void editZone(String name, Consumer<ZoneInfo.Builder> edit) {
    SiteReport old = report(name);
    var zone = requireNonNull(old.zone()).toBuilder();
    edit.accept(zone);
    reports.put(name, new SiteReport(old.site(), old.replicas(), zone.build(), null, ""));
  }

  synchronized void editSink(Consumer<SinkInfo.Builder> edit) {
    SiteReport old = report("sink");
    var sink = requireNonNull(old.sink()).toBuilder();
    edit.accept(sink);
    reports.put("sink", new SiteReport(old.site(), old.replicas(), null, sink.build(), ""));
  }

  synchronized void kill(String name) {
    Site site = report(name).site();
    List<ReplicaReport> replicas =
        site.getReplicasList().stream()
            .map(member -> ReplicaReport.failed(member, "connection refused", false))
            .toList();
    reports.put(name, SiteReport.unanswered(site, replicas, ""));
  }

  /** Makes every read fail with this message. An empty one ends that. */
  synchronized void failReads(String message) {
    failure = message;
  }

  private SiteReport report(String name) {
    return requireNonNull(reports.get(name));
  }

  private Overview.Sample sample(SiteReport report) {
    ZoneInfo zone = report.zone() == null ? ZoneInfo.getDefaultInstance() : report.zone();
    var drains = zone.getDrainsList().stream().map(it -> new KnownDrains.Drain(it, List.of()));
    return new Overview.Sample(report, clockMs, List.of(), drains.toList(), null);
  }

  private static SiteReport healthy(String name, Path keys, List<String> zones) throws IOException {
    Site site =
        SiteKeys.create(keys, name, Stream.of(1, 2, 3).map(i -> name + "-" + i + ":7000").toList());
    var replicas = new ArrayList<ReplicaReport>();
    for (Member member : site.getReplicasList()) {
      int number = member.getNumber();
      var info =
          ReplicaInfo.newBuilder()
              .setNumber(number)
              .setNewestFormat(Format.NEWEST.number())
              .setRole(number == 1 ? ReplicaInfo.Role.LEADER : ReplicaInfo.Role.FOLLOWER)
              .setLeader(site.getReplicas(0).getAddress())
              .addAllSigningKeys(SigningKeys.list(keys.resolve("replica-" + number)));
      replicas.add(ReplicaReport.answered(member, info.build()));
    }
    if (name.equals("sink")) {
      return new SiteReport(site, replicas, null, SinkInfo.getDefaultInstance(), "");
    }
    var zone =
        ZoneInfo.newBuilder()
            .setSite(site)
            .setRoster(Files.readString(keys.resolve("replica-1").resolve(SiteKeys.ROSTER)))
            .setSinkReachable(true)
            .setHeld(1000)
            .setRunning(1000);
    zone.addWorkersBuilder().setId("worker-1").addKinds("settlement").setRunning(1000);
    zones.stream()
        .filter(peer -> !peer.equals(name))
        .forEach(peer -> zone.addLinksBuilder().setZone(peer));
    return new SiteReport(site, replicas, zone.build(), null, "");
  }
}
