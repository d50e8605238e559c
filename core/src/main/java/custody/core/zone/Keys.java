package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.Head;
import custody.core.Key;
import custody.core.rows.StoredState;
import custody.lineage.HashedRecord;
import java.util.List;

/** Where a zone keeps each kind of row. */
final class Keys {
  static final ByteString ZONE = Key.of('z');

  /** By site: TrustRow, PeerRow. By site and version: every roster ever in force. */
  static final char TRUST = 'f';

  static final char PEERS = 'p';
  static final char ROSTERS = 'r';

  /** By leaf: DatedStandbyNote, for each of the zone's own. */
  static final char STANDBY_NOTES = 'b';

  /** By standby: StandbyRow. */
  static final char STANDBYS = 'w';

  /** By job: CopyRow. By holder: how many there are. With no holder: the last serial. */
  static final char JOB_COPIES = 'y';

  static final char JOB_COPY_COUNTS = 'Y';

  /** By the random number of each leader that has stored copies: the serial that it reached. */
  static final char COPY_POSITIONS = 'x';

  /** By the number of its first state: AheadRow. */
  static final char AHEAD = 'H';

  /** By job: JobRow. Only active jobs are loaded at start; the rest are history. */
  static final char ACTIVE_JOBS = 'a';

  static final char PAST_JOBS = 'j';

  /** By {@link StoredState#getNumber}: a state that is not in a page. By number: StatePage. */
  static final char STATES = 's';

  static final char STATE_PAGES = 'g';

  /** How many states have been stored with no stay. */
  static final ByteString STATE_COUNT = Key.of('N');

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

  /** By a verdict's leaf: Episode, with the unconfirmed records that came with its Seal. */
  static final char CARRIED = 'E';

  /** By leaf: Empty, for each of the zone's records that the sink has overruled. */
  static final char OVERRULED = 'O';

  /** By drain: DrainRow. By drain and job: LeftJob. */
  static final char DRAINS = 'd';

  static final char LEFT_JOBS = 'e';

  /** By drain: DrainCanaries. */
  static final char CANARIES = 'C';

  /** By drain and number: CountedMoves. */
  static final char COUNTED_MOVES = 'k';

  /** By request: the MoveReply that refused it. */
  static final char REFUSED_MOVES = 'n';

  /** DatesRow. By a slot's length and number: the Span of its leaves. 'T' alone is taken. */
  static final ByteString DATES = Key.of('T', 2);

  static final char DATE_SLOTS = 'S';

  /** By number: TakeoverBatch. By shard: CheckedAbsence. */
  static final char TAKEOVERS = 'U';

  static final char CHECKED_ABSENCES = 'W';

  /** By kind: ZoneInfo, with only the accepted code. */
  static final char CODE = 'K';

  /** By shard: Mark. */
  static final char SINK_MARKS = 'M';

  /** By shard: AbortsAdopted. Only 0.4.1 reads it. */
  static final char ABORTS_ADOPTED = 'B';

  /** By version: AdvertStep. */
  static final char ADVERT_STEPS = 'V';

  /** By job: JobSize, QuarantinedJob. */
  static final char SIZES = 'F';

  static final char QUARANTINED = 'Q';

  /** By kind, version and fingerprint: Code. */
  static final char PAST_BUILDS = 'P';

  /** By job: RetireWish. */
  static final char RETIRE_WISHES = 'R';

  /** The tables that hold states, or the salts with which a small state could be guessed. */
  static final List<Character> WITH_SECRETS =
      List.of(ACTIVE_JOBS, JOB_COPIES, STATES, STATE_PAGES, PIECES);

  private Keys() {}

  /** The episode that ended an epoch here. Create counts as ending epoch 0. */
  static ByteString ending(String job, long epoch) {
    return Key.of(EPISODES, job, epoch);
  }

  /** The episode that holds the verdict on a seal. The hash keeps two branches' seals apart. */
  static ByteString verdict(HashedRecord seal) {
    return verdict(seal.record().getJob(), seal.record().getEpoch(), seal.hash());
  }

  static ByteString verdict(String job, long epoch, ByteString sealHash) {
    return ending(job, epoch).concat(sealHash);
  }

  /** The episode that holds a Takeover. It sorts where the verdict that opens an epoch would. */
  static ByteString takeover(Head takeover) {
    return ending(takeover.getJob(), takeover.getEpoch() - 1).concat(takeover.getHash());
  }

  /** Above the keys of that epoch's ending and verdicts, and below the next epoch's. */
  static ByteString afterVerdicts(String job, long epoch) {
    return Key.of(EPISODES, job, epoch, -1, -1, -1, -1, -1);
  }

  static ByteString leftJob(String drain, String job) {
    return Key.of(LEFT_JOBS, drain).concat(ByteString.copyFromUtf8(job));
  }
}
