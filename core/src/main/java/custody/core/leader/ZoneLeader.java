package custody.core.leader;

import custody.api.Caller;
import custody.api.Cosignature;
import custody.api.Federation;
import custody.api.Limits;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.core.Access;
import custody.core.Answer;
import custody.core.Committed;
import custody.core.Inputs;
import custody.core.Leader;
import custody.core.Setting;
import custody.core.log.Command;
import custody.core.queries.Queries;
import custody.core.rows.JobRow;
import custody.core.rows.Transfer;
import custody.core.workers.Workers;
import custody.core.zone.Applied;
import custody.core.zone.Changes;
import custody.core.zone.ZoneState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One term of a zone's leadership: requests, messages, entries and ticks in; proposals, messages
 * and replies out. It starts from the replicated state alone (R4), and this class only routes.
 */
public final class ZoneLeader implements Leader {
  private final Term term;
  private final Links links;
  private final SinkLinks sink;
  private final List<Advancer> advancers;
  private final Workers workers;
  private final Sealer sealer;
  private final Queries queries;
  private final Reception reception;
  private final MoveDesk moves;
  private final JobDesk jobs;
  private final DrainDesk drains;
  private final Evictor evictor;
  private final GovernanceDesk governance;
  private boolean open;

  /**
   * Takes office.
   *
   * @param federation sites to log, if the log has no description of them as new
   * @param foundingRoster the roster to log if there is none yet
   */
  public ZoneLeader(
      long number,
      ZoneState state,
      Federation federation,
      String foundingRoster,
      Map<Setting, Integer> settings,
      ZoneHost host) {
    var latencies = new Latencies();
    term = new Term(number, state, host, settings);
    links = new Links(term);
    sink = new SinkLinks(term, links, Shards.of(federation));
    workers =
        new Workers(number, term.pool(), new WorkersSink(term.jobs(), sink), host::randomBytes);
    advancers =
        sink.all().stream()
            .map(link -> new Advancer(term, sink.shards(), link, this::onSinkAnswer))
            .toList();
    var destinations = new Destinations(term, links, sink);
    sealer = new Sealer(term, links, destinations, workers);
    evictor = new Evictor(term, destinations);
    var catalogue = new Catalogue(term, links, sink, workers, evictor, latencies);
    queries = new Queries(state, host, term.barriers(), catalogue);
    reception = new Reception(term, sink, queries);
    moves = new MoveDesk(term, links, sink, sealer, latencies);
    jobs = new JobDesk(term, sink, catalogue);
    drains = new DrainDesk(term, links, sealer, sink, queries);
    governance = new GovernanceDesk(term, links, queries, reception.arrivals());
    governance.found(
        federation,
        foundingRoster,
        () -> {
          open = true;
          term.barriers().release();
        });
  }

  @Override
  public void onRequest(Caller caller, Request request, Consumer<Reply> reply) {
    var answer = new Answer(request.getId(), reply);
    answer.attempt(() -> {
      Access.check(term.state().name(), caller, request.getCallCase());
      Inputs.atMost("the request", request.getSerializedSize(), Limits.REQUEST_BYTES, "bytes");
      if (open) {
        route(caller, request, answer);
      } else {
        term.barriers().after(answer, () -> route(caller, request, answer));
      }
    });
  }

  private void route(Caller caller, Request request, Answer answer) {
    switch (request.getCallCase()) {
      case MOVE -> moves.move(caller, request.getMove(), answer);
      case CREATE_JOB -> jobs.create(caller, request.getCreateJob(), answer);
      case RETIRE_JOB -> jobs.retire(caller, request.getRetireJob(), answer);
      case START_DRAIN -> drains.start(caller, request.getStartDrain().getPlan(), answer);
      case UPDATE_DRAIN -> drains.update(request.getUpdateDrain(), answer);
      case WATCH_DRAIN -> drains.watch(request.getWatchDrain(), answer);
      case ABORT -> governance.abort(request.getAbort(), answer);
      case SET_POLICY -> governance.setPolicy(caller, request.getSetPolicy(), answer);
      case REOPEN -> governance.reopen(answer);
      case SET_ROSTER -> governance.setRoster(request.getSetRoster(), answer);
      case SET_SITE -> governance.setSite(request.getSetSite(), answer);
      default -> queries.onRequest(caller, request, answer);
    }
  }

