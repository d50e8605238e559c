package custody.simulator;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.GetRecordsRequest;
import custody.api.ListJobsRequest;
import custody.api.ListRecordsRequest;
import custody.api.ListTransfersRequest;
import custody.api.MoveReply;
import custody.api.Policy;
import custody.api.Request;
import custody.core.Store;
import java.util.ArrayList;
import java.util.List;

/** The things that operators ask for in a seeded run. */
final class Workload {
  private static final List<String> REGIONS = List.of("eu", "us");
  private static final List<String> RULES =
      List.of(
          "",
          "",
          "",
          "labels.region == 'eu'",
          "labels.region == 'us'",
          "from != 'z1'",
          "to != 'z2'");

  private final World world;
  private final Dice dice;
  private final List<String> jobs = new ArrayList<>();
  private final List<String> liveJobs = new ArrayList<>();
  private final List<String> keys = new ArrayList<>();
  private boolean hasVersions;
  private boolean stopped;

  Workload(World world) {
    this.world = world;
    this.dice = world.dice;
  }

  /** Besides moves, which every run has. */
  List<Runnable> kinds() {
    return List.of(
        this::create,
        this::createTwice,
        this::retire,
        this::abort,
        this::abort,
        this::repeat,
        this::tour,
        this::setPolicy,
        this::drain,
        this::updateDrain,
        this::reopen,
        this::rotateKeys,
        this::read);
  }

  /** Every zone ends up accepting every version, so that none is a reason to leave a job. */
  void stop() {
    stopped = true;
    if (hasVersions) {
      world.zones().forEach(this::acceptVersions);
    }
  }

  void create() {
    jobs.add("job-" + jobs.size());
    createIn(anyZone(), jobs.getLast());
  }

  void createLive() {
    jobs.add("job-" + jobs.size());
    liveJobs.add(jobs.getLast());
    int periodMs = dice.percent(30) ? 3_600_000 : dice.spread(500, 8000);
    anyZone().operator.createLive(jobs.getLast(), dice.pick(REGIONS), periodMs, usualStateBytes());
  }

  /** Every second job has a state that a drain does not log (R18). */
  private int usualStateBytes() {
    return jobs.size() % 2 == 0 ? Store.LEAST_LARGE_BYTES : PayingJob.SMALL;
  }

  List<Runnable> kindsForLiveJobs() {
    return List.of(this::send, this::send, this::send, this::send, this::pause, this::query);
  }

  /** Some keys are old ones, as from a client that never heard its answer. */
  private void send() {
    var sent = new ArrayList<String>();
    for (int count = dice.spread(1, 4); count > 0; count--) {
      String order = dice.pick(List.of("", "", "", "", ListeningJob.SLEEP, ListeningJob.DELAY));
      keys.add("secret-" + keys.size() + (dice.percent(1) ? ListeningJob.END : order));
      sent.add(dice.percent(20) ? dice.pick(keys) : keys.getLast());
    }
    String job = dice.pick(liveJobs);
    holderOf(job).operator.live().send(job, sent);
  }

  private void pause() {
    String job = dice.pick(jobs);
    holderOf(job).operator.live().setPaused(job, dice.percent(50));
  }

  /** Each zone accepts the new versions in its own time, so moves and upgrades meet refusals. */
  List<Runnable> deployVersions() {
    for (SimulatedZone zone : world.zones()) {
      zone.deployNextVersion();
      zone.deployNextVersion();
    }
    hasVersions = true;
    return List.of(() -> acceptVersions(anyZone()), this::upgrade, this::upgrade);
  }

  private void acceptVersions(SimulatedZone zone) {
    Operator operator = zone.operator;
    operator.versionOfNewJobs = dice.between(0, 2);
    operator.acceptLaterVersions();
  }

  private void upgrade() {
    String job = dice.pick(jobs);
    holderOf(job).operator.live().upgrade(job, dice.between(2, 3));
  }

  private void query() {
    String job = dice.pick(jobs);
    holderOf(job).operator.live().query(job);
  }

  private void createTwice() {
    create();
    createIn(anyZone(), dice.percent(70) ? jobs.getLast() : dice.pick(jobs));
  }

  private void createIn(SimulatedZone zone, String job) {
    int steps = dice.percent(15) ? dice.spread(1, 30) : PayingJob.FOR_EVER;
    int periodMs = dice.percent(3) ? 50 : dice.percent(20) ? 3_600_000 : dice.spread(500, 4000);
    // Past 8 KiB a state takes the bulk lane.
    int stateBytes = periodMs > 1000 && dice.percent(5) ? 100_000 : usualStateBytes();
    zone.operator
        .create(job, dice.pick(REGIONS), periodMs, steps, stateBytes)
        .then(reply ->
            world.trace.reachIf(
                reply.hasCreateJob() && !reply.getCreateJob().getCreated(),
                Rarity.CREATE_LOST_RACE));
  }

  void move() {
    move(dice.pick(jobs));
  }

  /** Mostly asks the right zone for the right epoch, as a client that has just looked would. */
  private void move(String job) {
    SimulatedZone zone = holderOf(job);
    long epoch = zone.view().head(job).getEpoch() + (dice.percent(5) ? dice.between(-1, 1) : 0);
    zone.operator.move(job, Math.max(epoch, 1), anyZone().name, dice.spread(100, 20_000));
  }

  /** Moves one job on as soon as it arrives anywhere, whether or not the last move was answered. */
  private void tour() {
    tour(dice.pick(jobs), 0, dice.spread(10, 200));
  }

