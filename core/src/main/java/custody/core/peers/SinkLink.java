package custody.core.peers;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import custody.api.Absence;
import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.api.DiskLevel;
import custody.api.GetHeadsRequest;
import custody.api.Inventory;
import custody.api.LastSeen;
import custody.api.Mark;
import custody.api.Marks;
import custody.api.PeerCall;
import custody.api.RecoveryClaim;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ShardView;
import custody.api.Shards;
import custody.api.Shipping;
import custody.api.SinkJob;
import custody.api.WriteOffReport;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Lru;
import custody.core.Refused;
import custody.core.sink.SinkRoom;
import custody.core.term.Lane;
import custody.core.term.RestoreCheck;
import custody.core.term.Term;
import custody.core.zone.Restoration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps up with one shard of the sink, and calls it directly or through a peer. */
public final class SinkLink {
  /** A second of 2 Mbit/s. Only a backlog makes such a queue, so it ends once backlogs wait. */
  private static final int QUEUE_BYTES = 256 << 10;

  private static final int QUEUE_MS = 600;
  private static final int IDLE_PROBE_MS = 500;
  private static final int UNREACHABLE_AFTER_MS = 1500;
  private static final String NO_RELAY = "";

  /** Until the shard's clock has been heard, nothing shows that this zone's is not far behind. */
  private static final int LONGEST_UNCHECKED_WAIT_MS = 10_000;

  /** The shard's reply, or what a peer says that it was. */
  public record Said(Reply reply, boolean relayed) {}

  private record Probe(long sentMs, List<Mark> hearsay, long confirmedBelow) {}

  private final Term term;
  private final Neighbours neighbours;
  private final RestoreCheck restores;
  private final Shards shards;
  private final int shard;
  private final ColdStartReply coldStartReply;
  private final MarkKeeper marks;
  private final Liveness liveness;
  private final ShippingWatch shipping = new ShippingWatch();
  private final ShippedLeaves shippedLeaves = new ShippedLeaves();
  private final Stoppage stoppage = new Stoppage();
  private final TimeWitness time;
  private final AdvertAtShard advert;
  private final OldRecordOffers oldRecords;
  private final Channel<Request, Said> direct;

  /** One for each peer, since a fence through another says nothing of the calls before it. */
  private final Map<String, Channel<Request, Said>> relayed = new TreeMap<>();

  /** The peers whose fences wait for the calls that were passed on before them. */
  private final Set<String> fencing = new HashSet<>();

  private final Lru<Long, Probe> probes = new Lru<>(64);

  /** No channel has ids like these. */
  private long lastProbeId = Channel.ID_STEP - 2;

  private ShardView view = ShardView.getDefaultInstance();
  private long viewedMs = Long.MIN_VALUE;
  private long connectedMs = Long.MIN_VALUE;

  /**
   * The view's, or 0 on a new stream, since a restored shard may give the same version to another
   * view.
   */
  private int viewVersion;

  /** The zones that can pay, by a relay's word, as of a probe that was sent then. */
  private List<String> rumoured = List.of();

  private long rumouredMs = Long.MIN_VALUE;
  private @Nullable WriteOffReport writeOffReport;
  private long writeOffStamp;

  /** No later than the zone's roster. */
  private long adoptableRoster = 1;

  private long adoptedRoster;
  private ByteString recoveryChallenge = ByteString.EMPTY;
  private boolean believesRecovery;
  private DiskLevel disk = DiskLevel.DISK_LEVEL_ENOUGH;
  private RecoveryClaim recoveryClaim = RecoveryClaim.getDefaultInstance();

  /** For the recovery that the newest mark names. */
  private @Nullable RecoveryReport recovery;

  private Shipping shipped = Shipping.getDefaultInstance();
  private long confirmedBelow;
  private String relay = NO_RELAY;
  private Consumer<Said> late = _ -> {};
  private Consumer<AdvanceReply> probed = _ -> {};
  private long probedMs = Long.MIN_VALUE / 2;
  private long calendarMs;
  private long calendarHeardMs;
  private long latestRecordMs;
  private long standbyNoteVersion = -1;
  private boolean isStandbyNoteShipped;

