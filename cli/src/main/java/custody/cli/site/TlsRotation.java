package custody.cli.site;

import static custody.client.CustodyClient.await;

import custody.api.Caller;
import custody.api.Shards;
import custody.api.Site;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.zone.SiteStatus;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.drill.Directories;
import custody.keys.Rotation;
import custody.keys.SiteKeys;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Replaces a site's TLS authority, checking before each step that it will lock nobody out. */
record TlsRotation(OwnSite own) {
  private static final String PEM_START = "-----BEGIN CERTIFICATE-----";

  /** Lists a new authority beside the old and, once every site trusts it, renews from it. */
  void begin(List<String> without) throws IOException {
    try (CustodyClient client = own.connection.open()) {
      var others = new ArrayList<>(Sites.names(client.directory()));
      without.forEach(name -> others.remove(Sites.site(client.directory(), name).getName()));
      if (!isUnderWay()) {
        var _ = Rotation.addAuthority(own.directory());
      }
      own.tellItself(client);
      List<String> operated = new ArrayList<>(own.connection.operatedSites(client.directory()));
      operated.retainAll(others);
      var _ = Announcement.toOthers(client, operated, own.description());
      awaitTrust(client.directory(), others);
    }
    renew(
        " Then run `custody keys revoke-old-tls %s`: until then the old ones work too."
            .formatted(own.name));
  }

  void renew(String next) {
    List<String> holders =
        Rotation.renewCertificates(own.directory()).stream().map(Caller::toString).toList();
    own.output.say(
        Map.of("renewed", holders),
        "Renewed %s in %s. Give those who run from elsewhere the federation file, then their tls.key and tls.crt; no restart is needed.%s"
            .formatted(Text.count(holders.size(), "certificate"), own.directory(), next));
  }

  /** Drops the old authorities, once no running replica depends on them. */
  void finish() {
    try (CustodyClient client = own.connection.open()) {
      if (isUnderWay()) {
        checkRenewed(client);
        var _ = Rotation.dropOldAuthorities(own.directory());
      } else if (own.inForce(client)
          .getTlsAuthority()
          .equals(own.description().getTlsAuthority())) {
        throw Failure.badInput(
            "%s has no old authority. Begin with `custody keys rotate-tls %s`", own.name, own.name);
      }
      own.tellItself(client);
      Announcement told = own.tellOthers(client);
      own.output.say(told, "%s accepts only its new certificates. %s".formatted(own.name, told));
    }
  }

  private boolean isUnderWay() {
    return own.description().getTlsAuthority().lastIndexOf(PEM_START) > 0;
  }

  /** Calls each site with a throwaway certificate from the new authority. */
  private void awaitTrust(Directory directory, List<String> sites) throws IOException {
    Path scratch = Files.createTempDirectory("custody-probe");
    try {
      var _ = SiteKeys.issue(own.directory(), Caller.Role.AUDITOR, "probe", scratch);
      List<Credentials> probe = List.of(Credentials.load(scratch));
      for (String site : sites) {
        own.awaitClear(() -> distrust(directory, probe, site));
      }
    } finally {
      Directories.delete(scratch);
    }
  }

  private Optional<String> distrust(Directory directory, List<Credentials> probe, String site) {
    try (var client =
        new CustodyClient(directory, probe, _ -> Route.DIRECT, own.connection.timeout())) {
      var _ =
          await(
              Shards.isSink(site)
                  ? client.sink().shard(site).info().thenApply(_ -> site)
                  : client.zone(site).info().thenApply(_ -> site));
      return Optional.empty();
    } catch (CustodyException e) {
      return Optional.of(
          "%s does not yet accept the new authority (%s). Send %s to its operator, for `custody federation add` and `custody federation announce %s`, then run this again."
              .formatted(site, e.getMessage(), own.directory().resolve(SiteKeys.SITE), own.name));
    }
  }

  private void checkRenewed(CustodyClient client) {
    Site site = own.description();
    String authorities = site.getTlsAuthority();
    var future = new Directory(client.directory().federation());
    future.learn(
        site.toBuilder()
            .setVersion(site.getVersion() + 1)
            .setTlsAuthority(authorities.substring(authorities.lastIndexOf(PEM_START)))
            .build());
    for (Credentials ours : own.connection.credentials(future)) {
      try {
        future.trust().check(ours);
      } catch (CertificateException e) {
        throw Failure.failed(
            "your own certificate, %s, would be revoked. Use a renewed one", ours.caller());
      }
    }
    List<SiteStatus.Replica> now = SiteStatus.askReplicas(client, site);
    try (CustodyClient strict = own.connection.open(future, own.connection.timeout())) {
      List<SiteStatus.Replica> then = SiteStatus.askReplicas(strict, site);
      for (int i = 0; i < now.size(); i++) {
        if (now.get(i).info() != null && then.get(i).info() == null) {
          throw Failure.failed(
              "replica %d still has its old certificate. Copy its tls.key and tls.crt from %s, then run this again",
              now.get(i).number(), own.directory());
        }
      }
    }
  }
}
