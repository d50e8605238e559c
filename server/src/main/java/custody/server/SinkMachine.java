package custody.server;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.api.Federation;
import custody.core.Committed;
import custody.core.Feature;
import custody.core.Host;
import custody.core.KnownSites;
import custody.core.Leader;
import custody.core.Setting;
import custody.core.Store;
import custody.core.log.ClockReading;
import custody.core.log.Command;
import custody.core.log.SinkMessage;
import custody.core.offsite.Offsite;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.core.sink.SinkLeader;
import custody.core.sink.SinkState;
import custody.server.archive.SharedArchive;
import custody.server.offsite.SeenLog;
import custody.server.offsite.UnbegunLog;
import custody.server.postgres.Connector;
import custody.server.postgres.FeedingLeader;
import custody.transport.Credentials;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * The sink, with its ledger in its own replicated rows. Its leader ships and feeds it elsewhere.
 */
public final class SinkMachine implements Machine {
  private final Shard shard;
  private final Federation federation;
  private final long cacheBytes;
  private final ClockExchange clocks;
  private final SharedArchive archive;
  private final @Nullable Connector database;
  private final SinkSettings settings;
  private final @Nullable UnbegunLog unbegunLog;
  private final Probe databaseProbe;
  private final Probe logProbe;
  private int writeOffSilenceMs = Setting.WRITE_OFF_SILENCE_MS.in(Map.of());
  private @Nullable Credentials credentials;
  private @Nullable SinkState state;
  private volatile boolean halted;
  private volatile boolean unnoted;
  private volatile @Nullable SinkLeader leading;
  private volatile @Nullable FeedingLeader feeding;

  public SinkMachine(
      Shard shard,
      Federation federation,
      long cacheBytes,
      SinkSettings settings,
      Siblings siblings) {
    this.settings = settings;
    this.database = settings.databaseUrl() == null ? null : new Connector(settings.databaseUrl());
    Offsite offsite =
        settings.offsite() == null
            ? null
            : settings.offsite().forTerm(shard.site(), Runnable::run, settings.backupEveryMs());
    this.clocks =
        new ClockExchange(
            siblings, settings, offsite == null ? null : new SeenLog(offsite, shard.site()));
    this.archive = new SharedArchive(settings.archiveOf(shard.site()), siblings);
    this.unbegunLog = offsite == null ? null : new UnbegunLog(offsite, shard.site());
    this.databaseProbe =
        new Probe(Executors.callable(() -> requireNonNull(database).connect().close()));
    this.logProbe =
        new Probe(() -> {
          requireNonNull(settings.offsite()).probe(shard.site());
          return true;
        });
    this.shard = shard;
    this.cacheBytes = cacheBytes;
    this.federation = federation;
  }

  void setWriteOffSilenceMs(int ms) {
    writeOffSilenceMs = ms;
  }

  void signWith(Credentials credentials) {
    this.credentials = credentials;
  }

  public long cacheBytes() {
    return cacheBytes;
  }

  public @Nullable Connector database() {
    return database;
  }

  @Override
  public void load(Store store) {
    load(new Ledger(store, cacheBytes));
  }

  public void load(Ledger ledger) {
    state = new SinkState(shard, ledger);
    publish(ledger);
  }

  @Override
  public void onApplied() {
    Ledger ledger = requireNonNull(state).ledger();
    ledger.warmUp();
    publish(ledger);
  }

  private void publish(Ledger ledger) {
    halted = !ledger.history().halted().isEmpty();
    unnoted = !halted && ledger.lacksProcess(clocks.process());
  }

  @Override
  public KnownSites trust() {
    return requireNonNull(state).trust();
  }

  @Override
  public void follow(Committed entry) {
    requireNonNull(state).apply(entry);
  }

