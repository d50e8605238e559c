package custody.cli.zone;

import custody.api.CarrierInfo;
import custody.api.LinkInfo;
import custody.api.ReplicaInfo;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.cli.Text;
import custody.cli.output.Style;
import custody.cli.output.Table;
import custody.core.zone.Drains;
import custody.lineage.Roster;
import custody.server.health.Releases;
import custody.server.health.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Sites' status as tables. */
final class StatusView {
  private StatusView() {}

  static void printAll(List<SiteStatus> sites, List<WriteOffStatus> writeOffs) {
    var table =
        new Table(
            "SITE",
            "HEALTH",
            "STATE",
            "REPLICAS",
            "LEADER",
            "JOBS",
            "STARTED",
            "UNSETTLED",
            "WORKERS",
            "HANDOFF P99");
    for (SiteStatus site : sites) {
      var cells =
          new ArrayList<Object>(
              List.of(site.site(), site.health(), state(site), serving(site), leader(site)));
      ZoneInfo zone = site.zone();
      if (zone != null) {
        cells.addAll(
            List.of(
                zone.getHeld(),
                zone.getRunning(),
                zone.getUnsettled(),
                zone.getWorkersCount(),
                millis(zone.getHandoffP99Ms())));
      }
      table.add(cells.toArray());
    }
    writeOffs.forEach(it -> table.add(it.zone(), "-", it.state()));
    table.print();
    printLedger(sites.stream().filter(site -> Shards.isSink(site.site())).toList());
    ProtectionStatus.printAll(sites);
    ReleaseView.printAll(sites);
    writeOffs.forEach(it -> System.out.println(it.text()));
    printDelays(sites);
    printReturns(sites);
    printProblems(sites);
  }

  private static void printLedger(List<SiteStatus> shards) {
    List<SinkInfo> heard = shards.stream().map(SiteStatus::sink).filter(Objects::nonNull).toList();
    List<String> silent =
        shards.stream().filter(it -> !it.answered()).map(SiteStatus::site).toList();
    if (!heard.isEmpty()) {
      System.out.printf(
          "%nThe ledger has %s by %s%s.%n",
          Text.count(heard.stream().mapToLong(SinkInfo::getPayments).sum(), "payment"),
          Text.count(heard.stream().mapToLong(SinkInfo::getJobs).sum(), "job"),
          silent.isEmpty() ? "" : ", not counting " + String.join(", ", silent));
    }
  }

  static void printOne(SiteStatus site) {
    var facts = new Table();
    facts.add("Site", site.site());
    facts.add("Health", site.health());
    facts.add("State", state(site));
    ReleaseView.addFacts(facts, site);
    SinkInfo sink = site.sink();
    ZoneInfo zone = site.zone();
    if (sink != null) {
      facts.add("Jobs", sink.getJobs());
      facts.add("Payments", sink.getPayments());
      facts.add("Stale writes rejected", sink.getStaleRejected());
      facts.add("Forks refused", sink.getForksRefused());
      facts.add("Off-site log", OffsiteStatus.of(sink));
      if (sink.hasDelivery()) {
        facts.add("Delivered", DeliveryStatus.of(sink.getDelivery()));
      }
      if (sink.hasDatabase()) {
        facts.add("Last payment in the database", sink.getDatabase().getSequence());
      }
    } else if (zone != null) {
      addFacts(facts, zone);
    }
    facts.print();
    printSection(replicas(site));
    if (zone != null) {
      printSection(ProtectionStatus.standbys(zone));
      printSection(links(zone));
      printSection(carriers(site));
      printSection(workers(zone));
    }
    printDelays(List.of(site));
    printReturns(List.of(site));
    printProblems(List.of(site));
  }

  static void printOne(WriteOffStatus writeOff) {
    var facts = new Table();
    facts.add("Site", writeOff.zone());
    facts.add("State", writeOff.state());
    if (writeOff.stranded() != null) {
      facts.add("Stranded jobs that still owe", writeOff.stranded().count());
    }
    facts.print();
    System.out.println("\n" + writeOff.text());
  }

  private static void addFacts(Table facts, ZoneInfo zone) {
    facts.add("Jobs", zone.getHeld());
    facts.add("Started", zone.getRunning());
    facts.add("Unsettled", zone.getUnsettled());
    facts.add("Unconfirmed", zone.getUnconfirmed());
    facts.add("Out of place", zone.getOutOfPlace());
    facts.add("Stranded", zone.getStranded());
    ProtectionStatus.addFacts(facts, zone);
    facts.add("Handoff p50", millis(zone.getHandoffP50Ms()));
    facts.add("Handoff p99", millis(zone.getHandoffP99Ms()));
    facts.add("Tree size", zone.getTreeSize());
    facts.add("Policy", zone.getPolicy().getVersion());
    Site self = zone.getSite();
    facts.add("Roster", Roster.open(zone.getRoster(), self.getName(), self.getRootKey()).version());
  }

  private static Table replicas(SiteStatus site) {
    var table = new Table("REPLICA", "ADDRESS", "ROLE", "TERM", "APPLIED", "RELEASE");
    for (ReplicaReport replica : site.replicas()) {
      ReplicaInfo info = replica.info();
      if (info == null) {
        table.add(replica.number(), replica.address(), replica.distrusted() ? "unknown" : "down");
      } else {
        table.add(
            replica.number(),
            replica.address() + (info.getCity().isEmpty() ? "" : " (" + info.getCity() + ")"),
            info.getRole(),
            info.getTerm(),
            info.getAppliedIndex(),
            Releases.of(info));
      }
    }
    return table;
  }

