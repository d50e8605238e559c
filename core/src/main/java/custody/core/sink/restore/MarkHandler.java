package custody.core.sink.restore;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.ListPaymentsRequest;
import custody.api.Losses;
import custody.api.Mark;
import custody.api.Marks;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Host;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.log.JudgeMark;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Checks the mark on each request of a zone or a worker, and puts one on each reply (R14). */
public final class MarkHandler {
  private static final int STRANGER_MS = 10_000;
  private static final int MAX_STRANGERS = 32;
  private static final String JUDGING = "the sink is looking for a caller's mark in its log";

  private final MarkChain history;
  private final Proposals<Reply.Builder> proposals;
  private final Host host;
  private final ByteString secret;
  private final BooleanSupplier hasResumed;
  private final Map<String, Long> strangersSeenMs = new TreeMap<>();
  private boolean judging;

  /** The secret becomes the key of the shard's marks, if it has none. */
  public MarkHandler(
      MarkChain history,
      Proposals<Reply.Builder> proposals,
      Host host,
      ByteString secret,
      BooleanSupplier hasResumed) {
    this.hasResumed = hasResumed;
    this.history = history;
    this.proposals = proposals;
    this.host = host;
    this.secret = secret;
  }

  /** Call it as the shard resumes. So a shard that has no key has never given a mark. */
  void begin() {
    if (!history.hasBegun()) {
      proposals.submit(Command.newBuilder().setStartMarks(secret));
    }
  }

  /** Returns the request without its mark, or throws {@link Refused} if it must not be served. */
  public Request admit(Caller caller, Request request) {
    // Until the shard halts, an auditor may show it a zone's mark.
    boolean checked = holdsMarks(caller) || history.halted().isEmpty();
    if (checked
        && !isInHistoryOrRecoverable(caller.toString(), request.getMark())
        && holdsMarks(caller)) {
      forgetOldStrangers();
      if (strangersSeenMs.size() < MAX_STRANGERS) {
        strangersSeenMs.put(caller.toString(), host.monotonicMs());
      }
      String why =
          "this sink never gave the caller's mark: it was founded anew, or restored from before its first mark";
      // A worker that is not told to wait says that it cannot pay, and its jobs go to another.
      throw caller.role() == Caller.Role.WORKER ? Refused.notNow(why) : Refused.unavailable(why);
    }
    if (judging && holdsMarks(caller)) {
      throw Refused.unavailable(JUDGING);
    }
    if (history.halted().isEmpty()) {
      checkReader(caller, request.getListPayments());
    }
    return request.hasMark() ? request.toBuilder().clearMark().build() : request;
  }

  /**
   * A reader's mark halts a restored shard. After any recovery it may be from a rehearsal on a copy
   * of the log, so {@code PaymentReads} then only refuses that reader.
   */
  private void checkReader(Caller caller, ListPaymentsRequest list) {
    if (!list.getAllowIncomplete()
        && !history.wasRecovered()
        && Marks.recovery(list.getMark()) == 0) {
      var _ = isInHistory("the reader " + caller, list.getMark());
    }
  }

  /** As {@link #isInHistory}, for a zone or a worker. A recovery asks those what it has lost. */
  public boolean isInHistoryOrRecoverable(String holder, Mark mark) {
    history.requireRunning();
    return (history.predatesRecovery(mark) && history.gave(mark)) || isInHistory(holder, mark);
  }

  /**
   * Returns false for a mark that this shard never gave, and throws {@link Refused} for one that it
   * has lost. What is applied is committed, so only the second needs the log to judge it.
   */
  public boolean isInHistory(String holder, Mark mark) {
    history.requireRunning();
    if (mark.getPosition() == 0 || history.contains(mark)) {
      return true;
    }
    if (!history.gave(mark)) {
      return false;
    }
    if (!judging) {
      judging = true;
      var shown = JudgeMark.newBuilder().setMark(mark).setShownBy(holder);
      // A deposed leader lacks its successor's marks, and even an uncommitted entry condemns a log.
      host.afterBarrier(
          () -> proposals.submit(Command.newBuilder().setJudgeMark(shown), _ -> judging = false));
    }
    throw Refused.unavailable(JUDGING);
  }

  /**
   * A shard that has lost all of its data has lost the key of its marks too, so it cannot halt. It
   * can only see that callers hold marks which it never gave, and must not tell readers that it is
   * empty.
   */
  public void requireNoStrangers(Caller caller) {
    forgetOldStrangers();
    if (!holdsMarks(caller) && !strangersSeenMs.isEmpty()) {
      throw Refused.dataLoss(
          "the sink is empty, but " + Losses.ofStrangers(strangersSeenMs.keySet()));
    }
  }

  /** Whether it has been shown a mark that it seems to have lost, and so is about to halt. */
  boolean isJudging() {
    return judging;
  }

  public Answer answer(Caller caller, Request request, Answer answer) {
    return answer.through(reply -> answer.caller().accept(complete(caller, request, reply)));
  }

  private Reply complete(Caller caller, Request request, Reply reply) {
    if (reply.hasGetHeads() && !history.halted().isEmpty()) {
      return reply.toBuilder().setGetHeads(reply.getGetHeads().toBuilder().setHalted(true)).build();
    }
    if (reply.hasGetSink()) {
      forgetOldStrangers();
      var info = reply.getGetSink().toBuilder().setHalted(history.halted());
      // Any site's auditor could make a mark up, so only that auditor hears of it.
      Mark shown = request.getMark();
      if (shown.getPosition() != 0 && !history.gave(shown)) {
        info.addStrangers(caller.toString());
      }
      return reply.toBuilder().setGetSink(info.addAllStrangers(strangersSeenMs.keySet())).build();
    }
    // A restored shard's mark must not displace the one that exposes it.
    boolean served =
        (!reply.hasRefusal() || history.predatesRecovery(request.getMark()))
            && history.halted().isEmpty();
    return holdsMarks(caller) && served && history.hasBegun() && hasResumed.getAsBoolean()
        ? reply.toBuilder().setMark(history.newest()).build()
        : reply;
  }

  private void forgetOldStrangers() {
    strangersSeenMs.values().removeIf(seenMs -> host.monotonicMs() - seenMs > STRANGER_MS);
  }

  private static boolean holdsMarks(Caller caller) {
    return caller.role() == Caller.Role.PEER || caller.role() == Caller.Role.WORKER;
  }
}
