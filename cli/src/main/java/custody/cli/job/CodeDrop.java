package custody.cli.job;

import static custody.client.CustodyClient.await;

import custody.api.Code;
import custody.api.Versions;
import custody.cli.Failure;
import custody.cli.Text;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Drops a version that no job needs.
 *
 * <p>Until a zone has dropped it, the zone may create or admit a job that does. So only a search
 * after the drop is proof. One before it spares the zones a drop that must be taken back.
 */
public final class CodeDrop {
  private final CustodyClient client;
  private final String kind;
  private final int version;
  private final Duration patience;

  /** By zone, the builds of the version that it accepted at first. */
  private final Map<String, List<Code>> builds = new LinkedHashMap<>();

  public CodeDrop(CustodyClient client, String kind, int version, Duration patience) {
    this.client = client;
    this.kind = kind;
    this.version = version;
    this.patience = patience;
  }

  public void addZone(String zone) {
    builds.put(zone, accepted(zone));
  }

  /** Throws if a job needs the version. */
  public void requireUnused() {
    List<String> users = VersionUsers.find(client, kind, version, builds.keySet(), patience);
    if (!users.isEmpty()) {
      Failure needed =
          Failure.failed(
              "version %d is still needed by %s, such as %s, so nothing was dropped. Upgrade those, and wait until their states are stored and copied to any standby",
              version, Text.count(users.size(), "job"), users.getFirst());
      throw builds.containsValue(List.of())
          ? needed.advising(
              "Some zones do not accept it now. Keep its jar, and run `custody code accept %s %d`",
              kind, version)
          : needed;
    }
  }

  /** Returns the zones that have changed. If it throws, it has first taken the drop back. */
  public List<String> dropUnlessUsed() {
    var dropped = new ArrayList<String>();
    try {
      for (String zone : builds.keySet()) {
        if (await(client.zone(zone).dropCode(kind, version))) {
          dropped.add(zone);
        }
      }
      requireUnused();
      return dropped;
    } catch (RuntimeException e) {
      acceptAgain();
      throw e;
    }
  }

  /** It asks every zone, since one that gave no answer may have dropped the version. */
  private void acceptAgain() {
    var unsure = new ArrayList<String>();
    builds.forEach((zone, before) -> {
      try {
        if (accepted(zone).isEmpty()) {
          before.forEach(code -> await(client.zone(zone).acceptCode(code)));
        }
      } catch (CustodyException e) {
        unsure.add(zone + " (" + e.getMessage() + ")");
      }
    });
    if (!unsure.isEmpty()) {
      throw Failure.failed(
          "a job may still need version %1$d, which may have been dropped in %2$s. Keep its jar, and run `custody code accept %3$s %1$d`",
          version, String.join(" and ", unsure), kind);
    }
  }

  private List<Code> accepted(String zone) {
    return Versions.ofKind(kind, await(client.zone(zone).info()).getCodeList()).stream()
        .filter(code -> code.getVersion() == version)
        .toList();
  }
}
