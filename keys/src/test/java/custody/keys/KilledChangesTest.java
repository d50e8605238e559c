package custody.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Caller;
import custody.api.Member;
import custody.api.ReplicaInfo;
import custody.api.Site;
import custody.api.WorkerInfo;
import custody.lineage.Authorities;
import custody.lineage.Descriptions;
import custody.lineage.Roster;
import custody.lineage.VerifierKey;
import custody.transport.Credentials;
import custody.transport.KeyFiles;
import custody.transport.Trust;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each change is killed before and after each of its writes in turn, and then run again. */
class KilledChangesTest {
  private static final List<String> SITES = List.of("z01", "z02", "sink");

  @TempDir Path home;

  @Test
  void aRevokedCertificateEndsRefusedEverywhere() {
    atEveryPoint(sites -> {
      Path stolen = sites.zone.resolveSibling("stolen");
      SiteKeys.issue(sites.zone, Caller.Role.OPERATOR, "alice", stolen);

      sites.run(change -> new TlsRotation(change).begin(List.of()));
      sites.run(change -> new TlsRotation(change).finish(false));

      assertThat(sites.known.values())
          .noneMatch(it -> Trust.of(it).accepts(Credentials.load(stolen)));
    });
  }

  @Test
  void aRevokedSigningKeyEndsOutOfTheRosterAndKnownAsRevokedEverywhere() {
    atEveryPoint(sites -> {
      String old = sites.roster.keys().getFirst();
      String added = SigningKeys.add(sites.zone.resolve("replica-1"));

      sites.run(change -> new RosterChange(change).apply(List.of(old)));

      assertThat(sites.roster.keys()).hasSize(3).contains(added).doesNotContain(old);
      assertThat(sites.known.values())
          .allSatisfy(it -> {
            assertThat(it.getRevokedKeysList()).containsExactly(old);
            assertThat(it.getRetiredRostersList().getLast().getVersion())
                .isEqualTo(sites.roster.version() - 1);
          });
    });
  }

  @Test
  void soDoesOneThatAnEarlierReleaseListedCutShort() {
    atEveryPoint(sites -> {
      String old = sites.roster.keys().getFirst();
      var keys = new SiteDirectory(sites.zone);
      var _ = keys.publish(keys.site().toBuilder().addRevokedKeys(old.substring(0, 40)));
      String added = SigningKeys.add(sites.zone.resolve("replica-1"));

      sites.run(change -> new RosterChange(change).apply(List.of()));

      assertThat(sites.roster.keys()).contains(added).doesNotContain(old);
    });
  }

  @Test
  void aReplacementEndsInTheRosterAndKnownEverywhere() {
    atEveryPoint(sites -> {
      SiteKeys.addReplicas(sites.zone, List.of("d:1"));

      sites.run(change -> change.remove(Set.of(2)));

      assertThat(sites.roster.keys())
          .map(key -> VerifierKey.parse(key).name())
          .containsExactly("z01/replica-1", "z01/replica-3", "z01/replica-4");
      assertThat(sites.known.values())
          .allSatisfy(it ->
              assertThat(it.getReplicasList()).map(Member::getNumber).containsExactly(1, 3, 4));
    });
  }

  /** Wherever the command ends, the site goes on to match the description that it has stored. */
  @Test
  void replacingEveryReplicaNeverLeavesTheZoneWithoutSignersOrUnknownToOthers() {
    atEveryPoint(sites -> {
      SiteKeys.addReplicas(sites.zone, List.of("d:1", "e:1", "f:1"));
      sites.afterWrite =
          () -> {
            List<Member> present = sites.description("z01").getReplicasList();
            assertThat(sites.roster.keys())
                .filteredOn(key ->
                    present.stream()
                        .anyMatch(it -> key.startsWith(SigningKeys.name("z01", it.getNumber()))))
                .hasSizeGreaterThanOrEqualTo(sites.roster.quorum());
            assertThat(sites.description("z02").getReplicasList()).containsAnyElementsOf(present);
          };

      sites.run(change -> change.remove(Set.of(1, 2, 3)));

      assertThat(sites.description("z02").getReplicasList())
          .map(Member::getNumber)
          .containsExactly(4, 5, 6);
      assertThat(sites.roster.keys()).hasSize(3);
    });
  }

