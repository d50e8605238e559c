package custody.cli.job;

import static custody.client.CustodyClient.await;
import static java.util.Comparator.comparing;

import custody.api.Code;
import custody.api.Versions;
import custody.api.ZoneInfo;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.output.Listing;
import custody.client.CustodyClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody code}. */
@Command(
    name = "code",
    description = "Choose the builds of jobs' code that zones run.",
    synopsisSubcommandLabel = "COMMAND")
public final class CodeCommand {
  private static final String NO_CHANGE = "Nothing needed changing.";

  static final class Zones {
    @Option(names = "--zone", paramLabel = "ZONE", description = "Only this zone.")
    @Nullable String zone;

    void each(CustodyClient client, Consumer<String> action) {
      Sites.eachZone(client, zone, action);
    }

    /** With no zone named, only those that the user operates, if there are others. */
    void eachOperated(CustodyClient client, ConnectionOptions connection, Consumer<String> action) {
      List<String> all = Sites.zones(client.directory(), zone);
      List<String> operated = connection.operatedSites(client.directory());
      List<String> own = all.stream().filter(operated::contains).toList();
      if (own.isEmpty() || own.equals(all)) {
        each(client, action);
      } else {
        System.err.printf(
            "This is only for the zones that you operate: %s.%n", String.join(", ", own));
        Sites.each(own, action);
      }
    }
  }

  @Command(
      name = "list",
      description = "List the builds that zones accept, or that their workers have.")
  void list(@Mixin Zones zones, @Mixin ConnectionOptions connection, @Mixin Listing listing) {
    try (CustodyClient client = connection.open()) {
      listing.print(
          "zone kind version fingerprint accepted workers",
          "No code.",
          rows ->
              zones.each(
                  client,
                  zone -> {
                    ZoneInfo info = await(client.zone(zone).info());
                    builds(info).forEach(code -> rows.add(cells(zone, info, code)));
                  }));
    }
  }

  /** Those that the zone accepts or its workers have, each once. */
  static Stream<Code> builds(ZoneInfo zone) {
    return Stream.concat(zone.getCodeList().stream(), offered(zone))
        .map(code -> asListed(zone, code))
        .distinct()
        .sorted(comparing(Code::getKind).thenComparingInt(Code::getVersion));
  }

  /** A worker of 0.5.0 knows an accepted build only by its former fingerprint. */
  private static Code asListed(ZoneInfo zone, Code code) {
    return Stream.concat(
            zone.getCodeList().stream().filter(it -> Versions.isSame(it, code)),
            zone.getCodeList().stream().filter(it -> Versions.formerly(it).equals(code)))
        .findFirst()
        .map(Versions::asOffered)
        .orElse(code);
  }

  private static Object[] cells(String zone, ZoneInfo info, Code code) {
    return new Object[] {
      zone,
      code.getKind(),
      code.getVersion(),
      code.getFingerprint(),
      isAccepted(info, code) ? "yes" : "no",
      offered(info).filter(it -> asListed(info, it).equals(code)).count()
    };
  }

  @Command(
      name = "accept",
      description =
          "Accept the new versions and changed builds that the workers have now."
              + " A changed build takes effect at once, and must give the old results for steps that were paid.")
  void accept(
      @Parameters(paramLabel = "KIND", arity = "0..1", description = "Only this kind.")
          @Nullable String kind,
      @Parameters(
              paramLabel = "VERSION",
              arity = "0..1",
              description = "Only this version. Name one to accept it again after `code drop`.")
          @Nullable Integer version,
      @Mixin Zones zones,
      @Mixin ConnectionOptions connection,
      @Mixin Listing listing) {
    try (CustodyClient client = connection.open()) {
      var found = new ArrayList<Code>();
      listing.print(
          "zone kind version fingerprint",
          NO_CHANGE,
          rows ->
              zones.eachOperated(
                  client,
                  connection,
                  zone -> {
                    ZoneInfo info = await(client.zone(zone).info());
                    for (Code code : offered(info).distinct().toList()) {
                      if ((kind == null || kind.equals(code.getKind()))
                          && (version == null
                              ? !isSuperseded(info, code)
                              : version == code.getVersion())) {
                        found.add(code);
                        if (await(client.zone(zone).acceptCode(code))) {
                          rows.add(zone, code.getKind(), code.getVersion(), code.getFingerprint());
                        }
                      }
                    }
                  }));
      if (found.isEmpty() && kind != null) {
        throw Failure.failed(
            "no worker of a finalized zone has %s %s",
            version == null ? "the kind" : "version " + version + " of", kind);
      }
    }
  }

  @Command(
      name = "drop",
      description =
          "Stop requiring a version that no job needs, so that workers can do without it.")
  void drop(
      @Parameters(paramLabel = "KIND", description = "The kind.") String kind,
      @Parameters(paramLabel = "VERSION", description = "The version.") int version,
      @Mixin Zones zones,
      @Mixin ConnectionOptions connection,
      @Mixin Listing listing) {
    try (CustodyClient client = connection.open()) {
      var drop = new CodeDrop(client, kind, version, connection.timeout());
      zones.eachOperated(client, connection, drop::addZone);
      drop.requireUnused();
      List<String> dropped = drop.dropUnlessUsed();
      listing.print(
          "zone kind dropped",
          NO_CHANGE,
          rows -> dropped.forEach(zone -> rows.add(zone, kind, version)));
    }
  }

  /** Workers keep a dropped version until they restart, and new jobs would start at it again. */
  static boolean isSuperseded(ZoneInfo zone, Code code) {
    List<Integer> accepted =
        Versions.ofKind(code.getKind(), zone.getCodeList()).stream().map(Code::getVersion).toList();
    return !accepted.contains(code.getVersion()) && code.getVersion() < Collections.max(accepted);
  }

  private static boolean isAccepted(ZoneInfo zone, Code code) {
    return Versions.lack(code.getKind(), List.of(code), zone.getCodeList()).isEmpty();
  }

  private static Stream<Code> offered(ZoneInfo zone) {
    return zone.getWorkersList().stream().flatMap(worker -> worker.getCodeList().stream());
  }
}
