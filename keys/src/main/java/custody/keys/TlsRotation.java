package custody.keys;

import custody.api.Caller;
import custody.api.Site;
import custody.transport.Credentials;
import custody.transport.Trust;
import java.util.List;

/** Replaces a site's TLS authority, checking before each step that it will lock nobody out. */
public record TlsRotation(SiteChange change) {
  /** Lists a new authority beside the old and, once every site trusts it, renews from it. */
  public List<Caller> begin(List<String> without) {
    Rotation.addAuthority(change.directory());
    change.tellItself();
    change.tellOthers(without);
    Rotation.promoteAuthority(change.directory());
    return Rotation.renewCertificates(change.directory());
  }

  /** Drops the old authorities at every site, and returns the others. */
  public List<String> finish() {
    checkRenewed(Rotation.withoutOldAuthorities(change.directory()));
    Rotation.dropOldAuthorities(change.directory());
    change.tellItself();
    return change.tellOthers(List.of());
  }

  private void checkRenewed(Site next) {
    for (Credentials ours : change.sites().credentials()) {
      if (ours.caller().site().equals(next.getName()) && !Trust.of(next).accepts(ours)) {
        throw new ChangeException(
            "your own certificate, %s, would be revoked. Use a renewed one", ours.caller());
      }
    }
    List<RunningSites.Replica> now = change.sites().askReplicas(next);
    List<RunningSites.Replica> then = change.sites().askStrictly(next);
    for (int i = 0; i < now.size(); i++) {
      if (now.get(i).info() != null && then.get(i).info() == null) {
        throw new ChangeException(
            "replica %d still has its old certificate. Copy its tls.key and tls.crt from %s, then run this again",
            now.get(i).number(), change.directory());
      }
    }
  }
}
