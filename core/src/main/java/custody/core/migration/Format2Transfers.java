package custody.core.migration;

import com.google.protobuf.ByteString;
import custody.core.Key;
import custody.core.Store;
import custody.core.rows.TransferRow;
import java.util.ArrayList;
import java.util.function.Consumer;

/** Up to format 2, each unsettled transfer had a row of its own. Now it is in its job's. */
public final class Format2Transfers {
  /** By job and epoch. It may still hold salts, so it must be purged. */
  public static final char TABLE = 't';

  private Format2Transfers() {}

  /**
   * Gives each such transfer to an adopter that holds back its job's row. The old rows are deleted
   * in the same batch as those are stored, so a crash leaves one or the other.
   */
  public static void moveIntoJobs(Store store, Consumer<TransferRow> adopter) {
    var old = new ArrayList<ByteString>();
    store.forEach(
        Key.of(TABLE),
        TransferRow.parser(),
        (key, transfer) -> {
          old.add(key);
          adopter.accept(transfer);
        });
    store.holdBack(() -> {
      old.forEach(store::delete);
      old.clear();
    });
    store.purgeDeletedFrom(TABLE);
  }
}