  private void tour(String job, long movedEpoch, int looks) {
    long epoch = holderOf(job).view().head(job).getEpoch();
    if (!stopped && looks > 0) {
      if (epoch > movedEpoch || dice.percent(10)) {
        move(job);
      }
      world.time.after(50, () -> tour(job, Math.max(epoch, movedEpoch), looks - 1));
    }
  }

  /** Every zone that holds the job, on whichever branch, moves it on as soon as it can. */
  void tourEveryBranch(int looks) {
    String job = jobs.getFirst();
    if (!stopped && looks > 0) {
      for (SimulatedZone zone : world.zones()) {
        if (zone.view().holds(job) && dice.percent(40)) {
          zone.operator.move(job, anyZone().name);
        }
        zone.operator.getJob(job);
      }
      world.time.after(200, () -> tourEveryBranch(looks - 1));
    }
  }

  private void retire() {
    String job = dice.pick(jobs);
    holderOf(job).operator.retire(job);
  }

  private void abort() {
    SimulatedZone zone = anyZone();
    List<String> sealed = jobs.stream().filter(job -> zone.view().isUnsettled(job)).toList();
    zone.operator.abort(dice.pick(sealed.isEmpty() ? jobs : sealed));
  }

  private void repeat() {
    Call earlier = dice.pick(world.calls);
    boolean answered = earlier.isAnswered();
    Call again = earlier.again();
    world.calls.add(again);
    again.then(reply ->
        world.trace.reachIf(
            answered && reply.getMove().getOutcome() == MoveReply.Outcome.DONE,
            Rarity.ANSWERED_FROM_HISTORY));
  }

  private void setPolicy() {
    anyZone()
        .operator
        .setPolicy(
            Policy.newBuilder()
                .setEnter(dice.pick(RULES))
                .setLeave(dice.percent(30) ? dice.pick(RULES) : "")
                .setStay(dice.pick(RULES)));
  }

  private void drain() {
    SimulatedZone zone = anyZone();
    Operator operator = zone.operator;
    var plan =
        DrainPlan.newBuilder()
            .setId("drain-" + operator.nextRequestId())
            .setPerMinute(dice.percent(50) ? 0 : dice.spread(120, 6000));
    if (dice.percent(50)) {
      plan.putLabels("region", dice.pick(REGIONS));
    }
    if (dice.percent(30)) {
      plan.addTo(anyZone().name);
    }
    plan.setToStandbys(!zone.view().standbysOf(zone.name).isEmpty() && dice.percent(70));
    operator.drain(plan).then(_ -> operator.watchDrain(plan.getId()));
  }

  /** Gives a zone some big jobs and drains it, with troubles while their states go ahead. */
  void drainBigJobs(List<Runnable> troubles) {
    SimulatedZone zone = anyZone();
    String region = dice.pick(REGIONS);
    reopen();
    for (int count = dice.spread(1, 8); count > 0; count--) {
      jobs.add("job-" + jobs.size());
      int periodMs = dice.spread(1000, 20_000);
      int bytes = dice.spread(9000, 100_000);
      zone.operator.create(jobs.getLast(), region, periodMs, PayingJob.FOR_EVER, bytes);
    }
    var plan = DrainPlan.newBuilder().setId("drain-" + zone.operator.nextRequestId());
    int startMs = dice.between(1000, 3000);
    unlessStopped(startMs, () -> zone.operator.drain(plan.putLabels("region", region)));
    List<Runnable> own = List.of(this::updateDrain, this::setPolicy, this::abort, this::move);
    for (int count = dice.between(0, 3); count > 0; count--) {
      unlessStopped(startMs + dice.spread(20, 1500), dice.pick(dice.percent(50) ? own : troubles));
    }
  }

  private void unlessStopped(int afterMs, Runnable action) {
    world.time.after(
        afterMs,
        () -> {
          if (!stopped) {
            action.run();
          }
        });
  }

  private void updateDrain() {
    SimulatedZone zone = anyZone();
    List<DrainInfo> drains = zone.view().drains();
    if (!drains.isEmpty()) {
      zone.operator.updateDrain(
          dice.pick(drains).getPlan().getId(),
          dice.pick(
              List.of(DrainInfo.State.PAUSED, DrainInfo.State.RUNNING, DrainInfo.State.CANCELLED)));
    }
  }

  private void reopen() {
    world.zones().stream()
        .filter(zone -> zone.view().isClosed())
        .forEach(zone -> zone.operator.reopen());
  }

  private void rotateKeys() {
    anyZone().operator.rotateKeys();
  }

  private void read() {
    Operator operator = anyZone().operator;
    String job = dice.pick(jobs);
    operator.getJob(job);
    operator.getZone();
    operator.call(
        Request.newBuilder().setListJobs(ListJobsRequest.newBuilder().setWithoutSink(true)));
    operator.call(Request.newBuilder().setListTransfers(ListTransfersRequest.getDefaultInstance()));
    operator.call(Request.newBuilder().setListRecords(ListRecordsRequest.getDefaultInstance()));
    operator.call(
        Request.newBuilder()
            .setGetRecords(GetRecordsRequest.newBuilder().addJobs(job).setWithCopies(true)));
  }

  SimulatedZone holderOfFirstJob() {
    return holderOf(jobs.getFirst());
  }

  private SimulatedZone holderOf(String job) {
    return world.zones().stream()
        .filter(zone -> zone.view().holds(job))
        .findFirst()
        .orElseGet(this::anyZone);
  }

  private SimulatedZone anyZone() {
    return dice.pick(world.zones());
  }
}
