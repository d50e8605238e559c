package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.ExcuseZonesReply;
import custody.api.ExcuseZonesRequest;
import custody.api.Federation;
import custody.api.Limits;
import custody.api.Shards;
import custody.api.Site;
import custody.core.Host;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.Trust;
import custody.core.log.Awaited;
import custody.core.sink.OutsideCopy.State;
import custody.lineage.Hashes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * R14: after a cold start, a shard serves nothing until it has checked that it lost nothing. From
 * inside, a restore from a backup looks like any other cold start.
 *
 * <p>The check asks the database, the off-site log and every zone for their newest marks. With an
 * off-site log, zones get {@link #ZONES_WAIT_MS}. The shard then resumes, by logging its running
 * {@link Processes}. Nothing else about the check is logged, so a new leader starts it again.
 *
 * <p>{@code lab/models/coldsink.cc} models the rule.
 */
final class Gate {
  static final long ZONES_WAIT_MS = 10_000;

  private static final int MOST_NAMED = 8;

  private final Trust trust;
  private final History history;
  private final Federation federation;
  private final Notebook notebook;
  private final Processes processes;
  private final MarkDesk marks;
  private final OutsideCopy database;
  private final OutsideCopy offsiteLog;
  private final Host host;
  private final long ledSinceMs;

  /** Differs in each term, so that no answer to an earlier check counts for this one. */
  private final long inquiry;

  /** A shard that has no job, and has never given a mark, can have told no zone anything. */
  private final boolean isNew;

  private final Set<String> answeredOrExcused = new HashSet<>();
  private boolean resumed;

  Gate(
      SinkState state,
      Federation federation,
      Notebook notebook,
      Processes processes,
      MarkDesk marks,
      OutsideCopy database,
      OutsideCopy offsiteLog,
      Host host,
      ByteString secret) {
    this.trust = state.trust();
    this.history = state.ledger().history();
    this.federation = federation;
    this.notebook = notebook;
    this.processes = processes;
    this.marks = marks;
    this.database = database;
    this.offsiteLog = offsiteLog;
    this.host = host;
    this.ledSinceMs = host.monotonicMs();
    this.inquiry = Hashes.sha256(secret).asReadOnlyByteBuffer().getLong() | 1;
    this.isNew = !history.hasBegun() && state.ledger().totals().getJobs() == 0;
  }

  /** Whether the shard may decide, confirm, list or release anything. */
  boolean isOpen() {
    return resumed && !isHalted() && !marks.isJudging();
  }

  /** Whether this leader has seen that the start was not cold, or has finished the check. */
  boolean hasResumed() {
    return resumed;
  }

  /** Why it is not open. A caller should try again, unless the shard has halted. */
  Refused refusal() {
    if (isHalted()) {
      return Refused.dataLoss("the sink has halted: " + history.halted());
    }
    String awaiting = describe();
    if (awaiting.isEmpty()) {
      return Refused.unavailable("the sink is checking that it lost nothing");
    }
    String wayOut = ". If a zone cannot come back, see `custody federation excuse --help`";
    return Refused.unavailable("the sink " + awaiting + (awaitedZones().isEmpty() ? "" : wayOut));
  }

  /** Resumes if it can. Returns whether it has just done so. */
  boolean update() {
    if (isChecking() && !marks.isJudging() && processes.haveMostAnswered()) {
      // 0.3.1 logs its processes at once, beside those whom it awaits.
      boolean isWarm = processes.areMostLogged() && !awaitsAnyone(notebook.note.getAwaited());
      if (isWarm || awaited().isEmpty()) {
        resumed = true;
        if (notebook.note.hasAwaited()) {
          notebook.edit().clearAwaited();
        }
        marks.begin();
        processes.log();
        return true;
      }
    }
    return false;
  }

  private static boolean awaitsAnyone(Awaited logged) {
    return logged.getDatabase() || logged.getZonesCount() > 0;
  }

  /**
   * Takes a call that a zone made itself, once all of its marks have passed. Returns the inquiry
   * that the zone has yet to answer, or 0.
   */
  long onCall(AdvanceRequest call) {
    if (call.getTestimony() == inquiry) {
      answeredOrExcused.add(call.getZone());
    }
    return resumed || answeredOrExcused.contains(call.getZone()) ? 0 : inquiry;
  }

  /** The operator gives up whatever only these zones know, for this check alone. */
  ExcuseZonesReply.Builder excuse(ExcuseZonesRequest request) {
    if (isHalted()) {
      throw refusal();
    }
    Inputs.atMost("the request", request.getZonesCount(), Limits.PAGE_ITEMS, "zones");
    if (request.getZonesCount() == 0) {
      throw Refused.invalid("name the zones to excuse");
    }
    List<String> known = zones().toList();
    for (String zone : request.getZonesList()) {
      if (!known.contains(Inputs.name("a zone's name", zone))) {
        throw Refused.notFound("zone " + zone + " is unknown here; check its name");
      }
    }
    List<String> excused =
        awaitedZones().stream().filter(request.getZonesList()::contains).toList();
    answeredOrExcused.addAll(excused);
    return ExcuseZonesReply.newBuilder().addAllExcused(excused).setAwaiting(describe());
  }

  /** For the operator, worded to follow "the sink". Empty if it waits for nobody. */
  String describe() {
    List<String> who = awaited();
    if (who.isEmpty()) {
      return "";
    }
    return "has restarted, and serves nothing until it has heard that it lost nothing from "
        + String.join(", ", who.subList(0, Math.min(who.size(), MOST_NAMED)))
        + (who.size() > MOST_NAMED ? " and " + (who.size() - MOST_NAMED) + " more" : "");
  }

  List<String> awaitedZones() {
    boolean isTimeUp =
        offsiteLog.state() == State.COMPARED && host.monotonicMs() - ledSinceMs >= ZONES_WAIT_MS;
    return !isChecking() || isNew || isTimeUp
        ? List.of()
        : zones()
            .filter(zone -> !answeredOrExcused.contains(zone) && !trust.isWrittenOff(zone))
            .toList();
  }

  private List<String> awaited() {
    var who = new ArrayList<String>();
    if (isChecking() && offsiteLog.state() == State.UNCOMPARED) {
      who.add("its off-site log");
    }
    if (isChecking() && database.state() == State.UNCOMPARED) {
      who.add("its database");
    }
    who.addAll(awaitedZones());
    return who;
  }

  /** A zone may have joined after the backup, so the federation file counts too. */
  private Stream<String> zones() {
    return Stream.concat(trust.sites().stream(), federation.getZonesList().stream())
        .map(Site::getName)
        .filter(name -> !Shards.isSink(name))
        .distinct()
        .sorted();
  }

  private boolean isChecking() {
    return !resumed && !isHalted();
  }

  private boolean isHalted() {
    return !history.halted().isEmpty();
  }
}