  @Test
  void norDoesReplacingALiveReplicaBesideADeadOne() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    SiteKeys.addReplicas(sites.zone, List.of("d:1", "e:1"));
    sites.dead = Set.of(2);
    sites.afterWrite =
        () ->
            assertThat(sites.description("z01").getReplicasList())
                .map(Member::getNumber)
                .filteredOn(number -> number != 2)
                .filteredOn(number ->
                    sites.roster.keys().stream()
                        .anyMatch(key -> key.startsWith(SigningKeys.name("z01", number))))
                .hasSizeGreaterThanOrEqualTo(sites.roster.quorum());

    sites.run(change -> change.remove(Set.of(1, 2)));

    assertThat(sites.description("z02").getReplicasList())
        .map(Member::getNumber)
        .containsExactly(3, 4, 5);
  }

  @Test
  void besideAReplicaThatCannotSignNoneLeavesBeforeTheNewcomerSigns() throws IOException {
    var sites = new FakeSites(home.resolve("z01"), 0);
    SiteKeys.addReplicas(sites.zone, List.of("d:1"));
    Files.delete(sites.zone.resolve("replica-2/signing/0001.key"));
    String newcomer = SigningKeys.list(sites.zone.resolve("replica-4")).getLast();
    sites.afterWrite =
        () -> {
          if (!sites.roster.keys().contains(newcomer)) {
            assertThat(sites.description("z01").getReplicasList())
                .map(Member::getNumber)
                .contains(1);
          }
        };

    sites.run(change -> change.remove(Set.of(1)));

    assertThat(sites.description("z02").getReplicasList())
        .map(Member::getNumber)
        .containsExactly(2, 3, 4);
  }

  @Test
  void aRemovalThatIsRefusedForAnAbsentNewcomerSignsNothing() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    SiteKeys.addReplicas(sites.zone, List.of("d:1"));
    sites.dead = Set.of(4);
    var change = new SiteChange(sites.zone, sites);

    assertThatThrownBy(() -> change.remove(Set.of(1))).hasMessageContaining("or remove it");

    var _ = change.remove(Set.of(4));
    assertThat(sites.description("z02").getReplicasList())
        .map(Member::getNumber)
        .containsExactly(1, 2, 3);
  }

  @Test
  void aStoppedZoneHoldsUpNoRemoval() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    SiteKeys.addReplicas(sites.zone, List.of("d:1", "e:1", "f:1"));
    sites.run(SiteChange::apply);
    sites.stopped = Set.of("z02");

    assertThatThrownBy(() -> sites.run(change -> change.remove(Set.of(1, 2, 3))))
        .hasMessageContaining("z02 is left out");

    assertThat(sites.description("z01").getReplicasList())
        .map(Member::getNumber)
        .as("the replicas in force")
        .containsExactly(4, 5, 6);
  }

  @Test
  void noReplicaIsRemovedIfThoseThatStayCannotReachEachOther() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    SiteKeys.addReplicas(sites.zone, List.of("d:1"));
    sites.run(SiteChange::apply);
    sites.unheard = Map.of(2, List.of(3, 4), 3, List.of(2, 4));

    assertThatThrownBy(() -> sites.run(change -> change.remove(Set.of(1))))
        .hasMessageContaining("could not elect a leader");

    assertThat(sites.description("z01").getReplicasCount()).isEqualTo(4);
  }

  @Test
  void aFastClockHereDoesNotProlongTheOldKeys() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    SigningKeys.add(sites.zone.resolve("replica-1"));
    long zonesMs = System.currentTimeMillis() - 86_400_000;
    sites.said = sites.said.toBuilder().setTimeMs(zonesMs).build();

    var _ = new RosterChange(new SiteChange(sites.zone, sites)).apply(List.of());

    assertThat(sites.description("z01").getRetiredRosters(0).getTimeMs()).isEqualTo(zonesMs);
  }

  @Test
  void aRotationWaitsForASlowToken() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    String added = SigningKeys.add(sites.zone.resolve("replica-1"));
    sites.silentAnswers = 3;

    var outcome = new RosterChange(new SiteChange(sites.zone, sites)).apply(List.of());

    assertThat(outcome.unasked()).isEmpty();
    assertThat(sites.roster.keys()).contains(added);
  }

  @Test
  void aRotationGoesOnWithoutATokenThatHangs() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    String added = SigningKeys.add(sites.zone.resolve("replica-2"));
    sites.silentAnswers = Integer.MAX_VALUE;

    var outcome = new RosterChange(new SiteChange(sites.zone, sites)).apply(List.of());

    assertThat(outcome.unasked()).containsExactly("replica 1 cannot sign: no answer");
    assertThat(sites.roster.keys()).contains(added);
  }

  @Test
  void applyingSaysWhichReplicaCouldNotSign() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    sites.silentAnswers = Integer.MAX_VALUE;

    assertThat(new SiteChange(sites.zone, sites).apply().unasked())
        .containsExactly("replica 1 cannot sign: no answer");
  }

  @Test
  void applyingShutsOutAReplicaWhoseRemovalOnlyTheRootDirectoryRecords() {
    atEveryPoint(sites -> {
      new SiteDirectory(sites.zone).useNumbersUpTo(4);

      sites.run(SiteChange::apply);

      assertThat(sites.known.values()).allMatch(it -> Descriptions.hasRemoved(it, 4));
    });
  }

  @Test
  void oneKeyForTwoReplicasIsRefusedWithItsCause() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    giveReplica2TheKeyOfReplica1(sites);

    assertThatThrownBy(() -> sites.run(change -> new RosterChange(change).apply(List.of())))
        .isInstanceOf(ChangeException.class)
        .hasMessageContaining("z01/replica-1 and z01/replica-2 have the same key");
  }

  @Test
  void aRevokedKeyDoesNotReturnUnderAnotherReplicasName() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    String old = sites.roster.keys().getFirst();
    SigningKeys.add(sites.zone.resolve("replica-1"));
    sites.run(change -> new RosterChange(change).apply(List.of(old)));
    giveReplica2TheKeyOfReplica1(sites);

    assertThatThrownBy(() -> sites.run(SiteChange::apply))
        .hasMessageContaining("z01/replica-2 has no newer key than a revoked one");
  }

  private static void giveReplica2TheKeyOfReplica1(FakeSites sites) {
    List<String> lines =
        KeyFiles.read(sites.zone.resolve("replica-1/signing/0001.key")).lines().toList();
    var again = VerifierKey.of("z01/replica-2", VerifierKey.parse(lines.getFirst()).publicKey());
    KeyFiles.writeSecret(
        sites.zone.resolve("replica-2/signing/0002.key"),
        again + "\n" + String.join("\n", lines.subList(1, lines.size())));
  }

  @Test
  void aDirectoryFromABackupTakesBackNoRevocation() throws IOException {
    var sites = new FakeSites(home.resolve("z01"), 0);
    Path file = sites.zone.resolve(SiteKeys.SITE);
    String backup = Files.readString(file);
    String old = sites.roster.keys().getFirst();
    SigningKeys.add(sites.zone.resolve("replica-1"));
    sites.run(change -> new RosterChange(change).apply(List.of(old)));
    Files.writeString(file, backup);
    var change = new SiteChange(sites.zone, sites);
    assertThatThrownBy(change::requireCurrent).hasMessageContaining("newest site.json");

    // These ask no running site, and take the version past the one in force.
    SiteKeys.addReplicas(sites.zone, List.of("d:1"));
    SiteKeys.addReplicas(sites.zone, List.of("e:1"));

    assertThatThrownBy(change::requireCurrent).hasMessageContaining("newest site.json");
  }

  @Test
  void norARevokedAuthority() throws IOException {
    var sites = new FakeSites(home.resolve("z01"), 0);
    Path file = sites.zone.resolve(SiteKeys.SITE);
    sites.run(change -> new TlsRotation(change).begin(List.of()));
    String backup = Files.readString(file);
    sites.run(change -> new TlsRotation(change).finish(false));
    Files.writeString(file, backup);
    SiteKeys.addReplicas(sites.zone, List.of("d:1"));
    SiteKeys.addReplicas(sites.zone, List.of("e:1"));

    assertThatThrownBy(new SiteChange(sites.zone, sites)::requireCurrent)
        .hasMessageContaining("newest site.json");
  }

  @Test
  void norDoesItForgetANumberHoweverHighItsVersionIsTaken() throws IOException {
    var sites = new FakeSites(home.resolve("z01"), 0);
    Path file = sites.zone.resolve(SiteKeys.SITE);
    String backup = Files.readString(file);
    SiteKeys.addReplicas(sites.zone, List.of("d:1"));
    sites.tellItself(SiteKeys.removeReplicas(sites.zone, Set.of(4)));
    Files.writeString(file, backup);
    for (String address : List.of("x:1", "y:1", "z:1")) {
      SiteKeys.readdress(sites.zone, List.of(address, "b:1", "c:1"));
    }

    assertThatThrownBy(new SiteChange(sites.zone, sites)::requireCurrent)
        .hasMessageContaining("newest site.json");
  }

  @Test
  void aRevokedKeyDoesNotReturnWhenItsSuccessorIsLost() throws IOException {
    var sites = new FakeSites(home.resolve("z01"), 0);
    String old = sites.roster.keys().getFirst();
    SigningKeys.add(sites.zone.resolve("replica-1"));
    sites.run(change -> new RosterChange(change).apply(List.of(old)));
    Files.delete(sites.zone.resolve("replica-1/signing/0002.key"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> sites.run(change -> new RosterChange(change).apply(List.of())))
        .withMessageContaining("no newer key");
  }

  @Test
  void revokingTheKeyOfAReplicaThatIsDownIsNoBadArgument() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    List<String> old = sites.roster.keys().subList(0, 1);
    SigningKeys.add(sites.zone.resolve("replica-1"));
    sites.dead = Set.of(1);

    assertThatThrownBy(() -> new RosterChange(new SiteChange(sites.zone, sites)).apply(old))
        .isInstanceOf(ChangeException.class)
        .hasMessageContaining("replica 1 is down");
  }

  @Test
  void aRetiredKeyDoesNotReturnWhenItsSuccessorIsLost() throws IOException {
    var sites = new FakeSites(home.resolve("z01"), 0);
    String old = sites.roster.keys().getFirst();
    SigningKeys.add(sites.zone.resolve("replica-1"));
    var change = new RosterChange(new SiteChange(sites.zone, sites));
    change.apply(List.of());
    Files.delete(sites.zone.resolve("replica-1/signing/0002.key"));

    assertThat(change.apply(List.of()).unasked()).singleElement().asString().contains("retired");
    assertThat(sites.roster.keys()).doesNotContain(old);
  }

  @Test
  void norWhenTheZonesMachinesAreRestoredFromBeforeItsRetirement() throws IOException {
    var sites = new FakeSites(home.resolve("z01"), 0);
    Roster backedUp = sites.roster;
    SigningKeys.add(sites.zone.resolve("replica-1"));
    var change = new RosterChange(new SiteChange(sites.zone, sites), /* acceptsRisk= */ true);
    change.apply(List.of());
    Files.delete(sites.zone.resolve("replica-1/signing/0002.key"));
    sites.roster = backedUp;
    sites.replaced.clear();

    assertThatThrownBy(() -> change.apply(List.of())).hasMessageContaining("add-signing");

    SigningKeys.add(sites.zone.resolve("replica-1"));
    assertThat(change.apply(List.of()).roster().keys()).doesNotContain(backedUp.keys().getFirst());
  }

  @Test
  void aVersionIsNotUsedAgainThoughTheZoneAndItsRootDirectoryAreBothRestored() throws IOException {
    var sites = new FakeSites(home.resolve("z01"), 0);
    Roster backedUp = sites.roster;
    SigningKeys.add(sites.zone.resolve("replica-1"));
    var change = new RosterChange(new SiteChange(sites.zone, sites), /* acceptsRisk= */ true);
    change.apply(List.of());
    Files.writeString(new SiteDirectory(sites.zone).roster(), backedUp.note());
    sites.roster = backedUp;
    sites.replaced.clear();
    for (int number = 1; number <= 3; number++) {
      SigningKeys.add(sites.zone.resolve("replica-" + number));
    }

    assertThat(change.apply(List.of()).roster().version()).isEqualTo(3);
  }

  @Test
  void aRosterThatTheZoneHasRefusedDoesNotCountAsInstalled() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    var keys = new ArrayList<>(sites.roster.keys());
    keys.set(0, SigningKeys.add(sites.zone.resolve("replica-1")));

    for (int refusals = 0; refusals < 2; refusals++) {
      var _ = Rotation.nextRoster(sites.zone, 1, keys);
      assertThat(Rotation.installedRoster(sites.zone).keys()).isEqualTo(sites.roster.keys());
    }

    sites.run(SiteChange::apply);
    assertThat(Rotation.installedRoster(sites.zone).keys()).isEqualTo(keys);
  }

  @Test
  void oneThatItTookDoesThoughThatCommandWasKilledAndTheNextRefused() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    var keys = new ArrayList<>(sites.roster.keys());
    keys.set(0, SigningKeys.add(sites.zone.resolve("replica-1")));
    sites.install(Rotation.nextRoster(sites.zone, 1, keys), /* acceptsRisk= */ false);
    SigningKeys.add(sites.zone.resolve("replica-1"));
    sites.refusesRosters = true;

    assertThatThrownBy(() -> sites.run(change -> new RosterChange(change).apply(List.of())))
        .hasMessage("refused");

    assertThat(Rotation.installedRoster(sites.zone).keys()).isEqualTo(keys);
  }

  @Test
  void norOneOfWhoseRetirementTheRootDirectoryKnowsNothing() throws IOException {
    var sites = new FakeSites(home.resolve("z01"), 0);
    var keys = new ArrayList<>(sites.roster.keys());
    String old = keys.set(0, SigningKeys.add(sites.zone.resolve("replica-1")));
    // As 0.3.0 did it.
    sites.install(Rotation.nextRoster(sites.zone, 1, keys), /* acceptsRisk= */ false);
    Files.delete(sites.zone.resolve("replica-1/signing/0002.key"));

    sites.run(SiteChange::apply);

    assertThat(sites.roster.keys()).doesNotContain(old);
  }

  @Test
  void aReplicaIsReplacedWhileAnotherHasLostItsKey() throws IOException {
    var sites = new FakeSites(home.resolve("z01"), 0);
    String lost = sites.roster.keys().getFirst();
    SigningKeys.add(sites.zone.resolve("replica-2"));
    sites.run(SiteChange::apply);
    String ofTheSecond = sites.roster.keys().get(1);
    Files.delete(sites.zone.resolve("replica-2/signing/0002.key"));
    SigningKeys.add(sites.zone.resolve("replica-3"));
    sites.dead = Set.of(1);
    SiteKeys.addReplicas(sites.zone, List.of("d:1"));

    sites.run(change -> change.remove(Set.of(1)));

    assertThat(sites.roster.keys()).hasSize(3).doesNotContain(lost).contains(ofTheSecond);
  }

  @Test
  void nothingIsRevokedWhileAWorkerNeedsItOrNoLeaderCanSay() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    Path old = home.resolve("old");
    SiteKeys.issue(sites.zone, Caller.Role.WORKER, "worker", old);
    var rotation = new TlsRotation(new SiteChange(sites.zone, sites));
    rotation.begin(List.of());

    sites.said = sites.said.toBuilder().addOutdatedWorkers("10.0.0.7").build();
    assertThatThrownBy(() -> rotation.finish(false)).hasMessageContaining("workers at 10.0.0.7");
    sites.said = ReplicaInfo.getDefaultInstance();
    assertThatThrownBy(() -> rotation.finish(false)).hasMessageContaining("no leader");
    assertThat(sites.known.values()).allMatch(it -> Trust.of(it).accepts(Credentials.load(old)));

    rotation.finish(true);
    assertThat(sites.known.values()).noneMatch(it -> Trust.of(it).accepts(Credentials.load(old)));
  }

  @Test
  void norIsTheSinksAuthorityWhileAWorkerTrustsNoOther() {
    var sites = new FakeSites(home.resolve("z01"), 0);
    sites.changed = home.resolve("sink");
    Site old = SiteKeys.create(sites.changed, Caller.SINK, List.of("a:1", "b:1", "c:1"));
    sites.known.replaceAll((_, _) -> old);
    var rotation = new TlsRotation(new SiteChange(sites.changed, sites));
    rotation.begin(List.of());
    Site both = sites.description(Caller.SINK);

    var silent = WorkerInfo.newBuilder().setId("w1").build();
    for (WorkerInfo worker : List.of(silent, trusting(silent, old))) {
      sites.workers = List.of(worker);
      assertThatThrownBy(() -> rotation.finish(false)).hasMessageContaining("w1 of z01");
      assertThat(sites.known.values()).containsOnly(both);
    }

    sites.workers = List.of(trusting(silent, both));
    rotation.finish(false);
    assertThat(sites.known.values()).doesNotContain(both);
  }

  private static WorkerInfo trusting(WorkerInfo worker, Site sink) {
    return worker.toBuilder().addSinkAuthorities(Authorities.newestGeneration(sink)).build();
  }

  private void atEveryPoint(Consumer<FakeSites> story) {
    int point = 0;
    FakeSites sites;
    do {
      point++;
      sites = new FakeSites(home.resolve(point + "/z01"), point);
      story.accept(sites);
    } while (sites.killed);
    assertThat(point).isGreaterThan(2 * SITES.size());
  }

  private static final class Killed extends RuntimeException {}

  /** What three sites know of z01. They refuse its operator as real ones would. */
  private static final class FakeSites implements RunningSites {
    final Path zone;
    final Map<String, Site> known = new HashMap<>();
    final List<Roster> replaced = new ArrayList<>();
    Roster roster;

    /** The directory of the site whose operator calls. */
    Path changed;

    ReplicaInfo said = ReplicaInfo.newBuilder().setRole(ReplicaInfo.Role.LEADER).build();
    Runnable afterWrite = () -> {};
    Set<Integer> dead = Set.of();
    Set<String> stopped = Set.of();
    Map<Integer, List<Integer>> unheard = Map.of();
    List<WorkerInfo> workers = List.of();

    /** For how many more answers the token of replica 1 is silent. */
    int silentAnswers;

    boolean refusesRosters;
    boolean killed;
    private int pointsLeft;

    FakeSites(Path zone, int killAt) {
      this.zone = zone;
      changed = zone;
      pointsLeft = killAt;
      Site site = SiteKeys.create(zone, "z01", List.of("a:1", "b:1", "c:1"));
      SITES.forEach(name -> known.put(name, site));
      roster = Rotation.roster(zone);
    }

    void run(Consumer<SiteChange> command) {
      Consumer<SiteChange> check = SiteChange::requireCurrent;
      try {
        check.andThen(command).accept(new SiteChange(zone, this));
      } catch (Killed _) {
        killed = true;
        check.andThen(command).accept(new SiteChange(zone, this));
      }
    }

    private void write(Runnable effect) {
      pass();
      effect.run();
      afterWrite.run();
      pass();
    }

    private void pass() {
      if (--pointsLeft == 0) {
        throw new Killed();
      }
    }

    @Override
    public List<String> names() {
      return SITES;
    }

    @Override
    public List<Credentials> credentials() {
      return List.of(Credentials.load(changed.resolve("operator")));
    }

    @Override
    public Site description(String site) {
      return Objects.requireNonNull(known.get(site));
    }

    @Override
    public Roster roster(String zone) {
      return roster;
    }

    @Override
    public List<WorkerInfo> workers(String zone) {
      return workers;
    }

    @Override
    public List<Roster> rosters(String zone) {
      return Stream.concat(replaced.stream(), Stream.of(roster)).toList();
    }

    @Override
    public void tellItself(Site site) {
      tell(List.of(site.getName()), site);
    }

    @Override
    public void tell(List<String> listeners, Site site) {
      assertThat(Descriptions.isSigned(site)).isTrue();
      for (String listener : listeners) {
        Site old = description(listener);
        assertThat(Trust.of(old).accepts(credentials().getFirst())).isTrue();
        assertThat(site.equals(old) || site.getVersion() > old.getVersion()).isTrue();
        if (!stopped.contains(listener)) {
          write(() -> known.put(listener, site));
        }
      }
      for (String listener : listeners) {
        if (stopped.contains(listener)) {
          throw new ChangeException("%s is left out", listener);
        }
      }
    }

    @Override
    public List<String> offer(List<String> listeners, Site site) {
      tell(listeners.stream().filter(it -> !stopped.contains(it)).toList(), site);
      return listeners.stream().filter(stopped::contains).toList();
    }

    @Override
    public long install(Roster next, boolean acceptsRisk) {
      if (refusesRosters) {
        throw new ChangeException("refused");
      }
      assertThat(next.note().equals(roster.note()) || next.version() > roster.version()).isTrue();
      write(() -> {
        replaced.add(roster);
        roster = next;
      });
      return 0;
    }

    @Override
    public boolean has(String site, Roster wanted) {
      return roster.version() >= wanted.version();
    }

    @Override
    public List<Replica> askReplicas(Site site) {
      return site.getReplicasList().stream().map(it -> answer(it.getNumber())).toList();
    }

    private Replica answer(int number) {
      if (dead.contains(number)) {
        return new Replica(number, null, "is down");
      }
      List<String> keys = SigningKeys.list(new SiteDirectory(zone).replica(number));
      if (number == 1 && silentAnswers-- > 0) {
        var silent = said.toBuilder().setNumber(number).setSigningProblem("no answer");
        silent.addSigningKeys(keys.getFirst()).addKeysOnTrial(keys.getLast());
        return new Replica(number, silent.build(), "");
      }
      return new Replica(
          number,
          said.toBuilder()
              .setNumber(number)
              .addAllUnheard(unheard.getOrDefault(number, List.of()))
              .addAllSigningKeys(keys)
              .build(),
          "");
    }

    @Override
    public List<Replica> askStrictly(Site site) {
      return askReplicas(site);
    }

    @Override
    public <T> T poll(Supplier<T> question, Predicate<T> isFinal) {
      return Stream.generate(question).limit(10).filter(isFinal).findFirst().orElseGet(question);
    }

    @Override
    public void await(Supplier<Optional<String>> obstacle) {
      obstacle
          .get()
          .ifPresent(why -> {
            throw new ChangeException("%s", why);
          });
    }
  }
}
