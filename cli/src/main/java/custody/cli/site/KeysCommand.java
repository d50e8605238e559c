package custody.cli.site;

import custody.api.Caller;
import custody.api.Shards;
import custody.api.Site;
import custody.cli.Failure;
import custody.cli.HomeDirectory;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Listing;
import custody.cli.output.Output;
import custody.keys.RosterChange;
import custody.keys.Rotation;
import custody.keys.SigningKeys;
import custody.keys.SiteKeys;
import custody.keys.TlsRotation;
import custody.lineage.Roster;
import custody.server.migration.RootSigning;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody keys}. */
@Command(
    name = "keys",
    description = "Issue, rotate and revoke a site's certificates and signing keys.",
    synopsisSubcommandLabel = "COMMAND")
public final class KeysCommand {
  @Command(
      name = "list",
      description =
          "List the certificates issued here, and the roster's signing keys. Those of an unfinished rotation are `proposed`.")
  void list(
      @Parameters(paramLabel = "SITE", description = "A zone, sink, or a shard like sink-1-of-4.")
          String site,
      @Mixin HomeDirectory home,
      @Mixin Listing listing)
      throws IOException {
    List<Credentials> certificates;
    try (Stream<Path> entries = Files.list(home.site(site))) {
      certificates =
          entries
              .filter(it -> Files.exists(it.resolve("tls.crt")))
              .sorted()
              .map(Credentials::load)
              .toList();
    }
    List<String> signing =
        Shards.isSink(site) ? List.of() : Rotation.installedRoster(home.site(site)).keys();
    List<String> newest = Shards.isSink(site) ? List.of() : Rotation.roster(home.site(site)).keys();
    listing.print(
        "use expires key",
        "No keys.",
        rows -> {
          certificates.forEach(
              it -> rows.add("tls", Text.time(it.expiry().toEpochMilli()), it.caller().toString()));
          signing.forEach(key -> rows.add("signing", "", key));
          newest.stream()
              .filter(key -> !signing.contains(key))
              .forEach(key -> rows.add("proposed", "", key));
        });
  }

  @Command(
      name = "issue",
      description = "Issue a certificate to a named operator, auditor, sender or worker.")
  void issue(
      @Mixin OwnSite own,
      @Parameters(
              index = "1",
              paramLabel = "ROLE",
              description = "operator, auditor, sender or worker.")
          Caller.Role role,
      @Parameters(
              index = "2",
              paramLabel = "NAME",
              description = "Who it is, as lineages will say.")
          String name) {
    Path into = own.directory().resolve(name);
    Caller holder = SiteKeys.issue(own.issuingDirectory(), role, name, into);
    own.output.say(
        Map.of("holder", holder.toString(), "directory", into.toString()),
        "Issued %s. Its holder passes a copy of %s as %s."
                .formatted(holder, into, role == Caller.Role.WORKER ? "--dir" : "--credentials")
            + (role == Caller.Role.SENDER
                ? " It can do nothing until zones run `custody sender allow %s/%s`."
                    .formatted(holder.site(), name)
                : ""));
  }

  @Command(name = "add-signing", description = "Make a new signing key on a replica's own disk.")
  void addSigning(
      @Parameters(arity = "1..*", paramLabel = "DIR", description = "The replica's directory.")
          List<Path> directories,
      @Option(
              names = "--pkcs11",
              paramLabel = "URI",
              description =
                  "Use a key in a token instead, like pkcs11:token=T;object=K?module-path=/lib.so&pin-source=/file.")
          @Nullable String token,
      @Mixin Output output) {
    for (Path directory : directories) {
      Caller holder = Credentials.load(directory).caller();
      if (holder.role() != Caller.Role.PEER || holder.isOfSink()) {
        throw Failure.badInput("%s belongs to %s. Only a zone's replicas sign", directory, holder);
      }
    }
    if (token != null && directories.size() > 1) {
      throw Failure.badInput(
          "each replica needs a key of its own. Give --pkcs11 one directory at a time");
    }
    List<String> keys =
        directories.stream()
            .map(it -> token == null ? SigningKeys.add(it) : SigningKeys.addFromToken(it, token))
            .toList();
    output.show(
        Map.of("keys", keys),
        () -> {
          keys.forEach(System.out::println);
          System.out.println("`custody keys rotate-signing` puts new keys to use.");
        });
  }

