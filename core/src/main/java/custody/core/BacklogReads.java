package custody.core;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;

/** Has another thread read the rows for a slice of a backlog, which is over half of its cost. */
public record BacklogReads(Host host, Store store) {
  /** For fewer rows, changing threads costs more than it saves. */
  private static final int LEAST_ROWS = 16;

  /** Runs the slice in spare time, with these rows at hand. That may be before this returns. */
  public void before(List<ByteString> keys, Runnable slice) {
    if (keys.size() < LEAST_ROWS) {
      host.inSpareTime(slice);
      return;
    }
    host.readAside(() -> {
      Consumer<Runnable> withRows = store.readAhead(keys);
      return () -> host.inSpareTime(() -> withRows.accept(slice));
    });
  }
}
