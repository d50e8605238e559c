package custody.simulator;

import com.google.common.collect.Iterables;
import custody.api.CopyAnswer;
import custody.api.CopyCall;
import custody.api.CopyReport;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.JobCopy;
import custody.api.Parcel;
import custody.core.log.Command;
import custody.core.log.PlaceCopies;
import custody.core.log.StoreCopies;
import custody.core.rows.CopyRow;
import custody.core.zone.Rules;
import custody.lineage.Hashes;
import custody.promises.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Changes standby notes at random, and checks what zones do with copies. */
final class StandbyCopies {
  /** A copy that the rules bar may go after this long, though the job has no other. */
  private static final int PATIENCE_MS = 120_000;

  private final World world;
  private final Rules rules = new Rules();

  /** Jobs never stop storing checkpoints, so a copy need only reach the one that was first seen. */
  private final Map<String, Long> stepsAtRest = new HashMap<>();

  StandbyCopies(World world) {
    this.world = world;
  }

  void changeANote() {
    SimulatedZone zone = world.dice.pick(world.zones());
    nameSome(zone, 60);
  }

  /** Names each other zone as a standby, with this chance. */
  void nameSome(SimulatedZone zone, int percent) {
    zone.operator.waitsForCopies = true;
    zone.operator.setStandbys(
        0,
        world.zones().stream()
            .filter(other -> !other.equals(zone) && world.dice.percent(percent))
            .map(other -> other.name)
            .toArray(String[]::new));
  }

  /** Takes the view of the leader that sends it, which may have been deposed. */
  void onSent(String holder, ZoneView view, String to, CopyCall call) {
    for (JobCopy copy : call.getStore().getCopiesList()) {
      Promise.RESIDENCY.require(
          view.mayCopy(view.head(copy.getJob()), to),
          "%s sent %s a copy of %s against its note or the rules",
          holder,
          to,
          copy.getJob());
    }
  }

  void onAnswered(ZoneView holder, String asker, CopyCall call, CopyAnswer answer) {
    for (int i = 0; i < answer.getReportsCount() && world.lineages.isHonest(); i++) {
      String job = call.getReport().getJobs(i);
      Promise.LAST_COPY_KEPT.require(
          answer.getReports(i) != CopyReport.NOT_NEEDED || mayRelease(holder, job, asker),
          "%s was told to erase its copy of %s, which has no other yet",
          asker,
          job);
    }
  }

  private boolean mayRelease(ZoneView holder, String job, String asker) {
    String standby = holder.standbyOf(job);
    Head head = holder.head(job);
    return standby.isEmpty()
        ? holder.standbysFor(head).isEmpty()
            || (world.time.nowMs() > PATIENCE_MS && !holder.mayMove(head, asker))
        : !standby.equals(asker);
  }

  void beforeApply(SimulatedZone zone, Command command) {
    if (command.hasAdoptPolicy()) {
      world.writeOffs.savable.beforeNewPolicy(zone);
    }
    StoreCopies store = command.getStoreCopies();
    for (int i = 0; i < store.getCopiesCount(); i++) {
      JobCopy copy = store.getCopies(i);
      Head job = Head.newBuilder().setKind(store.getKinds(i)).setLabels(store.getLabels(i)).build();
      Promise.RESIDENCY.require(
          world.restoredZones.wasHolder(zone, copy.getJob())
              || world.zones().stream()
                  .map(holder -> holder.name)
                  // A copy that was fetched does not say who holds the job.
                  .filter(holder ->
                      store.getHolder().equals(holder) || store.getHolder().equals(zone.name))
                  .anyMatch(holder ->
                      rules.objectionToEntry(zone.view().policy(), job, holder, zone.name) == null),
          "%s logged a copy of %s, which its policy refuses",
          zone.name,
          copy.getJob());
      Promise.PROTECTED_HAS_COPY.require(
          Hashes.state(copy.getSalt(), copy.getState()).equals(copy.getStateHash()),
          "%s logged a copy of %s that is not whole",
          zone.name,
          copy.getJob());
      CopyRow old = zone.view().copy(copy.getJob());
      world.trace.reachIf(
          old != null && old.getEpoch() == copy.getEpoch() && old.getStep() < copy.getStep(),
          Rarity.COPY_REFRESHED);
    }
    PlaceCopies place = command.getPlaceCopies();
    world.trace.reachIf(
        !place.hasPosition()
            && place.getJobsList().stream().anyMatch(job -> !zone.view().standbyOf(job).isEmpty()),
        Rarity.COPY_WITHDRAWN);
    world.trace.reachIf(
        command.getReceive().getEnvelopes().getParcelsList().stream().anyMatch(Parcel::getFromCopy),
        Rarity.MOVED_WITHOUT_STATE);
    world.trace.reachIf(command.hasEraseCopies(), Rarity.COPY_ERASED);
    world.trace.reachIf(command.getCheckStandby().getLost(), Rarity.STANDBY_LOST_COPIES);
    if (command.hasEraseCopies() || command.hasPlaceCopies()) {
      world.time.after(
          0,
          () ->
              Iterables.concat(command.getEraseCopies().getJobsList(), place.getJobsList())
                  .forEach(this::checkHasCopy));
    }
  }

  private void checkHasCopy(String job) {
    CustodyRecord head = world.books.head(job);
    if (head == null || !world.lineages.isHonest() || world.writeOffs.isLost(head.getZone())) {
      return;
    }
    ZoneView holder = world.zone(head.getZone()).view();
    String standby = holder.standbyOf(job);
    Promise.PROTECTED_HAS_COPY.require(
        standby.isEmpty() || world.zone(standby).view().copy(job) != null,
        "%s counts %s as protected, but %s has no copy",
        head.getZone(),
        job,
        standby);
  }

  /** At rest, each job that can have a copy has exactly one, which follows its checkpoints. */
  Stream<String> misplaced() {
    var problems = new ArrayList<String>();
    for (SimulatedZone zone : world.remainingZones()) {
      ZoneView view = zone.view();
      for (CopyRow copy : view.copies()) {
        if (world.remainingZones().stream()
            .noneMatch(it -> it.view().standbyOf(copy.getJob()).equals(zone.name))) {
          problems.add("%s keeps a needless copy of %s".formatted(zone.name, copy.getJob()));
        }
      }
      for (Head job : view.heads()) {
        if (view.holds(job.getJob()) && !isInPlace(view, job)) {
          problems.add(
              "%s has the copy of %s in '%s'"
                  .formatted(zone.name, job.getJob(), view.standbyOf(job.getJob())));
        }
      }
    }
    return problems.stream();
  }

  private boolean isInPlace(ZoneView holder, Head job) {
    String standby = holder.standbyOf(job.getJob());
    if (standby.isEmpty()) {
      return holder.standbysFor(job).isEmpty();
    }
    CopyRow copy = world.zone(standby).view().copy(job.getJob());
    return holder.standbysFor(job).contains(standby)
        && copy != null
        && copy.getStep()
            >= stepsAtRest.computeIfAbsent(
                job.getJob() + " in " + job.getZone(), _ -> holder.storedStep(job.getJob()));
  }
}
