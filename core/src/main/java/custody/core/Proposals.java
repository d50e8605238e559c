package custody.core;

import static com.google.common.base.Verify.verify;

import custody.core.log.Command;
import custody.core.log.Piece;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * Packs waiting commands into log entries, and tells each proposer its result.
 *
 * @param <R> the result of applying a command
 */
public final class Proposals<R> {
  static final int ENTRIES_IN_FLIGHT = 4;

  private static final int MOST_ENTRIES_IN_FLIGHT = 16;
  private static final int ENTRY_BYTES = 768 << 10;
  private static final int BACKLOG_BYTES = 32 << 20;

  /** An entry this full takes no bulk command: the two together could pass the log's limit. */
  private static final int SHARED_BYTES = 2 << 20;

  /** How long an unhurried command waits for an entry to ride in. */
  private static final int LINGER_MS = 1000;

  /**
   * @param jobs how many it may add to a zone
   */
  private record Proposal<R>(Command command, int jobs, Consumer<R> applied, boolean needsNext) {}

  /** What is kept of a command in flight. */
  private record Proposed<R>(int bytes, int jobs, Consumer<R> applied) {}

  private final Host host;
  private final Supplier<Format> format;
  private final Line ordered = new Line();
  private final Line bulk = new Line();
  private final Gathering gathering;

  // A listener for each command in flight, and a flag for each entry.
  private final Queue<Proposed<R>> proposed = new ArrayDeque<>();
  private final Queue<Boolean> inFlightHasBulk = new ArrayDeque<>();
  private int entriesInFlight = ENTRIES_IN_FLIGHT;
  private int bulkEntriesInFlight;
  private long dueMs = Long.MAX_VALUE;
  private boolean hasNewCommand;
  private long unappliedBytes;
  private long unappliedJobs;

  /** Each entry states the format that the site has when it is proposed. */
  public Proposals(Host host, Supplier<Format> format) {
    this(host, format, () -> 1);
  }

  /** For a zone, whose moves can wait when CPU is scarce. The sink's payments cannot. */
  public Proposals(Host host, Supplier<Format> format, DoubleSupplier lastingSlowdown) {
    this.host = host;
    this.format = format;
    this.gathering = new Gathering(host, lastingSlowdown);
  }

  public void submit(Command.Builder command, Consumer<R> applied) {
    ordered.add(command.build(), applied);
    dueMs = Long.MIN_VALUE;
    hasNewCommand = true;
  }

  public void submit(Command.Builder command) {
    submit(command, _ -> {});
  }

  /** Submits two small commands, which will be in one entry. The result is the second's. */
  public void submitTogether(Command.Builder first, Command.Builder second, Consumer<R> applied) {
    submitWithNext(first);
    submit(second, applied);
  }

  /** Submits a small command, which will be in one entry with the one that is submitted next. */
  public void submitWithNext(Command.Builder command) {
    ordered.add(new Proposal<>(command.build(), /* jobs= */ 0, _ -> {}, /* needsNext= */ true));
  }

  /** Submits a command that nobody is waiting for. It keeps its place in the order. */
  public void submitUnhurried(Command.Builder command, Consumer<R> applied) {
    ordered.add(command.build(), applied);
    dueMs = Math.min(dueMs, host.monotonicMs() + LINGER_MS);
  }

  /** Submits a command that the other kinds may overtake, so that a backlog delays only itself. */
  public void submitBulk(Command.Builder command, Consumer<R> applied) {
    Command whole = command.build();
    List<Piece> pieces = Cutting.piecesOf(whole);
    if (pieces.isEmpty()) {
      bulk.add(whole, applied);
    }
    for (Piece piece : pieces) {
      Command part = Command.newBuilder().setPiece(piece).build();
      if (piece.getLast()) {
        bulk.add(new Proposal<>(part, jobsAddedBy(whole), applied, /* needsNext= */ false));
      } else {
        bulk.add(part, _ -> {});
      }
    }
  }

  private static int jobsAddedBy(Command command) {
    return (command.hasCreate() ? 1 : 0)
        + command.getReceive().getEnvelopes().getParcelsCount()
        + command.getTakeover().getWrite().getJobsCount();
  }

  long unappliedBytes() {
    return unappliedBytes;
  }

  /** How many jobs the commands that have yet to be applied may add to a zone. */
  public long unappliedJobs() {
    return unappliedJobs;
  }

  /** Whether so much is waiting that new work should be refused. */
  public boolean isBacklogged() {
    return ordered.bytes > BACKLOG_BYTES;
  }

  /** Whether the commands that keep their order already fill the next entry. */
  public boolean hasFullEntry() {
    return ordered.bytes >= ENTRY_BYTES;
  }

  /** Replicas that are far apart need more than the usual number, which is also the least. */
  public void setEntriesInFlight(long entries) {
    entriesInFlight = Math.clamp(entries, ENTRIES_IN_FLIGHT, MOST_ENTRIES_IN_FLIGHT);
  }

