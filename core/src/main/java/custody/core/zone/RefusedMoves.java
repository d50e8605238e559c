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
    return mayHaveAny(request.getJob()) ? store.get(key(request), MoveReply.parser()) : null;
  }

  /**
   * The first epoch, up to the newest, with which the request was refused, or 0. EPOCH_NOT_HELD
   * does not count, since a client that has been left to choose the epoch goes on after that.
   */
  public long firstEpochOf(MoveRequest request, long newest) {
    String job = request.getJob();
    for (long epoch = nextEpoch(job, 0);
        epoch > 0 && epoch <= newest;
        epoch = nextEpoch(job, epoch)) {
      MoveReply refusal = find(request.toBuilder().setEpoch(epoch).build());
      if (refusal != null && refusal.getOutcome() != MoveReply.Outcome.EPOCH_NOT_HELD) {
        return epoch;
      }
    }
    return 0;
  }

  /** The job's next epoch that has any refusal, or 0. */
  private long nextEpoch(String job, long after) {
    var next = new long[1];
    if (mayHaveAny(job)) {
      ByteString prefix = Key.of(Keys.REFUSED_MOVES, job);
      store.scan(
          prefix,
          Key.of(Keys.REFUSED_MOVES, job, after + 1),
          MoveReply.parser(),
          (key, _) -> {
            next[0] = key.substring(prefix.size()).asReadOnlyByteBuffer().getLong();
            return false;
          });
    }
    return next[0];
  }

  private boolean mayHaveAny(String job) {
    return read == MOST_READ || jobs.mightContain(job);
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
                + " try again, and stop whatever keeps asking for moves that cannot be made");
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
