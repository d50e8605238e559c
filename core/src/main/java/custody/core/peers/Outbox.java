package custody.core.peers;

import com.google.protobuf.MessageLite;
import custody.core.Host;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedCollection;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs items into calls, and sends each item until an answer has dealt with it. Items are packed
 * afresh each time, so what was lost in many small calls goes again in a few big ones.
 *
 * @param <T> an item
 * @param <M> a call
 * @param <A> its answer
 */
public final class Outbox<T, M extends MessageLite, A> {
  /** How long a flush works on a backlog before the leader attends to its other work. */
  public static final int TURN_MS = 5;

  static final int RETRY_MS = 250;

  /** A call, its items, and what takes its answer and says whether that has dealt with them all. */
  public record Letter<T, M, A>(M call, List<T> items, Predicate<A> onAnswer) {}

  /** Makes letters. */
  public interface Packer<T, M, A> {
    /**
     * Takes one call's items from the head of the line, and drops any that no longer need sending.
     * Returns null if none can go yet.
     */
    @Nullable Letter<T, M, A> pack(SequencedCollection<T> line);
  }

  private final Host host;
  private final Supplier<Channel<M, A>> channel;
  private final Packer<T, M, A> packer;
  private final Deque<T> fresh = new ArrayDeque<>();

  /** Sets, since a cut gives several reasons to send an item again and one copy serves them all. */
  private final SequencedSet<T> again = new LinkedHashSet<>();

  private final SequencedSet<T> later = new LinkedHashSet<>();
  private long retryAtMs;
  private boolean isAgainsTurn;

  public Outbox(Host host, Supplier<Channel<M, A>> channel, Packer<T, M, A> packer) {
    this.host = host;
    this.channel = channel;
    this.packer = packer;
  }

  public void add(T item) {
    fresh.add(item);
  }

  /** Adds an item to the line that new ones need not wait behind. */
  public void addAgain(T item) {
    again.add(item);
  }

  public void addLater(T item) {
    if (later.isEmpty()) {
      retryAtMs = host.monotonicMs() + RETRY_MS;
    }
    later.add(item);
  }

  public void flush() {
    if (fresh.isEmpty() && again.isEmpty() && later.isEmpty()) {
      return;
    }
    long nowMs = host.monotonicMs();
    if (!later.isEmpty() && nowMs >= retryAtMs) {
      again.addAll(later);
      later.clear();
    }
    if (channel.get().isFull()) {
      // What piles up behind a cut must not hold up what comes after it.
      again.addAll(fresh);
      fresh.clear();
    }
    while (channel.get().isOpen() && sendNext()) {
      if (host.monotonicMs() >= nowMs + TURN_MS) {
        host.askForTurn();
        return;
      }
    }
  }

  /** New items and old ones take turns, so that neither can keep the other waiting. */
  private boolean sendNext() {
    if (channel.get().carriesAbandoned()) {
      return sendFrom(fresh);
    }
    if (isAgainsTurn && sendFrom(again)) {
      isAgainsTurn = false;
      return true;
    }
    isAgainsTurn = sendFrom(fresh);
    return isAgainsTurn || (!channel.get().isNearlyFull() && sendFrom(again));
  }

  private boolean sendFrom(SequencedCollection<T> line) {
    Letter<T, M, A> letter = line.isEmpty() ? null : packer.pack(line);
    if (letter != null
        && !channel.get().send(letter.call(), outcome(letter.items(), letter.onAnswer()))) {
      letter.items().reversed().forEach(again::addFirst);
    }
    return letter != null;
  }

  private Channel.Outcome<A> outcome(List<T> items, Predicate<A> onAnswer) {
    return new Channel.Outcome<>() {
      @Override
      public void onAnswer(A answer) {
        if (!onAnswer.test(answer)) {
          items.forEach(Outbox.this::addLater);
        }
      }

      @Override
      public void onLost() {
        again.addAll(items);
      }
    };
  }
}