  SinkLink(Term term, Neighbours neighbours, RestoreCheck restores, Shards shards, int shard) {
    this.shards = shards;
    this.restores = restores;
    this.coldStartReply = new ColdStartReply(term);
    this.shard = shard;
    this.term = term;
    this.neighbours = neighbours;
    this.marks = new MarkKeeper(term, shard);
    this.advert = new AdvertAtShard(term.state());
    this.oldRecords = new OldRecordOffers(term, this, job -> shards.indexOf(job) == shard);
    this.time = new TimeWitness(term.host());
    this.liveness = new Liveness(term::nowMs, () -> UNREACHABLE_AFTER_MS);
    this.direct =
        new Channel<>(0, term::nowMs, wire(this::send, it -> term.host().afterDelivery(shard, it)));
    // A new leader tries the sink itself before it troubles a peer.
    liveness.onHeard();
  }

  private Channel.Wire<Request> wire(
      Predicate<Request.Builder> sender, Consumer<Runnable> delivered) {
    return new Channel.Wire<>() {
      @Override
      public boolean send(long id, Request call) {
        return sender.test(call.toBuilder().setId(id));
      }

      @Override
      public boolean fence(long id) {
        return sender.test(
            Request.newBuilder().setId(id).setAdvance(emptyAdvance().setFence(true)));
      }

      @Override
      public void afterDelivery(Runnable action) {
        delivered.accept(action);
      }
    };
  }

  public int shard() {
    return shard;
  }

  public Mark mark() {
    return marks.newest();
  }

  /** Z2: until it has, the zone creates, seals and judges none of the shard's jobs. */
  public boolean hasCompared() {
    return restores.hasCompared(shard);
  }

  /** Z2: whether the zone may write the next record of one of the shard's jobs that it has. */
  public boolean maySign() {
    return restores.maySign(shard);
  }

  /** Throws {@link Refused} unless it {@linkplain #maySign may}. */
  public void checkMaySign() {
    if (term.state().restoration().isRestored()) {
      throw term.state().restoration().refusal("it changes no job");
    } else if (!hasCompared()) {
      throw Refused.unavailable(Restoration.notCompared(term.state().name()));
    }
  }

  /** Returns whether the shard serves, and the zone lacks nothing that it showed. */
  private boolean compare(Reply toProbe) {
    if (!toProbe.hasAdvance()) {
      return false;
    }
    LastSeen seen = toProbe.getAdvance().getLastSeen();
    boolean lacksNothing = restores.onShownByShard(shard, seen, toProbe.hasMark());
    if (lacksNothing) {
      advert.onShown(seen);
    }
    standbyNoteVersion = seen.getStandbyNoteVersion();
    isStandbyNoteShipped = !seen.getStandbyNoteUnshipped();
    if (toProbe.getAdvance().hasShipping()) {
      shipped = toProbe.getAdvance().getShipping();
      shipping.onAnswer(toProbe.getId(), shipped);
    }
    return lacksNothing;
  }

  /** How often the shard has been recovered, as far as this zone has heard. */
  public int recoveries() {
    return Marks.recovery(mark());
  }

  /** S7: whether the shard has the zone's steps and records, if it was recovered. */
  public boolean hasAnsweredRecovery() {
    return recovery == null ? recoveries() == 0 : recovery.hasBroughtRecords();
  }

  /**
   * Runs {@code onShipped} once all that the shard has confirmed so far would survive its loss.
   *
   * @param recovery {@link #recoveries} from before the shard confirmed what the caller waits for.
   *     A later recovery may have lost that, and runs {@code onLost} instead
   */
  public void afterShipped(int recovery, Runnable onShipped, Runnable onLost) {
    // A shard of an earlier format does not say how far it has shipped.
    if ((hasSaidItsFormat() ? format() : term.state().format()).has(Feature.SINK_RECOVERY)) {
      shipping.addAfterProbe(lastProbeId, new ShippingWatch.Wait(recovery, onShipped, onLost));
    } else {
      onShipped.run();
    }
  }

  /** The same for one entry of the shard's log. */
  public void afterShipped(int recovery, long position, Runnable onShipped, Runnable onLost) {
    shipping.addEntry(position, new ShippingWatch.Wait(recovery, onShipped, onLost));
  }

