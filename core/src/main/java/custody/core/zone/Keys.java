package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.core.Key;
import custody.core.rows.Stay;
import custody.lineage.HashedRecord;
import java.util.List;

/** Where a zone keeps each kind of row. */
final class Keys {
  static final ByteString ZONE = Key.of('z');

  /** By site: TrustRow, PeerRow. By site and version: every roster ever in force. */
  static final char TRUST = 'f';

  static final char PEERS = 'p';
  static final char ROSTERS = 'r';

  /** By job: JobRow. Only active jobs are loaded at start; the rest are history. */
  static final char ACTIVE_JOBS = 'a';

  static final char PAST_JOBS = 'j';

  /** By {@link Stay#getArrival}: a state that is not in a page. By number: StatePage. */
  static final char STATES = 's';

  static final char STATE_PAGES = 'g';

  /** By number: a piece of the command that is entering the log. */
  static final char PIECES = 'u';

  /**
   * By number: a Page of records, where a roster is empty. By level and index: a tile. By number: a
   * peer's Bundle.
   */
  static final char LEAVES = 'l';

  static final char TILES = 'm';
  static final char COPIES = 'c';

  /** By job: Episode. By job and the epoch of the latest: a page of {@link Hop}s. */
  static final char EPISODES = 'h';

  static final char HOPS = 'i';

  /** By drain: DrainRow. By drain and job: LeftJob. */
  static final char DRAINS = 'd';

  static final char LEFT_JOBS = 'e';

  /** By drain and number: CountedMoves. */
  static final char COUNTED_MOVES = 'k';

  /** By request: the MoveReply that refused it. */
  static final char REFUSED_MOVES = 'n';

  /** DatesRow. By a slot's length and number: the Span of its leaves. 'T' alone is taken. */
  static final ByteString DATES = Key.of('T', 2);

  static final char DATE_SLOTS = 'S';

  /** By shard: Mark. */
  static final char SINK_MARKS = 'M';

  /** By shard: AbortsAdopted. */
  static final char ABORTS_ADOPTED = 'B';

  /** By version: AdvertStep. */
  static final char ADVERT_STEPS = 'V';

  /** By job: JobSize, QuarantinedJob. */
  static final char SIZES = 'F';

  static final char QUARANTINED = 'Q';

  /** The tables that hold states, or the salts with which a small state could be guessed. */
  static final List<Character> WITH_SECRETS = List.of(ACTIVE_JOBS, STATES, STATE_PAGES, PIECES);

  private Keys() {}

  /** The episode that ended an epoch here. Create counts as ending epoch 0. */
  static ByteString ending(String job, long epoch) {
    return Key.of(EPISODES, job, epoch);
  }

  /** The episode that holds the verdict on a seal. The hash keeps two branches' seals apart. */
  static ByteString verdict(HashedRecord seal) {
    return ending(seal.record().getJob(), seal.record().getEpoch()).concat(seal.hash());
  }

  /** Above the keys of that epoch's ending and verdicts, and below the next epoch's. */
  static ByteString afterVerdicts(String job, long epoch) {
    return Key.of(EPISODES, job, epoch, -1, -1, -1, -1, -1);
  }

  static ByteString leftJob(String drain, String job) {
    return Key.of(LEFT_JOBS, drain).concat(ByteString.copyFromUtf8(job));
  }
}