  @Override
  public Leader lead(long term, Host host, Executor loop) {
    var secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    var leader =
        new SinkLeader(
            requireNonNull(state),
            federation,
            host,
            clocks,
            archive.filesFor(loop),
            ByteString.copyFrom(secret));
    clocks.onLeading(term, leader);
    leader.setWriteOffSilenceMs(writeOffSilenceMs);
    Credentials own = credentials;
    if (own != null) {
      leader.signWith(heads -> heads.sign(own.keyAndCertificate()));
    }
    leading = leader;
    if (settings.offsite() != null) {
      leader.shipTo(settings.offsite().forTerm(shard.site(), loop, settings.backupEveryMs()));
    } else if (settings.forgetsOffsite()) {
      leader.forgetOffsiteLog();
    }
    if (settings.forgetsDatabase()) {
      leader.forgetDatabase();
    }
    if (database == null) {
      return leader;
    }
    var feeds = new FeedingLeader(leader, database, host, loop);
    feeding = feeds;
    clocks.onFeeding(feeds::isFailing);
    return feeds;
  }

  /**
   * Without the off-site log, no reader gets a payment. Without the database, nothing may pay after
   * a cold start. Without the archive, only replays wait. A setting that fails still counts for
   * more than none, whose replica might give the log or the database up. A follower's fails if it
   * cannot reach what its leader cannot use.
   */
  @Override
  public int equipment() {
    FeedingLeader leader = feeding;
    return equipment(leader == null ? databaseProbe.fails() : leader.keepsFailing());
  }

  public int equipment(boolean databaseFails) {
    int feed = databaseFails && !halted ? 2 : 4;
    SinkLeader shipping = leading;
    boolean logFails = shipping == null ? logProbe.fails() : shipping.keepsFailingToShip();
    int log = logFails && !halted ? 8 : 16;
    return (settings.offsite() == null ? 0 : log)
        + (database == null ? 0 : feed)
        + (settings.archive() == null ? 0 : 1);
  }

  @Override
  public boolean isCondemned() {
    return halted;
  }

  /** A leader logs only a mark that it gave and has lost, so each that is committed halts. */
  @Override
  public boolean condemns(Committed entry) {
    return entry.commands().stream().anyMatch(Command::hasJudgeMark);
  }

  @Override
  public boolean isUnnoted() {
    return unnoted && !clocks.shardWaits();
  }

  @Override
  public void onDeposed() {
    leading = null;
    feeding = null;
    clocks.onDeposed();
    probe(ClockReading.getDefaultInstance());
  }

  private void probe(ClockReading question) {
    databaseProbe.want(question.getFeedFails() && database != null);
    logProbe.want(question.getShippingFails() && settings.offsite() != null);
  }

  /**
   * A leader that checks no off-site log pays nothing while most replicas keep their clocks from
   * it. A process that is in the log was put there by a leader that had passed the check.
   */
  private boolean mayHelpRestoredCopy(ClockReading question) {
    return !question.getChecksOffsiteLog()
        && unbegunLog != null
        && !halted
        && (state == null || (unnoted && !state.format().has(Feature.OFFSITE_LOG)))
        && !unbegunLog.isShown();
  }

  /**
   * The leader logs this process when it answers for its clock. Until then the shard has no replica
   * to spare: a new leader would take its start for a cold one, and stop all payments (R14). Only
   * {@link #mayHelpRestoredCopy} needs the rows for that answer.
   */
  @Override
  public boolean mayOvertakeEntries(ByteString bytes) {
    try {
      ClockReading reading = SinkMessage.parseFrom(bytes).getClock();
      return reading.getChecksOffsiteLog() && !reading.hasTimeMs();
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  @Override
  public void onMessage(int from, ByteString bytes) {
    SinkMessage message;
    try {
      message = SinkMessage.parseFrom(bytes);
    } catch (InvalidProtocolBufferException _) {
      return;
    }
    if (message.hasClock() && !message.getClock().hasTimeMs()) {
      probe(message.getClock());
    }
    if (message.hasClock() && !mayHelpRestoredCopy(message.getClock())) {
      clocks.onMessage(from, message.getClock());
    } else if (message.hasArchive()) {
      archive.onMessage(from, message.getArchive());
    }
  }
}
