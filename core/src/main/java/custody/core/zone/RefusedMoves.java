package custody.core.zone;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import com.google.protobuf.ByteString;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.core.Key;
import custody.core.Refused;
import custody.core.Store;
import custody.core.log.RefuseMove;
import custody.core.rows.ZoneRow;
import custody.lineage.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * The requests to move a job that were refused, so that no repeat of one ever seals (R4). None is
 * ever forgotten, and a caller can invent any number, so their room grows only with real history.
 */
public final class RefusedMoves {
  /** Both are part of what an entry means. This is about half a million refusals. */
  static final long FIRST_BYTES = 64 << 20;

  static final int BYTES_FOR_EACH_LEAF = 128;

  /** With more than this, a start does not read them, and each request looks on the disk. */
  private static final int MOST_READ = 50_000;

  private final Store store;
  private final ZoneRow.Builder zone;

  /** The jobs that may have a refusal. Nearly every request is for another. */
  private final BloomFilter<CharSequence> jobs =
      BloomFilter.create(Funnels.unencodedCharsFunnel(), MOST_READ);

  private int read;

  RefusedMoves(Store store, ZoneRow.Builder zone) {
    this.store = store;
    this.zone = zone;
    ByteString table = Key.of(Keys.REFUSED_MOVES);
    store.scan(
        table,
        table,
        MoveReply.parser(),
        (key, _) -> {
          jobs.put(Key.name(key));
          return ++read < MOST_READ;
        });
  }

  public @Nullable MoveReply find(MoveRequest request) {
    return read == MOST_READ || jobs.mightContain(request.getJob())
        ? store.get(key(request), MoveReply.parser())
        : null;
  }

  /** Without room the request gets no outcome, so it is promised nothing. */
  void add(RefuseMove command, long leaves) {
    ByteString key = key(command.getRequest());
    MoveReply reply = command.getReply();
    if (command.getIfRoom()) {
      long bytes = zone.getRefusalBytes() + key.size() + reply.getSerializedSize();
      if (bytes > FIRST_BYTES + BYTES_FOR_EACH_LEAF * leaves) {
        throw Refused.unavailable(
            "the move would be refused as %s, but this zone has no room to remember more refusals;"
                    .formatted(reply.getOutcome())
                + " stop whatever keeps asking for moves that cannot be made");
      }
      zone.setRefusalBytes(bytes);
    }
    store.put(key, reply);
    jobs.put(command.getRequest().getJob());
  }

  /** No name has a line break, and the reason comes last. */
  private static ByteString key(MoveRequest request) {
    String rest = String.join("\n", request.getTo(), request.getRequestId(), request.getReason());
    return Key.of(Keys.REFUSED_MOVES, request.getJob(), request.getEpoch())
        .concat(Hashes.sha256(ByteString.copyFromUtf8(rest)));
  }
}