  private static Table carriers(SiteStatus site) {
    var table = new Table("LINK TO", "CARRIER", "LEAST TRIP", "LOSS", "PACE", "NOTE");
    for (ReplicaReport replica : site.replicas()) {
      ReplicaInfo info = replica.info();
      if (info != null && info.getRole() == ReplicaInfo.Role.LEADER) {
        info.getCarriersList().forEach(link -> table.add(cells(link, info.getUdpBufferBytes())));
      }
    }
    return table;
  }

  private static Object[] cells(CarrierInfo link, int bufferBytes) {
    if (!link.getWhyGrpc().isEmpty()) {
      String note = link.getWhyGrpc() + ", so each lost packet delays moves";
      return new Object[] {link.getSite(), "gRPC", "", "", "", note};
    }
    return new Object[] {
      link.getSite(),
      "QUIC",
      Math.round(link.getRoundTripMs()) + " ms",
      String.format(Locale.ROOT, "%.1f%%", 100 * link.getLoss()),
      Math.round(link.getMbitPerSecond()) + " Mbit/s",
      bufferBytes < 1 << 20
          ? "the kernel grants a UDP buffer of only " + (bufferBytes >> 10) + " KiB"
          : ""
    };
  }

  private static Table links(ZoneInfo zone) {
    var table = new Table("LINK TO", "STATE", "ROUND TRIP", "UNSETTLED", "ADMITTED", "RETURNED");
    for (LinkInfo link : zone.getLinksList()) {
      table.add(
          link.getZone(),
          state(link),
          link.getRoundTripMs() + " ms",
          link.getUnsettled(),
          link.getAdmitted(),
          link.getReturned());
    }
    return table;
  }

  private static Table workers(ZoneInfo zone) {
    var table = new Table("WORKER", "STARTED", "FULL", "KINDS");
    zone.getWorkersList()
        .forEach(it ->
            table.add(
                it.getId(),
                it.getRunning(),
                it.getRoomBytes() == 0 ? "" : 100 * it.getUsedBytes() / it.getRoomBytes() + "%",
                String.join(", ", it.getKindsList())));
    return table;
  }

  static void printSection(Table table) {
    if (!table.isEmpty()) {
      System.out.println();
      table.print();
    }
  }

  /** These are no problems, since no command undoes them and nothing waits. */
  private static void printDelays(List<SiteStatus> sites) {
    for (SiteStatus site : sites) {
      SinkInfo sink = site.sink();
      if (sink != null && sink.getUncountedMs() > 0) {
        System.out.printf(
            "%n%s could not be sure that %s had passed, so its schedules may be later by that much, for good.%n",
            site.site(), Text.duration(sink.getUncountedMs()));
      }
    }
  }

  /** A zone that is back after a takeover. That is no fault, since its jobs pay elsewhere. */
  private static void printReturns(List<SiteStatus> sites) {
    for (SiteStatus site : sites) {
      if (site.awaitsItsJobs()) {
        System.out.printf(
            "%n%1$s is back after a takeover, and holds no job. `custody takeover undo %1$s` brings its jobs home.%n",
            site.site());
      }
    }
  }

  /**
   * What stops a whole site comes last, where a terminal shows it, and the sink's before zones'.
   */
  private static void printProblems(List<SiteStatus> sites) {
    var first = new ArrayList<String>();
    var others = new ArrayList<String>();
    for (SiteStatus site : sites) {
      for (String problem : site.problems()) {
        String line = site.site() + ": " + problem;
        if (site.startWith().contains(problem)) {
          first.add(Shards.isSink(site.site()) ? 0 : first.size(), line);
        } else {
          others.add(line);
        }
      }
    }
    printLines("Needs attention:", others);
    printLines(others.isEmpty() ? "Needs attention:" : "Start here:", first);
  }

  private static void printLines(String heading, List<String> lines) {
    if (!lines.isEmpty()) {
      System.out.println("\n" + Style.RED.on(heading));
      lines.forEach(line -> System.out.println("  " + Text.printable(line)));
    }
  }

  private static String state(SiteStatus site) {
    ZoneInfo zone = site.zone();
    if (!site.answered()) {
      return site.replicas().stream().anyMatch(ReplicaReport::distrusted) ? "unknown" : "down";
    } else if (zone == null) {
      return "up";
    } else if (!zone.getDrainsList().stream().allMatch(Drains::hasEnded)) {
      return "draining";
    }
    return zone.getClosed() ? "closed" : "open";
  }

  private static String state(LinkInfo link) {
    if (link.getWrittenOff()) {
      return "written off";
    }
    return link.getSilent() ? "silent" : link.getClosed() ? "closed" : "open";
  }

  private static String serving(SiteStatus site) {
    return site.replicas().stream().filter(ReplicaReport::serves).count()
        + " of "
        + site.replicas().size();
  }

  private static String leader(SiteStatus site) {
    return site.replicas().stream()
        .filter(ReplicaReport::leads)
        .map(ReplicaReport::address)
        .findFirst()
        .orElse("-");
  }

  private static String millis(double millis) {
    return millis == 0 ? "-" : Text.duration(Math.round(millis));
  }
}