  /** Takes a call from another zone's leader, whose name its certificate gave. */
  public void onPeerCall(String zone, PeerCall call, Consumer<PeerAnswer> reply) {
    if (open && term.state().trust().isZone(zone)) {
      reception.onCall(zone, call, reply);
    }
  }

  public void onPeerConnected(String zone, Lane lane) {
    links.to(zone).onConnected(lane);
  }

  /** Does the work on a peer's answer that needs no state. Any thread may call this. */
  public Heard hear(PeerAnswer answer) {
    Heard heard = Heard.of(answer);
    if (heard.verdicts() != null) {
      term.state().trust().checkAhead(heard.verdicts());
    }
    return heard;
  }

  public void onPeerAnswer(String zone, Lane lane, Heard heard) {
    Link link = links.to(zone);
    PeerAnswer answer = heard.answer();
    switch (answer.getAnswerCase()) {
      case PONG -> link.onPong(lane, answer.getPong());
      case VERDICTS -> {
        if (heard.verdicts() != null) {
          link.onVerdicts(heard.verdicts());
        }
      }
      case RELAYED -> {
        if (sink.has(answer.getShard())) {
          sink.get(answer.getShard()).onRelayed(answer.getRelayed());
        }
      }
      case WITNESS -> link.neighbour().onConsistency(answer.getWitness());
      case ANSWER_NOT_SET -> {}
    }
  }

  public void onSinkConnected(int shard) {
    sink.get(shard).onConnected();
  }

  public void onSinkReply(int shard, Reply reply) {
    sink.get(shard).onReply(reply);
  }

  public void onCosignature(long size, Cosignature cosignature) {
    if (open) {
      term.certifier().onCosignature(size, cosignature);
    }
  }

  /** Every replica of the zone can apply entries of this format. */
  public void onCommonFormat(int format) {
    if (format > term.state().format()) {
      term.proposals().submit(Command.newBuilder().setUseFormat(format));
    }
  }

  /** Pass the same {@code stream} with every report that came on it. It must be reliable. */
  public void onWorkerReport(Consumer<WorkerOrders> stream, WorkerReport report) {
    workers.onReport(stream, report);
  }

  public void onWorkerDetached(Consumer<WorkerOrders> stream) {
    workers.onDetached(stream);
  }

  @Override
  public void apply(Committed entry) {
    var changed = new ArrayList<String>();
    var settled = new ArrayList<String>();
    List<Applied> results =
        term.state()
            .apply(
                entry,
                new Changes() {
                  @Override
                  public void onJobChanged(String job) {
                    changed.add(job);
                  }

                  @Override
                  public void onSealed(Transfer transfer) {
                    links.onSealed(transfer);
                  }

                  @Override
                  public void onSettled(Transfer transfer) {
                    links.of(transfer).onSettled(transfer);
                    settled.add(transfer.getSeal().getJob());
                  }
                });
    changed.forEach(job -> advancers.get(sink.shards().indexOf(job)).add(job));
    changed.forEach(workers::review);
    changed.forEach(term.jobs()::onChanged);
    settled.forEach(term.jobs()::onChanged);
    changed.forEach(evictor::onChanged);
    settled.forEach(evictor::onChanged);
    changed.forEach(queries::onChanged);
    term.proposals().onApplied(results);
  }

  private void onSinkAnswer(String job) {
    JobRow row = term.state().jobs().getActive(job);
    if (row.getStanding() == JobRow.Standing.HELD
        || row.getStanding() == JobRow.Standing.DISPUTED) {
      workers.review(job);
    }
    term.jobs().onChanged(job);
  }

  @Override
  public void tick() {
    if (open) {
      term.certifier().tick();
      links.tick();
      sink.all().forEach(SinkLink::tick);
      advancers.forEach(Advancer::tick);
      workers.tick();
      sealer.tick();
      moves.tick();
      drains.tick();
      evictor.tick();
    }
  }

  /** In the order that a move needs them, so that one flush takes it as far as it can go. */
  @Override
  public void flush() {
    if (open) {
      term.certifier().flush();
      links.flush();
      advancers.forEach(Advancer::flush);
      reception.flush();
      jobs.flush();
      sealer.flush();
      drains.flush();
      workers.flush();
    }
    term.proposals().flush();
    term.barriers().flush();
    queries.flush();
  }

  @Override
  public boolean isRushing() {
    return drains.isRushing();
  }
}
