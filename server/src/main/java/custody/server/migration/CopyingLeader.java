package custody.server.migration;

import custody.api.Caller;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Committed;
import custody.core.Format;
import custody.core.Host;
import custody.core.Leader;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.migration.LedgerCopy;
import custody.server.postgres.Connector;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Refuses every call while it copies the database, and then hands its term to the real leader. */
final class CopyingLeader implements Leader {
  private final LedgerCopy copy;
  private final Consumer<Committed> state;
  private final Supplier<Leader> newSuccessor;
  private final Proposals<Command> proposals;
  private final @Nullable DatabaseCopier copier;
  private final Host host;
  private volatile @Nullable Leader successor;

  CopyingLeader(
      LedgerCopy copy,
      Consumer<Committed> state,
      @Nullable Connector connector,
      Host host,
      Executor loop,
      Supplier<Leader> newSuccessor) {
    this.copy = copy;
    this.state = state;
    this.host = host;
    this.newSuccessor = newSuccessor;
    proposals = new Proposals<>(host, () -> Format.V4);
    copier = connector == null ? null : new DatabaseCopier(copy, proposals, connector, loop);
  }

  @Override
  public void onRequest(Caller caller, Request request, Answer answer) {
    if (successor != null) {
      successor.onRequest(caller, request, answer);
    } else {
      answer.send(Refused.unavailable(reason()).reply());
    }
  }

  private String reason() {
    String problem =
        copier == null
            ? "give every replica the setting ledger that it had"
            : copier.task().problem();
    return "the sink must first copy its ledger from its database"
        + (problem.isEmpty()
            ? ", and has %d payments so far".formatted(copy.ledger().totals().getPayments())
            : ", and cannot: " + problem);
  }

  @Override
  public void apply(Committed entry) {
    if (successor != null) {
      successor.apply(entry);
      return;
    }
    state.accept(entry);
    proposals.onApplied(entry.commands());
    if (!copy.isUnfinished()) {
      successor = newSuccessor.get();
    }
  }

  @Override
  public void tick() {
    if (successor != null) {
      successor.tick();
    } else if (copier != null) {
      copier.task().tick(host.monotonicMs());
    }
  }

  /** Whether the copy has failed for so long that another replica should try. For any thread. */
  boolean keepsFailing() {
    return successor == null && copier != null && copier.task().keepsFailing();
  }

  @Override
  public void flush() {
    if (successor != null) {
      successor.flush();
    } else {
      proposals.flush();
    }
  }

  @Override
  public void close() {
    if (copier != null) {
      copier.close();
    }
    if (successor != null) {
      successor.close();
    }
  }
}
