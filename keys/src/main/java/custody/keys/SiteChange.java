package custody.keys;

import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import custody.api.Fitness;
import custody.api.Member;
import custody.api.ReplicaInfo;
import custody.api.Shards;
import custody.api.Site;
import custody.lineage.Descriptions;
import custody.transport.Pem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Puts into force what a site's directory says. No step is skipped because an earlier run seems to
 * have made it, so any change may be killed and run again.
 */
public record SiteChange(Path directory, RunningSites sites) {
  private static final int FEWEST_REPLICAS = 3;

  /**
   * What a change of replicas came to.
   *
   * @param told the other sites that have stored the description
   * @param unasked as in {@link RosterChange.Outcome}
   */
  public record Applied(List<String> told, List<String> unasked) {}

  /** Makes the replicas and the roster match the description. */
  public Applied apply() {
    applyReplicas();
    if (isSink()) {
      return new Applied(tellOthers(List.of()), List.of());
    }
    RosterChange.Outcome roster = new RosterChange(this).apply(List.of());
    return new Applied(roster.told(), roster.unasked());
  }

  private boolean isSink() {
    return Shards.isSink(description().getName());
  }

  private void applyReplicas() {
    publishSpentNumbers();
    Site newcomers = newcomers();
    tellItself();
    sites.await(() ->
        sites.askReplicas(newcomers).stream()
            .filter(replica -> !replica.obstacle().isEmpty())
            .findFirst()
            .map(replica ->
                "replica %d %s. Run this again once it has caught up."
                    .formatted(replica.number(), replica.obstacle())));
  }

  /** A description that 0.2.0 could read does not show which replicas that release removed. */
  private void publishSpentNumbers() {
    var keys = new SiteDirectory(directory);
    Site site = description();
    if (site.getHighestNumber() == 0
        && Descriptions.isSigned(site)
        && Files.exists(keys.lastNumberFile())
        && keys.lastNumber() > Descriptions.highestNumber(site)) {
      var _ = keys.publish(site.toBuilder().setHighestNumber(keys.lastNumber()));
    }
  }

  /** A change that began from a backup would undo those that the site has made since. */
  public void requireCurrent() {
    Site own = description();
    Site present = sites.description(own.getName());
    if (!own.equals(present)
        && (own.getVersion() <= present.getVersion()
            || Descriptions.revives(present, own)
            || revivesAuthority(present, own))) {
      throw new ChangeException(
          "%s runs with version %d of its description, and the one in %s does not follow from that. Put back the newest site.json, which `custody status %s --json` shows",
          own.getName(), present.getVersion(), directory, own.getName());
    }
  }

  /** A site hears of a new authority before that issues anything, so it knows all but the next. */
  private boolean revivesAuthority(Site present, Site own) {
    Path next = new SiteDirectory(directory).nextAuthorityFile();
    String known =
        present.getTlsAuthority() + (Files.exists(next) ? Authority.load(next).pem() : "");
    try {
      return !Pem.certificates(known).containsAll(Pem.certificates(own.getTlsAuthority()));
    } catch (CertificateException e) {
      throw new IllegalArgumentException("an authority of " + own.getName() + " is damaged", e);
    }
  }

  /** Takes replicas out, and applies that. A number that is out already may be half removed. */
  public Applied remove(Set<Integer> numbers) {
    Site site = description();
    int last = new SiteDirectory(directory).lastNumber();
    for (int number : numbers) {
      if (number < 1 || number > last) {
        throw new IllegalArgumentException(
            "%s has no replica %d. See `custody status`".formatted(site.getName(), number));
      }
    }
    Site staying = only(site, member -> !numbers.contains(member.getNumber()));
    if (staying.getReplicasCount() < FEWEST_REPLICAS) {
      throw new IllegalArgumentException(
          "a site needs %d replicas. First make the replacement with `custody replica add`"
              .formatted(FEWEST_REPLICAS));
    }
    if (sites.askReplicas(staying).stream().filter(it -> it.info() != null).count()
        <= staying.getReplicasCount() / 2) {
      throw new ChangeException(
          "too few of the other replicas are up to run %s. See `custody status %s`",
          site.getName(), site.getName());
    }
    // Before anything is signed, so that the operator can still take out the newcomer instead.
    awaitRunning(only(newcomers(), member -> !numbers.contains(member.getNumber())));
    Site present = sites.description(site.getName());
    requireFit(staying, present);
    Map<Boolean, List<RunningSites.Replica>> byLeaving =
        sites.askReplicas(present).stream()
            .filter(replica -> replica.obstacle().isEmpty())
            .collect(partitioningBy(replica -> numbers.contains(replica.number())));
    List<Integer> serving =
        byLeaving.getOrDefault(true, List.of()).stream().map(RunningSites.Replica::number).toList();
    boolean majorityStays =
        Fitness.couldElect(
            able(present, byLeaving.getOrDefault(false, List.of())), present.getReplicasCount());
    if (serving.isEmpty() || (serving.size() == 1 && majorityStays)) {
      return removeAtOnce(numbers);
    }
    // A site follows its description by itself, but its roster and the other sites wait for this
    // command. So the newcomers join first, and no step leaves either without a majority.
    var silentZones = new ArrayList<String>();
    removeOnTheWay(Sets.difference(numbers, Set.copyOf(serving)), silentZones);
    for (int number : serving.subList(0, serving.size() - 1)) {
      removeOnTheWay(Set.of(number), silentZones);
    }
    return removeAtOnce(Set.of(serving.getLast()));
  }

