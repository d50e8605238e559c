package custody.core.queries;

import custody.api.Caller;
import custody.api.Certificate;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.DrainPreview;
import custody.api.GetDrainReply;
import custody.api.GetDrainRequest;
import custody.api.GetJobRequest;
import custody.api.GetZoneRequest;
import custody.api.JobInfo;
import custody.api.Policy;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Request.CallCase;
import custody.api.ZoneInfo;
import custody.core.Answer;
import custody.core.Barriers;
import custody.core.Host;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.queries.Turns.Line;
import custody.core.zone.Drains;
import custody.core.zone.ZoneState;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Answers every call that only reads. A query is counted against its caller, waits until the leader
 * is known to be current, and then takes {@link Turns}.
 */
public final class Queries {
  /** A scan of the whole zone counts as this much, so that a line takes only a few. */
  private static final int SCAN_BYTES = Turns.WAITING_BYTES / 32;

  /** Room for a move with the longest names and reason. */
  private static final int GET_JOB_BYTES = 6 << 10;

  private final ZoneState state;
  private final Host host;
  private final Barriers barriers;
  private final LeaderView leader;
  private final Turns turns;
  private final LabelIndex labels;
  private final Previews previews;
  private final TreeQueries evidence;

  public Queries(ZoneState state, Host host, Barriers barriers, LeaderView leader) {
    this.state = state;
    this.host = host;
    this.barriers = barriers;
    this.leader = leader;
    this.turns = new Turns(host, barriers, state.store());
    this.labels = new LabelIndex(state.jobs());
    this.previews = new Previews(state, leader);
    this.evidence = new TreeQueries(state);
  }

  /** Throws {@link Refused} if the request is bad, or its caller has too many. */
  public void onRequest(Caller caller, Request request, Answer answer) {
    int bytes = request.getSerializedSize();
    boolean ownSite = caller.site().equals(state.name());
    var line = new Line(caller, request.getCallCase());
    var reply = Reply.newBuilder();
    switch (request.getCallCase()) {
      case GET_JOB -> {
        // A move begins with this call, so it waits for no turn.
        GetJobRequest asked = request.getGetJob();
        Inputs.name("the job's id", asked.getJob());
        Inputs.atMost("the request", bytes, GET_JOB_BYTES, "bytes");
        barriers.read(answer, () -> reply.setGetJob(describe(asked, ownSite)));
      }
      case GET_ZONE ->
          turns.read(caller, request, answer, () -> reply.setGetZone(zone(request.getGetZone())));
      case GET_SITES ->
          turns.read(caller, request, answer, () -> state.trust().answer(request.getGetSites()));
      case GET_POLICY ->
          turns.read(caller, request, answer, () -> reply.setGetPolicy(state.policy()));
      case GET_DRAIN -> {
        GetDrainRequest asked = request.getGetDrain();
        String id = Inputs.name("the drain's id", asked.getId());
        if (asked.hasMovedFrom()) {
          turns.work(line, bytes, answer, to -> new MovedPage(state, id, asked.getMovedFrom(), to));
        } else {
          turns.read(
              caller, request, answer, () -> reply.setGetDrain(leftBy(id, asked.getAfter())));
        }
      }
      case LIST_JOBS ->
          turns.work(
              line,
              bytes,
              answer,
              to ->
                  new JobPage(
                      state.jobs(),
                      labels,
                      request.getListJobs(),
                      job -> leader.describe(job, ownSite),
                      to));
      case LIST_TRANSFERS ->
          turns.work(
              line,
              bytes,
              answer,
              to -> new TransferPage(state, leader, request.getListTransfers(), host.wallMs(), to));
      case GET_RECORDS ->
          certified(
              line,
              bytes,
              answer,
              (by, to) ->
                  turns.addAside(line, to, new LineagePage(request.getGetRecords(), by)::read));
      case LIST_RECORDS ->
          certified(
              line,
              bytes,
              answer,
              (by, to) -> turns.addAside(line, to, evidence.list(request.getListRecords(), by)));
      case GET_CONSISTENCY ->
          certified(
              line,
              bytes,
              answer,
              (by, to) ->
                  turns.add(
                      line,
                      to,
                      Work.answering(
                          to, () -> evidence.consistency(request.getGetConsistency(), by))));
      case PREVIEW_DRAIN -> {
        DrainPlan plan = request.getPreviewDrain().getPlan();
        Previews.check(plan);
        turns.work(
            line,
            SCAN_BYTES + bytes,
            answer,
            to ->
                previews.dryRun(
                    plan, state.policy(), preview -> to.send(reply.setPreviewDrain(preview))));
      }
      default -> throw Refused.invalid(state.name() + " does not serve " + request.getCallCase());
    }
  }

