package custody.server.postgres;

import static java.util.Objects.requireNonNull;

import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.api.Caller;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Site;
import custody.core.Answer;
import custody.core.Committed;
import custody.core.Host;
import custody.core.Leader;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.log.LedgerMark;
import custody.core.sink.Shard;
import custody.core.sink.SinkRequests;
import custody.server.Machine;
import custody.server.postgres.Teller.Call;
import custody.server.postgres.Teller.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Hands calls to a {@link Teller}, and holds each reply until the sink's own log has the mark of
 * its transaction. So no caller has heard of a commit whose loss the next leader would not notice.
 */
final class PostgresLeader implements Leader {
  /** Above the bounds of the rules' own queues, so it is met only while the database stalls. */
  private static final int MAX_WAITING_BYTES = 96 << 20;

  private static final int BYTES_PER_CALL = 256;

  private record Waiting(Call call, Consumer<Reply> reply) {
    int bytes() {
      return BYTES_PER_CALL + call.request().getSerializedSize();
    }
  }

  private final Shard shard;
  private final Machine state;
  private final Executor loop;
  private final Proposals<Command> proposals;
  private final Teller teller;
  private final Thread thread;
  private final Map<Long, Waiting> waiting = new HashMap<>();

  /** The roster of each zone's last advance that the database took. */
  private final Map<String, String> rosters = new HashMap<>();

  private long waitingBytes;
  private long calls;
  private List<Site> sitesProposed = List.of();

  PostgresLeader(
      Shard shard,
      Machine state,
      LedgerMark floor,
      Host host,
      Executor loop,
      Function<Consumer<Receipt>, Teller> newTeller) {
    this.shard = shard;
    this.state = state;
    this.loop = loop;
    proposals = new Proposals<>(host);
    teller = newTeller.apply(receipt -> loop.execute(() -> onCommitted(receipt)));
    thread = Thread.ofPlatform().name("ledger").daemon().unstarted(this::runTeller);
    // The sink's name is in its log before it is in the database, which is then never an orphan.
    proposals.submit(Command.newBuilder().setLedgerMark(floor), _ -> thread.start());
  }

  @Override
  public void onRequest(Caller caller, Request request, Consumer<Reply> reply) {
    new Answer(request.getId(), reply)
        .attempt(() -> {
          SinkRequests.check(shard, caller, request);
          String outage = teller.outage();
          if (outage != null) {
            throw Refused.unavailable(
                "the sink cannot use its database, and keeps trying: " + outage);
          }
          if (SinkRequests.isProbe(request, rosters::get)) {
            reply.accept(
                Reply.newBuilder()
                    .setId(request.getId())
                    .setAdvance(AdvanceReply.getDefaultInstance())
                    .build());
            return;
          }
          if (waitingBytes > MAX_WAITING_BYTES) {
            throw Refused.overloaded("calls are waiting for the ledger's database");
          }
          var next = new Waiting(new Call(++calls, caller, request), reply);
          waiting.put(calls, next);
          waitingBytes += next.bytes();
          teller.submit(next.call());
        });
  }

  private void onCommitted(Receipt receipt) {
    var commands = new ArrayList<>(List.of(Command.newBuilder().setLedgerMark(receipt.mark())));
    // After the mark, so that no database that passes it knows less than the replicas do.
    if (!receipt.sites().equals(sitesProposed)) {
      sitesProposed = receipt.sites();
      sitesProposed.forEach(site -> commands.add(Command.newBuilder().setLearnSite(site)));
    }
    Command.Builder last = commands.removeLast();
    commands.forEach(proposals::submit);
    proposals.submit(last, _ -> receipt.replies().forEach(this::answer));
  }

  private void answer(long call, Reply reply) {
    Waiting answered = requireNonNull(waiting.remove(call));
    waitingBytes -= answered.bytes();
    if (reply.hasAdvance()) {
      AdvanceRequest advance = answered.call().request().getAdvance();
      rosters.put(advance.getZone(), advance.getRoster());
    }
    answered.reply().accept(reply);
  }

  @Override
  public void apply(Committed entry) {
    state.follow(entry);
    proposals.onApplied(entry.commands());
  }

  @Override
  public void tick() {}

  @Override
  public void flush() {
    proposals.flush();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runTeller() {
    try {
      teller.run();
    } catch (InterruptedException _) {
      // Deposed.
    } catch (RuntimeException | Error failure) {
      loop.execute(() -> {
        throw failure;
      });
    }
  }
}