  /** A newcomer need only run, since it catches up before any serving replica leaves. */
  private void requireFit(Site staying, Site present) {
    Supplier<Boolean> areFit =
        () -> {
          List<ReplicaInfo> all = answers(sites.askReplicas(description()));
          List<ReplicaInfo> leaders =
              all.stream().filter(it -> it.getRole() == ReplicaInfo.Role.LEADER).toList();
          List<ReplicaInfo> fit =
              all.stream()
                  .filter(it -> lists(staying, it))
                  .filter(it ->
                      !lists(present, it) || Fitness.keepsUp(it, Iterables.getFirst(leaders, it)))
                  .toList();
          return Fitness.couldElect(fit, staying.getReplicasCount());
        };
    if (!sites.poll(areFit, Boolean::booleanValue)) {
      throw new ChangeException(
          "the other replicas of %1$s could not elect a leader, since too few keep up and reach each other. See `custody status %1$s`",
          staying.getName());
    }
  }

  private static boolean lists(Site site, ReplicaInfo replica) {
    return site.getReplicasList().stream().anyMatch(it -> it.getNumber() == replica.getNumber());
  }

  private static List<ReplicaInfo> answers(List<RunningSites.Replica> replicas) {
    return replicas.stream().flatMap(it -> Stream.ofNullable(it.info())).toList();
  }

  /** In a zone, only those that can sign with a key of the roster. */
  private List<ReplicaInfo> able(Site site, List<RunningSites.Replica> serving) {
    if (isSink()) {
      return answers(serving);
    }
    List<String> keys = sites.roster(site.getName()).keys();
    return answers(serving).stream()
        .filter(info -> !Collections.disjoint(keys, info.getSigningKeysList()))
        .toList();
  }

  /** A step before the last. It goes on past zones that are down, which learn from the others. */
  private void removeOnTheWay(Set<Integer> numbers, List<String> silentZones) {
    SiteKeys.removeReplicas(directory, numbers);
    applyReplicas();
    if (!isSink()) {
      var _ = new RosterChange(this).installNewest(List.of());
    }
    Map<Boolean, List<String>> byBeingSink =
        others(silentZones).stream().collect(partitioningBy(Shards::isSink));
    sites.tell(byBeingSink.getOrDefault(true, List.of()), description());
    silentZones.addAll(sites.offer(byBeingSink.getOrDefault(false, List.of()), description()));
  }

  private Applied removeAtOnce(Set<Integer> numbers) {
    SiteKeys.removeReplicas(directory, numbers);
    return apply();
  }

  Site description() {
    return new SiteDirectory(directory).site();
  }

  void tellItself() {
    awaitRunning(newcomers());
    sites.tellItself(description());
  }

  private void awaitRunning(Site newcomers) {
    String name = newcomers.getName();
    sites.await(() ->
        sites.askReplicas(newcomers).stream()
            .filter(replica -> replica.info() == null)
            .findFirst()
            .map(replica ->
                "replica %d is to join %s, but %s. Start it and run `custody replica apply %s`, or remove it."
                    .formatted(replica.number(), name, replica.obstacle(), name)));
  }

  /** Returns the sites that were told. */
  List<String> tellOthers(List<String> except) {
    List<String> others = others(except);
    sites.tell(others, description());
    return others;
  }

  private List<String> others(List<String> except) {
    String own = description().getName();
    return sites.names().stream()
        .filter(name -> !name.equals(own) && !except.contains(name))
        .toList();
  }

  private Site newcomers() {
    Site site = description();
    List<Member> present = sites.description(site.getName()).getReplicasList();
    return only(site, member -> !present.contains(member));
  }

  private static Site only(Site site, Predicate<Member> kept) {
    return site.toBuilder()
        .clearReplicas()
        .addAllReplicas(site.getReplicasList().stream().filter(kept).toList())
        .build();
  }
}