  public ShippedLeaves shippedLeaves() {
    return shippedLeaves;
  }

  /** Whether the shard may be recovered from an off-site log, and so lose what that lacks. */
  public boolean mayKeepLog() {
    return (hasSaidItsFormat() ? format() : term.state().format()).has(Feature.SINK_RECOVERY)
        && !shipped.getWithoutLog();
  }

  /**
   * S10: whether all that the shard had decided at a mark's position is known to be in its log.
   * That is never so for a mark from before its last recovery.
   */
  public boolean hasShipped(long position) {
    return !mayKeepLog()
        || (position > Marks.position(recoveries(), 0) && position <= shippedPosition());
  }

  /** How far the shard last said that it had shipped, as a mark's position. */
  public long shippedPosition() {
    return Marks.position(shipped.getRecovery(), shipped.getShipped());
  }

  public Liveness liveness() {
    return liveness;
  }

  boolean hasLatelyStopped() {
    return stoppage.isRecent(term.nowMs());
  }

  OptionalLong silenceMs() {
    return stoppage.silenceMs(term.nowMs());
  }

  public boolean isReachable() {
    return !liveness.isSilent();
  }

  /** Whether an advance has a way there, directly or through a peer. */
  public boolean canAdvance() {
    return isReachable() || canRelay(relay());
  }

  boolean isBehind() {
    return isReachable() && direct.isBehind(liveness.heardMs() - 2 * Channel.BEHIND_MS);
  }

  /** Whether advances come faster than the link or the shard takes them. */
  boolean isCongested() {
    long sinceMs = term.nowMs() - liveness.leastRoundTripMs() - QUEUE_MS;
    return canAdvance() && forAdvances().hasQueue(QUEUE_BYTES, sinceMs);
  }

  /** Has the listener hear the replies that come after their calls have been given up. */
  public void onLateReplies(Consumer<Said> listener) {
    late = listener;
  }

  /** Has the listener hear the shard's own answer to each probe on the present stream. */
  public void onProbed(Consumer<AdvanceReply> listener) {
    probed = listener;
  }

  /**
   * R12: how long until a due time, by this zone's clock or the shard's, whichever is ahead. Too
   * short a wait costs one refused write, and too long a one makes a payment late.
   */
  public long waitMs(long dueMs) {
    if (calendarMs == 0) {
      return Math.clamp(dueMs - term.host().wallMs(), 0, LONGEST_UNCHECKED_WAIT_MS);
    }
    return Math.max(0, dueMs - Math.max(dateMs(), term.host().wallMs()));
  }

  /** The shard's date, or 0 until it has told this leader. */
  long dateMs() {
    return calendarMs == 0 ? 0 : calendarMs + term.nowMs() - calendarHeardMs;
  }

  long latestRecordMs() {
    return latestRecordMs;
  }

  /** The format that the shard has told this leader directly, or 4 until it has. */
  public Format format() {
    return Format.orV4(view.getFormat());
  }

  /** The version of the zone's standby note that the shard has, or -1 until it has said. */
  public long standbyNoteVersion() {
    return standbyNoteVersion;
  }

  /** Whether that note is of this version, and would survive the shard's loss. */
  public boolean keepsStandbyNote(long version) {
    return standbyNoteVersion == version && isStandbyNoteShipped;
  }

  private boolean lacksStandbyNote() {
    return standbyNoteVersion >= 0
        && format().has(Feature.STANDBYS)
        && standbyNoteVersion < term.state().trust().standbyNoteVersion(term.state().name());
  }

  /** Throws {@link Refused} unless the zone and the shard both have the feature. */
  public void requireFinalized(Feature feature, String what) {
    if (!hasSaidItsFormat()) {
      throw Refused.unavailable("the zone has not heard from the sink; see `custody status`");
    } else if (!term.state().format().has(feature) || !format().has(feature)) {
      throw Refused.notNow(
          what + " needs the zone and the sink to be finalized; see `custody finalize --help`");
    }
  }

  /** Why the shard has no disk for new jobs and instructions, as it last said, or null. */
  public @Nullable String lackOfDisk() {
    return disk == DiskLevel.DISK_LEVEL_ENOUGH
        ? null
        : shards.site(shard) + " " + SinkRoom.describe(disk);
  }

