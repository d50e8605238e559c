package custody.core.zone;

import static java.util.Comparator.comparingInt;

import custody.api.Code;
import custody.api.Versions;
import custody.api.WorkerInfo;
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

  /** It leaves out the kinds that have just what {@link Versions#ofKind} gives an unlisted one. */
  public List<Code> all() {
    return byKind.values().stream().filter(it -> !isBlank(it)).flatMap(List::stream).toList();
  }

  private static boolean isBlank(List<Code> builds) {
    return builds.isEmpty()
        || (builds.size() == 1
            && builds.getFirst().getVersion() == Versions.FIRST
            && builds.getFirst().getFingerprint().isEmpty());
  }

  /** See {@link Versions#lack}. */
  public Optional<String> lackOf(String kind, Collection<Code> offered) {
    return offered.isEmpty() && isBlank(byKind.getOrDefault(kind, List.of()))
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

  /** Throws {@link Refused} unless the zone accepts that version. */
  public void require(String kind, int version) {
    if (!has(kind, version)) {
      throw Refused.notNow(
          "the zone does not accept version %d of %s; see `custody code list`"
              .formatted(version, kind));
    }
  }

  boolean has(String kind, int version) {
    return of(kind).stream().anyMatch(code -> code.getVersion() == version);
  }

  /** Whether the next worker that brings this kind sets its first build. */
  public boolean isNew(String kind) {
    return !byKind.containsKey(kind) && byKind.size() < MOST_BUILDS;
  }

  /** Below format 8, a first version with no fingerprint leaves its kind new. */
  void addNewKinds(List<Code> offered) {
    for (Code code : offered) {
      Code oldest = oldest(code.getKind(), offered);
      if (isNew(code.getKind()) && !isBlank(List.of(oldest))) {
        put(List.of(oldest));
      }
    }
  }

  /**
   * Takes a worker's first build of each new kind, and the fingerprint of each accepted build that
   * has none yet, or only its former one.
   *
   * @param logged the code with which the same process joined before, if it did
   */
  void pin(WorkerInfo worker, List<Code> logged) {
    for (String kind : worker.getKindsList()) {
      if (isNew(kind)) {
        put(List.of(oldest(kind, worker.getCodeList())));
      }
    }
    for (Code build : worker.getCodeList()) {
      var builds = new ArrayList<>(byKind.getOrDefault(build.getKind(), List.of()));
      Code former = Versions.formerly(build);
      Code inherited = build.toBuilder().setInherited(!build.equals(former)).build();
      if (builds.isEmpty() || build.getFingerprint().isEmpty()) {
        continue;
      }
      if (isListed(build)) {
        dropBlank(build);
      } else if (builds.contains(former)) {
        builds.set(builds.indexOf(former), inherited);
        put(builds);
        dropBlank(build);
      } else if (builds.contains(blank(build))) {
        builds.set(builds.indexOf(blank(build)), logged.contains(former) ? inherited : build);
        put(builds);
      } else if (logged.contains(former)
          && Versions.formerly(builds).contains(former)
          && all().size() < MOST_BUILDS) {
        // It has run as an accepted build, though another worker's jars differ from its own.
        add(inherited);
      }
    }
  }

  /**
   * A build with no fingerprint matches every jar. So it is listed only while its version has no
   * other, which a worker with no fingerprint would match too.
   */
  void accept(Code build) {
    if (build.getFingerprint().isEmpty()) {
      if (!has(build.getKind(), build.getVersion())) {
        add(build);
      }
    } else if (!isListed(build)) {
      add(build);
      dropBlank(build);
    }
  }

  private boolean isListed(Code build) {
    return of(build.getKind()).stream().anyMatch(it -> Versions.isSame(it, build));
  }

  private void dropBlank(Code beside) {
    var builds = new ArrayList<>(of(beside.getKind()));
    if (builds.remove(blank(beside))) {
      put(builds);
    }
  }

  private static Code blank(Code build) {
    return Code.newBuilder().setKind(build.getKind()).setVersion(build.getVersion()).build();
  }

  /** Only the oldest version is taken, since the zone's other workers may lack the rest. */
  private static Code oldest(String kind, List<Code> offered) {
    return Collections.min(Versions.ofKind(kind, offered), comparingInt(Code::getVersion));
  }

  void add(Code code) {
    var builds = new ArrayList<>(of(code.getKind()));
    if (builds.contains(code) || Versions.formerly(builds).contains(code)) {
      return;
    }
    List<Code> earlier =
        builds.stream()
            .filter(it -> it.getVersion() == code.getVersion())
            .map(AcceptedCode::asAccepted)
            .distinct()
            .toList();
    if (earlier.size() == MOST_BUILDS_OF_A_VERSION && !earlier.contains(asAccepted(code))) {
      builds.removeIf(it -> asAccepted(it).equals(earlier.getFirst()));
    } else if (all().size() >= MOST_BUILDS) {
      throw Refused.notNow("a zone accepts at most " + MOST_BUILDS + " builds; drop old versions");
    }
    builds.add(code);
    builds.sort(comparingInt(Code::getVersion));
    put(builds);
  }

  /** The builds that were pinned from one of 0.5.0 count as that one. */
  private static Code asAccepted(Code build) {
    return build.getInherited() ? Versions.formerly(build) : build;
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
