package custody.client.deliver;

import custody.api.AnswerForJob;
import custody.api.DelayedJob;
import custody.api.DeliverRequest.Note;
import custody.api.StepOfJob;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * What the sink has yet to log, in the order in which it happened. So the logged place never passes
 * a payment before its answer is logged, or its job is delayed.
 */
final class Notes {
  private static final int ITEMS = 2000;
  private static final int BYTES = 1 << 20;
  private static final int MOST_SEALED = 8;

  private final Deque<Note> sealed = new ArrayDeque<>();
  private Note.Builder open = Note.newBuilder();
  private int openItems;
  private long openBytes;
  private long sealedThrough;

  Notes(long through) {
    sealedThrough = through;
  }

  void add(AnswerForJob answer) {
    open.addAnswers(answer);
    count(answer.getSerializedSize());
  }

  void add(DelayedJob job) {
    open.addDelayed(job);
    count(job.getSerializedSize());
  }

  void addDelivered(StepOfJob inDoubt) {
    open.addDeliveredInDoubt(inDoubt);
    count(inDoubt.getSerializedSize());
  }

  private void count(int bytes) {
    openItems++;
    openBytes += bytes;
  }

  boolean isFull() {
    return openItems >= ITEMS || openBytes >= BYTES;
  }

  /** Ends the present note, with the place that holds once all of it is logged. */
  void seal(long through, boolean evenIfEmpty) {
    if (evenIfEmpty || openItems > 0 || through > sealedThrough) {
      sealed.add(open.setThrough(through > sealedThrough ? through : 0).build());
      sealedThrough = through;
      open = Note.newBuilder();
      openItems = 0;
      openBytes = 0;
    }
  }

  boolean hasSealed() {
    return !sealed.isEmpty();
  }

  Note oldest() {
    return sealed.element();
  }

  /** Whether the oldest note is all that the sink lacks. */
  boolean isOnlyOneLeft(long through) {
    return sealed.size() == 1 && openItems == 0 && through == sealedThrough;
  }

  void onLogged() {
    sealed.remove();
  }

  boolean isBacklogged() {
    return sealed.size() >= MOST_SEALED;
  }

  long bytes() {
    return openBytes + sealed.stream().mapToLong(Note::getSerializedSize).sum();
  }
}
