package custody.core;

import custody.api.FinalizeReply;
import custody.api.FinalizeRequest;
import custody.api.Reply;
import java.util.function.Supplier;

/**
 * A leader's part in {@code Finalize}, at a zone or a shard. Its host passes on a call that is no
 * dry run only once every replica has said that it can read the format.
 */
public record Finalization(Supplier<Format> logged, Proposals<?> proposals, Barriers barriers) {
  public void onRequest(FinalizeRequest request, Answer answer) {
    onRequest(request, answer, () -> {});
  }

  /** What {@code alongside} submits follows the change of format at once, if there is one. */
  public void onRequest(FinalizeRequest request, Answer answer, Runnable alongside) {
    if (Integer.compareUnsigned(request.getFormat(), Committed.FORMAT) > 0) {
      throw Refused.notNow(
          "the leader reads only up to format %d. Upgrade every replica first"
              .formatted(Committed.FORMAT));
    }
    Format wanted = request.getFormat() == 0 ? Format.NEWEST : new Format(request.getFormat());
    barriers.after(answer, () -> raiseTo(wanted, request.getDryRun(), answer, alongside));
  }

  private void raiseTo(Format wanted, boolean dryRun, Answer answer, Runnable alongside) {
    Format before = logged.get();
    Reply.Builder reply =
        Reply.newBuilder()
            .setFinalize(
                FinalizeReply.newBuilder()
                    .setFormatBefore(before.number())
                    .setFormat(Math.max(before.number(), wanted.number())));
    if (dryRun || before.isAtLeast(wanted.number())) {
      answer.send(reply);
    } else {
      proposals.submit(wanted.command(), _ -> answer.send(reply));
      alongside.run();
    }
  }
}
