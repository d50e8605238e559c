package custody.core.zone;

import static java.util.Comparator.comparingInt;

import custody.api.Code;
import custody.api.Versions;
import custody.api.ZoneInfo;
import custody.core.Key;
import custody.core.Refused;
import custody.core.Store;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * J4: the builds of each kind that a zone runs. The first worker that brings a kind sets them, and
 * after that only an operator changes them.
 */
public final class AcceptedCode {
  /** Every answer to another zone's ping lists them all. */
  private static final int MOST_BUILDS = 2000;

  /** The older ones are kept so that a deployment can be taken back. */
  private static final int MOST_BUILDS_OF_A_VERSION = 4;

  private final Store store;
  private final Map<String, List<Code>> byKind = new TreeMap<>();

  AcceptedCode(Store store) {
    this.store = store;
    store.forEach(
        Key.of(Keys.CODE),
        ZoneInfo.parser(),
        (_, row) -> byKind.put(row.getCode(0).getKind(), row.getCodeList()));
  }

  public List<Code> all() {
    return byKind.values().stream().flatMap(List::stream).toList();
  }

  /** See {@link Versions#lack}. */
  public Optional<String> lackOf(String kind, Collection<Code> offered) {
    return offered.isEmpty() && byKind.isEmpty()
        ? Optional.empty()
        : Versions.lack(kind, of(kind), offered);
  }

  /** The versions of a kind that are offered, and that the zone does not accept. */
  public List<Integer> unaccepted(String kind, Collection<Code> offered) {
    return Versions.ofKind(kind, offered).stream()
        .map(Code::getVersion)
        .filter(version -> !has(kind, version))
        .toList();
  }

  /** The version at which a job is created, given the one that was asked for or 0. */
  public int versionToCreate(String kind, int asked) {
    int version = asked == 0 ? of(kind).getFirst().getVersion() : asked;
    require(kind, version);
    return version;
  }

  void require(String kind, int version) {
    if (!has(kind, version)) {
      throw Refused.notNow(
          "the zone does not accept version %d of %s; see `custody code list`"
              .formatted(version, kind));
    }
  }

  boolean has(String kind, int version) {
    return of(kind).stream().anyMatch(code -> code.getVersion() == version);
  }

  /** Only the oldest version is taken, since the zone's other workers may lack the rest. */
  void addNewKinds(List<Code> offered) {
    for (Code code : offered) {
      String kind = code.getKind();
      Code oldest = Collections.min(Versions.ofKind(kind, offered), comparingInt(Code::getVersion));
      if (!byKind.containsKey(kind) && !of(kind).contains(oldest) && byKind.size() < MOST_BUILDS) {
        put(List.of(oldest));
      }
    }
  }

  void add(Code code) {
    var builds = new ArrayList<>(of(code.getKind()));
    if (builds.contains(code)) {
      return;
    }
    List<Code> earlier =
        builds.stream().filter(it -> it.getVersion() == code.getVersion()).toList();
    if (earlier.size() == MOST_BUILDS_OF_A_VERSION) {
      builds.remove(earlier.getFirst());
    } else if (all().size() >= MOST_BUILDS) {
      throw Refused.notNow("a zone accepts at most " + MOST_BUILDS + " builds; drop old versions");
    }
    builds.add(code);
    builds.sort(comparingInt(Code::getVersion));
    put(builds);
  }

  void drop(String kind, int version) {
    List<Code> left = of(kind).stream().filter(code -> code.getVersion() != version).toList();
    if (left.isEmpty()) {
      throw Refused.notNow("that is the only version of " + kind + "; accept another first");
    } else if (has(kind, version)) {
      put(left);
    }
  }

  private List<Code> of(String kind) {
    return Versions.ofKind(kind, byKind.getOrDefault(kind, List.of()));
  }

  private void put(List<Code> builds) {
    String kind = builds.getFirst().getKind();
    byKind.put(kind, List.copyOf(builds));
    store.put(Key.of(Keys.CODE, kind), ZoneInfo.newBuilder().addAllCode(builds).build());
  }
}