  /** Whether it has none for new moves either. */
  public boolean isOutOfDisk() {
    return disk == DiskLevel.DISK_LEVEL_OUT;
  }

  public boolean hasSaidItsFormat() {
    return view.getVersion() > 0;
  }

  public List<String> writtenOff() {
    return view.getWrittenOffList();
  }

  /** The zones whose write-off it has begun, and has not made final. */
  public List<String> declaredLost() {
    return view.getDeclaredLostList();
  }

  /** Each zone's latest absence, which may have ended. */
  public List<Absence> absences() {
    return view.getAbsencesList();
  }

  /** Null unless the zone is absent. */
  public @Nullable Absence absenceOf(String zone) {
    for (Absence absence : absences()) {
      if (absence.getZone().equals(zone) && !absence.getEnded()) {
        return absence;
      }
    }
    return null;
  }

  /** Whether the zone is at either stage of a write-off. */
  public boolean hasGivenUp(String zone) {
    return writtenOff().contains(zone) || declaredLost().contains(zone);
  }

  /** Each probe from now on tells the shard so. */
  public void reportOnWriteOffs(@Nullable WriteOffReport report) {
    writeOffReport = report;
  }

  /** T10: as in its answer to the latest probe. */
  public long writeOffStamp() {
    return writeOffStamp;
  }

  /** The signed note that the shard has of a zone that is absent, or "". Nothing has checked it. */
  public String standbyNoteOfAbsent(String zone) {
    return view.getStandbyNotesOrDefault(zone, "");
  }

  /** The zones that can pay at the shard, and that this zone has not been told of. */
  public Stream<String> zonesUnknownHere() {
    return view.getZonesList().stream().filter(zone -> !term.state().trust().isZone(zone));
  }

  /** The shard has every record from before this roster, so it may retire the older ones. */
  public void reportCaughtUpTo(long rosterVersion) {
    adoptableRoster = rosterVersion;
  }

  /** The shard has retired the zone's rosters before this one. It is 0 until the shard says. */
  public long adoptedRoster() {
    return adoptedRoster;
  }

  /** Z5: what the zone must sign to show the shard that it is being recovered. It may be empty. */
  public ByteString recoveryChallenge() {
    return recoveryChallenge;
  }

  /** Probes bring this until the shard believes it. */
  public void claimRecovery(RecoveryClaim claim) {
    recoveryClaim = claim;
  }

  /** Z5: whether the shard takes the other zones' copies under this one's retired keys. */
  public boolean believesRecovery() {
    return believesRecovery;
  }

  /**
   * Z5: only its operator's recovery does that. A thief of those keys and a replica's data can make
   * the zone take itself for restored.
   */
  private boolean letsRetiredKeysCount() {
    return term.state().restoration().recovery().getSearching()
        && format().has(Feature.ZONE_RECOVERY);
  }

  /** A recovered shard may have lost records that only peers have under the old keys. */
  private boolean owesEarlierRecords() {
    return term.state().roster().version() > adoptableRoster
        || (recovery != null && !recovery.hasBroughtRecords());
  }

  /** Whether it has been heard, and did not list the zone among those that can pay. */
  public boolean lacks(String zone) {
    return view.getVersion() > 0 && !view.getZonesList().contains(zone);
  }

  /** Whether it answers, and lets this zone's jobs pay. */
  boolean serves() {
    return isReachable() && view.getZonesList().contains(term.state().name());
  }

  /**
   * Whether its jobs could pay in another zone. That zone's own word will do, so that a leader
   * which is new, or cut off from the sink, can seal. A zone is written off while it is silent, so
   * a view from before it was heard again says nothing.
   */
  public boolean accepts(String zone) {
    Neighbour neighbour = neighbours.get(zone);
    return neighbour.canRelay(shard)
        ? !hasGivenUp(zone)
        : (viewedMs >= neighbour.liveness().heardSinceMs() && !lacks(zone))
            || isRumouredToPay(neighbour);
  }