  private GetDrainReply.Builder leftBy(String drain, String after) {
    GetDrainReply.Builder page = state.drains().describe(drain, after);
    return page.setDrain(state.transfers().describe(leader.withProgress(page.getDrain())));
  }

  private ZoneInfo.Builder zone(GetZoneRequest asked) {
    ZoneInfo.Builder info = leader.zone();
    if (asked.getWithAllRosters()) {
      info.addAllAllRosters(state.archive().rostersOf(state.name()));
    }
    if (asked.getWithStandbyNotes()) {
      info.addAllStandbyNotes(state.archive().standbyNotes());
    }
    return info;
  }

  private JobInfo describe(GetJobRequest asked, boolean ownSite) {
    JobInfo job = leader.describe(asked.getJob(), ownSite);
    if (state.restoration().isRestored()) {
      job = job.toBuilder().setZoneRestored(true).build();
    }
    if (!asked.hasMove()) {
      return job;
    }
    long epoch = leader.firstEpochOf(asked.getMove().toBuilder().setJob(asked.getJob()).build());
    return job.toBuilder().setMoveEpoch(epoch).build();
  }

  /** Answers with where the plan's jobs would go if the zone had that policy. */
  public void tryPolicy(
      Caller caller,
      DrainPlan plan,
      Policy policy,
      Answer answer,
      Function<DrainPreview.Builder, Reply.Builder> reply) {
    turns.work(
        new Line(caller, CallCase.SET_POLICY),
        SCAN_BYTES,
        answer,
        to -> previews.dryRun(plan, policy, preview -> to.send(reply.apply(preview))));
  }

  /**
   * Counts the jobs that a plan selects, and then goes on with the request, which owes the answer
   * that it is given. A drain of the whole zone gets 0 at once: it is counted as it is applied.
   */
  public void count(
      Caller caller, DrainPlan plan, Answer answer, BiConsumer<DrainInfo, Answer> next) {
    state.routing().checkStandbys(plan);
    if (Drains.takesEverything(plan)) {
      barriers.after(answer, () -> next.accept(DrainInfo.getDefaultInstance(), answer));
    } else {
      turns.work(
          new Line(caller, CallCase.START_DRAIN),
          SCAN_BYTES,
          answer,
          to -> previews.count(plan, total -> to.attempt(() -> next.accept(total, to))));
    }
  }

  /** Serves a query that another package answers, as {@link Turns#work} does. */
  public void work(Caller caller, Request request, Answer answer, Function<Answer, Work> work) {
    turns.work(caller, request, answer, work);
  }

  /** Gives turns to work that has waited for its barrier, and whose caller bounds it. */
  public void inTurns(Caller caller, CallCase call, Answer answer, Work work) {
    turns.add(new Line(caller, call), answer, work);
  }

  /** Call for each job that an entry changed. */
  public void onChanged(String job) {
    labels.onChanged(job);
  }

  /** Call last in each flush. */
  public void flush() {
    turns.runSlice();
  }

  /** The certificate covers everything that was committed before the call. */
  private void certified(
      Line line, int bytes, Answer answer, BiConsumer<Certificate, Answer> next) {
    turns.admit(
        line,
        bytes,
        answer,
        to -> leader.whenCertified(by -> to.attempt(() -> next.accept(by, to))));
  }
}
