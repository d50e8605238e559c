package custody.cli.site;

import custody.api.Caller;
import custody.api.Site;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.zone.SiteStatus;
import custody.client.CustodyClient;
import custody.keys.Rotation;
import custody.transport.Credentials;
import custody.transport.Directory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Replaces a site's TLS authority, checking before each step that it will lock nobody out. */
record TlsRotation(OwnSite own) {
  /** Lists a new authority beside the old and, once every site trusts it, renews from it. */
  void begin(List<String> without) {
    try (CustodyClient client = own.open()) {
      var others = new ArrayList<>(Sites.names(client.directory()));
      without.forEach(name -> others.remove(Sites.site(client.directory(), name).getName()));
      Site site = Rotation.addAuthority(own.directory());
      own.tellItself(client);
      var _ = Announcement.to(others, client, site);
    }
    Rotation.promoteAuthority(own.directory());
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

  /** Drops the old authorities at every site, once no running replica depends on them. */
  void finish() {
    if (!Rotation.hasEverRotated(own.directory())) {
      throw Failure.badInput(
          "%s has no old authority. Begin with `custody keys rotate-tls %s`", own.name, own.name);
    }
    try (CustodyClient client = own.open()) {
      checkRenewed(client, Rotation.withoutOldAuthorities(own.directory()));
      var _ = Rotation.dropOldAuthorities(own.directory());
      own.tellItself(client);
      Announcement told = own.tellOthers(client);
      own.output.say(
          told,
          "Every certificate of %s from before its last `keys rotate-tls` is revoked. %s"
              .formatted(own.name, told));
    }
  }

  private void checkRenewed(CustodyClient client, Site site) {
    var future = new Directory(client.directory().federation());
    future.learn(site.toBuilder().setVersion(site.getVersion() + 1).build());
    for (Credentials ours : own.connection.credentials(future)) {
      if (!future.trust().accepts(ours)) {
        throw Failure.failed(
            "your own certificate, %s, would be revoked. Use a renewed one", ours.caller());
      }
    }
    List<SiteStatus.Replica> now = SiteStatus.askReplicas(client, site);
    try (CustodyClient strict = own.open(future)) {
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
