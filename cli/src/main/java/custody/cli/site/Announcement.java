package custody.cli.site;

import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.Site;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.client.CustodyClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Who has been given a site's description.
 *
 * @param untold the sites that were not asked
 */
record Announcement(String site, long version, List<String> told, List<String> untold) {
  /** Tells the listeners other than the site itself, and fails unless each has stored it. */
  static Announcement to(List<String> listeners, CustodyClient client, Site site) {
    var untold = new ArrayList<>(Sites.names(client.directory()));
    untold.remove(site.getName());
    List<String> told = untold.stream().filter(listeners::contains).toList();
    untold.removeAll(told);
    try {
      var _ = Sites.ask(told, name -> tell(client, name, site));
    } catch (Failure e) {
      throw e.advising(
          "The change is not in force at those sites. Run this again, or send the site.json of %1$s to their operators, for `custody federation add` and `custody federation announce %1$s`",
          site.getName());
    }
    return new Announcement(site.getName(), site.getVersion(), told, untold);
  }

  static CompletableFuture<Reply> tell(CustodyClient client, String listener, Site site) {
    return client.call(
        listener,
        Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(site)).build());
  }

  @Override
  public String toString() {
    var sentences = new ArrayList<String>();
    if (!told.isEmpty()) {
      sentences.add(
          "Version %d of %s is known to %s.".formatted(version, site, String.join(", ", told)));
    }
    if (!untold.isEmpty()) {
      sentences.add(
          "Send its site.json to the operators of %s, for `custody federation add` and `custody federation announce %s`."
              .formatted(String.join(", ", untold), site));
    }
    return String.join(" ", sentences);
  }
}