  /**
   * A relay may lie, so the zone must also say that its workers reach the shard, which refuses
   * those of a zone that it does not know or has written off.
   */
  private boolean isRumouredToPay(Neighbour neighbour) {
    PeerRoom room = neighbour.room();
    return !isReachable()
        && rumouredMs >= neighbour.liveness().heardSinceMs()
        && rumoured.contains(neighbour.zone())
        && !hasGivenUp(neighbour.zone())
        && room.isHeard()
        && !room.hasNoWorker()
        && (room.unpayableShards() & (1L << shard)) == 0;
  }

  public AdvanceRequest.Builder emptyAdvance() {
    return AdvanceRequest.newBuilder()
        .setZone(term.state().name())
        .setRoster(term.state().roster().note())
        .setOwesEarlierRecords(owesEarlierRecords())
        .setRestored(letsRetiredKeysCount())
        .setConfirmedBelow(confirmedBelow)
        .setViewVersion(viewVersion);
  }

  public Channel<Request, Said> direct() {
    return direct;
  }

  /** R6: advances go through a peer while the sink cannot be reached. */
  public Channel<Request, Said> forAdvances() {
    return isReachable() ? direct : relayed.computeIfAbsent(relay(), this::channelThrough);
  }

  private Channel<Request, Said> channelThrough(String peer) {
    Consumer<Runnable> delivered =
        peer.equals(NO_RELAY)
            ? Runnable::run
            : it -> term.host().afterDelivery(peer, Lane.EXPRESS, it);
    return new Channel<>(1, term::nowMs, wire(request -> sendThrough(peer, request), delivered));
  }

  /** As {@link #ask}, for a peer that relays through this zone. Its fence overtakes no call. */
  public void passOn(String peer, Request advance, Consumer<Reply> onReply, Runnable onLost) {
    if (!advance.getAdvance().getFence()) {
      ask(advance, onReply, onLost);
    } else if (fencing.add(peer)) {
      term.host()
          .afterDelivery(
              shard,
              () -> {
                fencing.remove(peer);
                ask(advance, onReply, onLost);
              });
    }
  }

  /** Makes one call, which is not repeated. The listener hears its reply, or that it was lost. */
  public void ask(Request request, Consumer<Reply> onReply, Runnable onLost) {
    var outcome =
        new Channel.Outcome<Said>() {
          @Override
          public void onAnswer(Said said) {
            onReply.accept(said.reply());
          }

          @Override
          public void onLost() {
            onLost.run();
          }
        };
    // Its caller asks again for what is lost, so it may be a copy of an abandoned call.
    boolean mayBeCopy = !request.hasAdvance() || request.getAdvance().getBundlesCount() > 0;
    if (!isReachable()
        || !direct.isOpen()
        || (mayBeCopy && direct.carriesAbandoned())
        || !direct.send(request, outcome)) {
      onLost.run();
    }
  }

  /** As {@link #ask}, for the heads of up to a page of jobs. A refusal counts as a loss. */
  public void askHeads(List<String> jobs, Consumer<List<SinkJob>> onHeads, Runnable onLost) {
    ask(
        Request.newBuilder().setGetHeads(GetHeadsRequest.newBuilder().addAllJobs(jobs)).build(),
        reply -> {
          if (reply.hasGetHeads()) {
            onHeads.accept(reply.getGetHeads().getJobsList());
          } else {
            onLost.run();
          }
        },
        onLost);
  }

  /** Z2: runs the action if the shard now shows that it has no record which this zone has lost. */
  public void ifZoneLacksNothing(Runnable action) {
    ask(
        Request.newBuilder().setAdvance(emptyAdvance()).build(),
        reply -> {
          if (compare(reply) && maySign()) {
            action.run();
          }
        },
        () -> {});
  }

  /** Sends a read that nothing waits for, so that a slow answer does not hold up moves. */
  public void askAside(Request.Builder request) {
    if (isReachable()) {
      // Neither a channel nor a probe has such an id.
      send(request.setId(lastProbeId - 2));
    }
  }

  /** R14: what was asked before may have been answered by a sink that has since been restored. */
  public void onConnected() {
    liveness.onHeard();
    probedMs = Long.MIN_VALUE / 2;
    connectedMs = term.nowMs();
    viewVersion = 0;
    fencing.clear();
    direct.onReplaced();
    relayed.values().forEach(Channel::disown);
  }

