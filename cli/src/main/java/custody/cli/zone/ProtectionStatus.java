package custody.cli.zone;

import custody.api.Protection;
import custody.api.ZoneInfo;
import custody.cli.Text;
import custody.cli.output.Table;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** A zone's standby copies, for people. */
public final class ProtectionStatus {
  private ProtectionStatus() {}

  public static void print(ZoneInfo zone) {
    var facts = new Table();
    facts.add("Jobs", zone.getHeld());
    addFacts(facts, zone);
    facts.print();
    StatusView.printSection(standbys(zone));
  }

  static void addFacts(Table facts, ZoneInfo zone) {
    Protection protection = zone.getProtection();
    if (protection.getStandbysCount() == 0) {
      facts.add("Protected", "none, since it names no standby");
    } else {
      facts.add("Protected", protection.getProtectedJobs());
      facts.add("Waiting for a copy", protection.getWaitingJobs());
      facts.add("Forbidden in every standby", protection.getForbiddenJobs());
    }
    new TreeMap<>(zone.getStoredCopiesMap())
        .forEach((holder, copies) ->
            facts.add(
                holder.equals(zone.getSite().getName())
                    ? "States kept until replaced"
                    : "Copies stored for " + holder,
                copies));
  }

  static Table standbys(ZoneInfo zone) {
    var table = new Table("STANDBY", "COPIES", "PROBLEM");
    zone.getProtection()
        .getStandbysList()
        .forEach(it ->
            table.add(
                it.getZone(),
                it.getCopies(),
                it.getProblem().isEmpty() ? it.getShortfall() : it.getProblem()));
    return table;
  }

  /** One line for the whole federation, if any zone names a standby. */
  static void printAll(List<SiteStatus> sites) {
    List<ZoneInfo> zones = sites.stream().map(SiteStatus::zone).filter(Objects::nonNull).toList();
    if (zones.stream().anyMatch(zone -> zone.getProtection().getStandbysCount() > 0)) {
      System.out.printf(
          "Standby copies protect %s of %s.%n",
          Text.number(zones.stream().mapToLong(it -> it.getProtection().getProtectedJobs()).sum()),
          Text.count(zones.stream().mapToLong(ZoneInfo::getHeld).sum(), "job"));
    }
  }
}
