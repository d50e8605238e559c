package custody.core.sink.live;

import com.google.protobuf.ByteString;
import custody.api.PaymentIds;
import custody.api.StepInput;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.ledger.Steps;
import java.util.List;
import java.util.function.Supplier;

/**
 * The only way for a step's input to get into a reply. A job can move while a call waits, so this
 * checks the epoch as it reads the input. It also bounds the reply: a worker asks again for what it
 * does not get.
 */
final class InputsInReply {
  private final Steps steps;
  private final String zone;
  private long leftBytes = 2 << 20;

  /** For one reply, to this zone or one of its workers. */
  InputsInReply(Steps steps, String zone) {
    this.steps = steps;
    this.zone = zone;
  }

  /**
   * Returns the inputs as a worker gets them. It reads none if the reply is full, or the epoch that
   * began with this record is not open to the zone.
   */
  List<StepInput> give(LedgerJob job, ByteString opening, Supplier<List<StepInput>> read) {
    if (leftBytes <= 0 || !steps.isOpen(job, zone, opening)) {
      return List.of();
    }
    String tag = PaymentIds.tag(job.id(), job.tag());
    List<StepInput> tagged =
        read.get().stream().map(input -> input.toBuilder().setJobTag(tag).build()).toList();
    leftBytes -= tagged.stream().mapToLong(StepInput::getSerializedSize).sum();
    return tagged;
  }
}