  /** The stream that carries what is relayed through this peer is new. */
  public void onPeerConnected(String peer) {
    Channel<Request, Said> channel = relayed.get(peer);
    if (channel != null) {
      channel.onReplaced();
    }
  }

  public void onReply(Reply reply) {
    if (Marks.isSuperseded(reply, mark())) {
      return;
    }
    liveness.onHeard();
    marks.onReply(reply);
    if (Marks.recovery(mark()) > (recovery == null ? 0 : recovery.number())) {
      recovery =
          new RecoveryReport(
              term, this, Marks.recovery(mark()), job -> shards.indexOf(job) == shard);
      // The recovered shard may count its views from an earlier one.
      view = view.toBuilder().clearVersion().build();
      viewVersion = 0;
    }
    hearCalendar(reply);
    Probe probe = probes.get(reply.getId());
    if (probe == null) {
      answer(direct, new Said(reply, false));
      return;
    }
    liveness.onEcho(probe.sentMs());
    stoppage.onProbeAnswered(reply, format(), term.nowMs());
    time.onReply(reply.getAdvance(), term.nowMs() - probe.sentMs());
    takeAnswer(probe, reply);
    if (reply.hasAdvance()) {
      // A shard that is waiting gives no mark, so for the marks that is no answer.
      if (reply.hasMark()) {
        marks.onShown(probe.hearsay());
      }
      coldStartReply.onInquiry(reply.getAdvance().getInquiry());
    }
    // The latest answer counts, not the highest version, which falls when a shard is restored.
    if (reply.getAdvance().hasView() && probe.sentMs() >= Math.max(viewedMs, connectedMs)) {
      view = reply.getAdvance().getView();
      viewVersion = view.getVersion();
    }
    if (reply.hasAdvance() && probe.sentMs() >= Math.max(viewedMs, connectedMs)) {
      writeOffStamp = reply.getAdvance().getWriteOffStamp();
    }
    if (reply.hasAdvance() && view.getVersion() > 0) {
      viewedMs = Math.max(viewedMs, probe.sentMs());
    }
    if (reply.hasAdvance() && probe.sentMs() >= connectedMs) {
      adoptedRoster = reply.getAdvance().getAdoptedRosterVersion();
      recoveryChallenge = reply.getAdvance().getRecoveryChallenge();
      disk = reply.getAdvance().getDisk();
      believesRecovery = reply.getAdvance().getBelievesRecovery();
      oldRecords.onReply(reply.getAdvance());
      latestRecordMs = reply.getAdvance().getLastSeen().getLatestTimeMs();
      probed.accept(reply.getAdvance());
    }
  }

  void onInventory(Inventory inventory) {
    if (shard < inventory.getMarksCount()) {
      marks.onWorkersMark(inventory.getWorker(), inventory.getMarks(shard));
    }
    if (recovery != null) {
      recovery.onInventory(inventory);
    }
  }

  void onMarksOfStates(String worker, List<Mark> ofEachShard) {
    if (shard < ofEachShard.size()) {
      marks.onMarkOfState(worker, ofEachShard.get(shard));
    }
  }

  ColdStartReply coldStartReply() {
    return coldStartReply;
  }

  public void onRelayed(String peer, Reply reply) {
    if (isReachable() || Marks.isSuperseded(reply, mark())) {
      return;
    }
    hearCalendar(reply);
    Probe probe = probes.get(reply.getId());
    if (probe == null) {
      marks.onRelayed(peer, reply);
      answer(relayed.computeIfAbsent(peer, this::channelThrough), new Said(reply, true));
      return;
    }
    takeAnswer(probe, reply);
    if (reply.hasAdvance() && probe.sentMs() >= rumouredMs) {
      // The shard leaves out a view that the zone has.
      rumoured =
          (reply.getAdvance().hasView() ? reply.getAdvance().getView() : view).getZonesList();
      rumouredMs = probe.sentMs();
    }
  }

  private void takeAnswer(Probe probe, Reply reply) {
    var _ = compare(reply);
    // A probe from before the zone heard of a recovery counts records that the shard may have lost.
    if (reply.getAdvance().hasShipping() && (recovery == null || recovery.isDone())) {
      shippedLeaves.onAnswer(
          probe.confirmedBelow(), reply.getAdvance().getShipping(), term.nowMs());
    }
  }