  public boolean isBulkBacklogged() {
    return bulk.bytes > BACKLOG_BYTES;
  }

  /** Whether commands will gather for long yet, since the machine is starved of CPU. */
  public boolean isNextEntryFarOff() {
    return gathering.isFarFromOver();
  }

  public void flush() {
    if (hasNewCommand) {
      hasNewCommand = false;
      gathering.onTurnWithCommands();
    }
    while (isBulkEntryDue() || isOrderedEntryDue()) {
      var commands = new ArrayList<Command>();
      boolean withBulk = ordered.takeInto(commands) <= SHARED_BYTES && isBulkEntryDue();
      if (withBulk) {
        bulk.takeInto(commands);
        bulkEntriesInFlight++;
      }
      if (ordered.waiting.isEmpty()) {
        dueMs = Long.MAX_VALUE;
      }
      gathering.onProposed();
      inFlightHasBulk.add(withBulk);
      host.propose(Committed.entry(format.get(), host.wallMs(), commands));
    }
  }

  /**
   * Few entries are in flight, so that commands gather for the next. A backlog that already fills
   * one gains nothing by that, and may have twice as many.
   */
  private boolean isBulkEntryDue() {
    int places = entriesInFlight * (bulk.bytes >= ENTRY_BYTES && bulk.wholeCommands > 1 ? 2 : 1);
    return !bulk.waiting.isEmpty()
        && inFlightHasBulk.size() < places
        && bulkEntriesInFlight < places - 1;
  }

  /** One place is kept from bulk commands, so that an urgent one seldom waits. */
  private boolean isOrderedEntryDue() {
    return inFlightHasBulk.size() < Math.max(entriesInFlight, bulkEntriesInFlight + 1)
        && (hasFullEntry() || (!ordered.waiting.isEmpty() && hasWaitedEnough(host.monotonicMs())));
  }

  private boolean hasWaitedEnough(long nowMs) {
    return dueMs <= nowMs && gathering.isOver(nowMs);
  }

  /** Takes the results of the oldest entry in flight, in the order of its commands. */
  public void onApplied(List<R> results) {
    if (inFlightHasBulk.remove()) {
      bulkEntriesInFlight--;
    }
    for (R result : results) {
      Proposed<R> command = proposed.remove();
      unappliedBytes -= command.bytes();
      unappliedJobs -= command.jobs();
      command.applied().accept(result);
    }
  }

  public void checkInvariants() {
    verify(proposed.isEmpty() == inFlightHasBulk.isEmpty(), "each proposer waits for an entry");
    verify(
        bulkEntriesInFlight == Collections.frequency(inFlightHasBulk, true),
        "the bulk count equals its entries");
    verify(
        ordered.waiting.isEmpty() || dueMs != Long.MAX_VALUE, "a waiting command is due some time");
    verify(
        unappliedBytes
            == ordered.bytes + bulk.bytes + proposed.stream().mapToLong(Proposed::bytes).sum(),
        "the disk that is reserved equals the unapplied commands");
    ordered.checkInvariants();
    bulk.checkInvariants();
  }

  private final class Line {
    final Queue<Proposal<R>> waiting = new ArrayDeque<>();
    long bytes;

    /** Counts a command's pieces as one. */
    int wholeCommands;

    void add(Command command, Consumer<R> applied) {
      add(new Proposal<>(command, jobsAddedBy(command), applied, /* needsNext= */ false));
    }

    void add(Proposal<R> proposal) {
      waiting.add(proposal);
      bytes += proposal.command().getSerializedSize();
      unappliedBytes += proposal.command().getSerializedSize();
      unappliedJobs += proposal.jobs();
      wholeCommands += isUnfinished(proposal.command()) ? 0 : 1;
    }

    void checkInvariants() {
      long sum = 0;
      for (Proposal<R> proposal : waiting) {
        sum += proposal.command().getSerializedSize();
      }
      verify(sum == bytes, "a backlog equals its commands");
    }

    private static boolean isUnfinished(Command command) {
      return command.hasPiece() && !command.getPiece().getLast();
    }

    /** Returns the bytes taken. */
    long takeInto(List<Command> commands) {
      long before = bytes;
      boolean needsNext = false;
      while ((before - bytes < ENTRY_BYTES || needsNext) && !waiting.isEmpty()) {
        Proposal<R> next = waiting.remove();
        needsNext = next.needsNext();
        commands.add(next.command());
        proposed.add(
            new Proposed<>(next.command().getSerializedSize(), next.jobs(), next.applied()));
        bytes -= next.command().getSerializedSize();
        if (!isUnfinished(next.command())) {
          wholeCommands--;
        } else if (wholeCommands == 1) {
          // A lone big state goes a piece at a time, which keeps other moves quick. A backlog
          // behind it would then move at a third of a link's speed.
          break;
        }
      }
      return before - bytes;
    }
  }
}
