package custody.core.sink.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import custody.core.Store;
import java.util.Objects;
import java.util.function.Supplier;

/** A row that nearly every entry changes, and that is therefore written once for each batch. */
public final class HeldRow<V extends MessageLite> {
  private final Store store;
  private final ByteString key;
  private boolean changed;

  public HeldRow(Store store, ByteString key, Supplier<V> value) {
    this.store = store;
    this.key = key;
    store.holdBack(() -> {
      if (changed) {
        store.put(key, value.get());
        changed = false;
      }
    });
  }

  /** What was stored when the sink was loaded. */
  @SuppressWarnings("unchecked")
  public // A message's parser gives its own type.
  V read(V ifAbsent) {
    return Objects.requireNonNullElse(
        store.get(key, (Parser<V>) ifAbsent.getParserForType()), ifAbsent);
  }

  public void onChanged() {
    changed = true;
  }
}