  private void answer(Channel<Request, Said> channel, Said said) {
    if (channel.wasGivenUp(said.reply().getId())) {
      late.accept(said);
    }
    channel.onAnswer(said.reply().getId(), said, said.reply().hasRefusal());
  }

  private void hearCalendar(Reply reply) {
    if (reply.getAdvance().getTimeMs() > 0) {
      calendarMs = reply.getAdvance().getTimeMs();
      calendarHeardMs = term.nowMs();
    }
  }

  public void tick() {
    Channel<Request, Said> used = forAdvances();
    for (Channel<Request, Said> channel : Iterables.concat(List.of(direct), relayed.values())) {
      if (!channel.equals(used)) {
        channel.abandon();
      }
    }
    used.tick(liveness.roundTripMs());
    if (recovery != null) {
      recovery.tick();
    }
    oldRecords.tick();
    if (coldStartReply.tick() || shipping.isWaiting() || term.nowMs() - probedMs >= IDLE_PROBE_MS) {
      probedMs = term.nowMs();
      liveness.onAsked();
      marks.onProbing();
      long atShard = shippedLeaves.below();
      if (recovery == null || recovery.isDone()) {
        atShard =
            Longs.min(
                term.state().jobs().firstUnconfirmedLeaf(),
                term.state().restoration().firstLeafInDoubt(),
                term.state().archive().tree().size());
        confirmedBelow = format().has(Feature.SINK_RECOVERY) ? atShard : confirmedBelow;
      }
      lastProbeId += Channel.ID_STEP;
      List<Mark> hearsay = marks.hearsay();
      probes.put(lastProbeId, new Probe(probedMs, hearsay, atShard));
      var probe = emptyAdvance().addAllHearsay(hearsay);
      if (lacksStandbyNote()) {
        probe.setStandbyNote(term.state().standbyNote());
      }
      probe.addAllHeard(neighbours.heardSince(term.nowMs() - 2 * IDLE_PROBE_MS));
      if (maySign()) {
        advert.tell(probe);
      }
      if (!isReachable()) {
        // A relay shows its own mark with the request.
        var _ =
            sendThrough(
                relay(),
                Request.newBuilder()
                    .setId(lastProbeId)
                    .setAdvance(probe.clone().addHearsay(0, mark())));
      }
      probe.setTestimony(coldStartReply.given());
      if (writeOffReport != null) {
        probe.setWriteOff(writeOffReport);
        if (writeOffReport.getWait().isEmpty()) {
          probe.addAllCaughtUpWith(writeOffReport.getBroughtForList());
        }
      }
      if (recoveryClaim.getChallengesList().contains(recoveryChallenge)) {
        probe.setRecoveryClaim(recoveryClaim);
      }
      time.tell(probe);
      send(Request.newBuilder().setId(lastProbeId).setAdvance(probe));
    }
  }

  private boolean send(Request.Builder request) {
    return term.host().toSink(shard, marks.showIn(request));
  }

  /** It keeps to one peer until that fails and another can take over. */
  private String relay() {
    if (!canRelay(relay)) {
      Neighbour other = neighbours.relay(shard);
      relay = other == null ? relay : other.zone();
    }
    return relay;
  }

  private boolean canRelay(String peer) {
    return !peer.equals(NO_RELAY) && neighbours.get(peer).canRelay(shard);
  }

  private boolean sendThrough(String peer, Request.Builder request) {
    PeerCall call = PeerCall.newBuilder().setRelay(request).setShard(shard).build();
    return canRelay(peer) && term.host().toPeer(peer, Lane.EXPRESS, call);
  }

  public void checkInvariants() {
    direct.checkInvariants();
    relayed.values().forEach(Channel::checkInvariants);
    verify(
        viewVersion == 0 || viewVersion == view.getVersion(),
        "the zone claims only the view that it has");
    verify(
        adoptableRoster <= term.state().roster().version(),
        "the shard is offered no roster that the zone lacks");
    verify(
        recovery == null || recovery.number() == Marks.recovery(mark()),
        "the zone reports to the newest recovery");
  }
}
