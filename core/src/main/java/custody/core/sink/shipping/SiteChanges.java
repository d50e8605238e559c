package custody.core.sink.shipping;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import custody.core.Key;
import custody.core.Store;
import custody.core.sink.ledger.Tables;
import java.util.HashMap;
import java.util.Map;

/**
 * Where in its log a shard last changed each thing that it knows of a site. That shows whether the
 * off-site log has the change.
 */
public final class SiteChanges {
  /** What changed. Rows have the letter. */
  public enum Kind {
    FORMAT('f'),
    DESCRIPTION('d'),
    STANDBY_NOTE('n'),
    ABSENCE_BEGUN('a'),
    DECLARED_LOST('l'),
    WRITTEN_OFF('w');

    private final char letter;

    Kind(char letter) {
      this.letter = letter;
    }
  }

  private final Store store;
  private final Map<ByteString, Long> positions = new HashMap<>();
  private long last;

  public SiteChanges(Store store) {
    this.store = store;
    store.forEach(
        Key.of(Tables.SITE_CHANGES), UInt64Value.parser(), (key, at) -> put(key, at.getValue()));
  }

  /**
   * Notes a change.
   *
   * @param isStored false before format 8, when a restart makes every change count as shipped
   */
  public void add(Kind kind, String site, long position, boolean isStored) {
    put(key(kind, site), position);
    if (isStored) {
      store.put(key(kind, site), UInt64Value.of(position));
    }
  }

  private void put(ByteString key, long position) {
    positions.put(key, position);
    last = Math.max(last, position);
  }

  /** 0 if there was no such change. */
  public long positionOf(Kind kind, String site) {
    return positions.getOrDefault(key(kind, site), 0L);
  }

  /** The position of the newest change of any kind. */
  long last() {
    return last;
  }

  private static ByteString key(Kind kind, String site) {
    return Key.of(Tables.SITE_CHANGES, kind.letter + site);
  }
}
