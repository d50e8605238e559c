package custody.client.deliver;

import custody.api.Reply;
import custody.api.Request;
import java.util.function.Consumer;

/** One shard of the sink, as its deliverer calls it. */
public interface Shard {
  String name();

  /**
   * Always gives one reply in time, on the deliverer's thread, and never before it returns. A call
   * that got no answer is refused with {@code DEADLINE_EXCEEDED}.
   */
  void call(Request.Builder request, Consumer<Reply> done);
}