  @Command(
      name = "rotate-signing",
      description = "Install a roster of each replica's newest signing key.")
  void rotateSigning(
      @Mixin OwnSite own,
      @Option(
              names = "--revoke",
              paramLabel = "KEY",
              description = "An old key whose past signatures are to count for nothing too.")
          @Nullable List<String> revoke,
      @Option(
              names = "--accept-risk",
              description =
                  "Go ahead in a zone that was restored from a backup, or cannot tell yet.")
          boolean acceptsRisk) {
    List<String> revoked = Objects.requireNonNullElse(revoke, List.of());
    RosterChange.Outcome outcome =
        own.change(change -> new RosterChange(change, acceptsRisk).apply(revoked));
    Roster roster = outcome.roster();
    Announcement told = own.toldTo(outcome.told());
    if (!outcome.unasked().isEmpty()) {
      throw Failure.failed(
          "roster %d is in force, but still has the old key of each replica that could name no other: %s. Fix or replace those, and run this again",
          roster.version(), String.join("; ", outcome.unasked()));
    }
    long kept = roster.keys().stream().filter(outcome.before().keys()::contains).count();
    own.output.say(
        Map.of(
            "roster_version", roster.version(),
            "keys", roster.keys(),
            "announcement", told),
        kept == roster.keys().size()
            ? "No replica has a newer key than roster %d lists. %s"
                .formatted(roster.version(), told)
            : "Roster %d is in force, with %s of %d. Those that they replace certify nothing new. %s"
                .formatted(
                    roster.version(),
                    Text.count(roster.keys().size() - kept, "new key"),
                    roster.keys().size(),
                    told));
  }

  @Command(
      name = "sign",
      description =
          "Sign a site.json that you have edited, or one from release 0.2.0, with the root key. A sink that has no root key is given one.")
  void sign(@Mixin OwnSite own) {
    Site site = RootSigning.sign(own.directory());
    Path file = own.connection.home().federationPath();
    if (Files.exists(file)) {
      var _ = Federations.add(file, List.of(site));
    }
    own.output.say(
        site,
        "Version %d of %s is signed. Send %s to every site's operator, for `custody federation add`."
            .formatted(site.getVersion(), own.name, own.directory().resolve(SiteKeys.SITE)));
  }

  @Command(
      name = "renew-tls",
      description = "Give every holder a new key and certificate from the same authority.")
  void renewTls(@Mixin OwnSite own) {
    sayRenewed(own, Rotation.renewCertificates(own.issuingDirectory()), "");
  }

  @Command(
      name = "rotate-tls",
      description = "Renew every certificate from a new authority: the first half of revoking one.")
  void rotateTls(
      @Mixin OwnSite own,
      @Option(
              names = "--without",
              paramLabel = "SITE",
              description = "Do not wait for this site to trust the new authority.")
          @Nullable List<String> without) {
    List<String> skipped = Objects.requireNonNullElse(without, List.of());
    var directory = new Directory(FederationFile.read(own.connection.home().federationFile()));
    skipped.forEach(name -> Sites.site(directory, name));
    sayRenewed(
        own,
        own.change(change -> new TlsRotation(change).begin(skipped)),
        " Back up root/ again, since it holds the new authority. Then run `custody keys revoke-old-tls %s`: until then the old ones work too."
            .formatted(own.name));
  }

  @Command(
      name = "revoke-old-tls",
      description = "Revoke every certificate from before `keys rotate-tls`.")
  void revokeOldTls(
      @Mixin OwnSite own,
      @Option(
              names = "--lock-out-workers",
              description =
                  "Do not wait for running workers to use their new certificates, or to trust the sink's.")
          boolean lockOutWorkers) {
    Announcement told =
        own.toldTo(own.change(change -> new TlsRotation(change).finish(lockOutWorkers)));
    own.output.say(
        told,
        "Every certificate of %s from before its last `keys rotate-tls` is revoked. %s"
            .formatted(own.name, told));
  }

  private static void sayRenewed(OwnSite own, List<Caller> holders, String next) {
    own.output.say(
        Map.of("renewed", holders.stream().map(Caller::toString).toList()),
        "Renewed %s in %s. Give those who run from elsewhere the federation file, then their tls.key and tls.crt; no restart is needed.%s"
            .formatted(Text.count(holders.size(), "certificate"), own.directory(), next));
  }
}
