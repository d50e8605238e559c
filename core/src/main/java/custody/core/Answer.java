package custody.core;

import custody.api.Reply;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The way back to one request's caller. */
public record Answer(long id, Consumer<Reply> caller) {
  public void send(Reply.Builder reply) {
    caller.accept(reply.setId(id).build());
  }

  /** Runs a step of the request, and answers with its refusal if it has one. */
  public void attempt(Runnable step) {
    try {
      step.run();
    } catch (Refused refused) {
      send(refused.reply());
    }
  }

  public void sendResultOf(Supplier<Reply.Builder> result) {
    attempt(() -> send(result.get()));
  }
}
