package custody.core.leader;

import custody.api.Certificate;
import custody.api.Envelopes;
import custody.api.Parcel;
import custody.api.PeerCall;
import custody.core.rows.Place;
import custody.core.rows.Transfer;
import custody.core.rows.Unconfirmed;
import custody.core.zone.Archive;
import custody.core.zone.Parcels;
import custody.core.zone.ZoneState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SequencedMap;
import java.util.TreeMap;

/** Carries envelopes down one lane, in batches, until each has a verdict. */
final class Courier {
  private static final int BATCH_BYTES = 192 << 10;
  private static final int IN_FLIGHT_BYTES = 24 << 20;
  private static final int BYTES_BESIDE_STATE = 200;
  private static final int PAUSE_WHEN_FULL_MS = 50;

  private final Term term;
  private final String zone;
  private final Lane lane;
  private final Deque<Outgoing> queue = new ArrayDeque<>();
  private final Unanswered<Outgoing> unanswered = new Unanswered<>();
  private long pausedUntilMs = Long.MIN_VALUE;

  Courier(Term term, String zone, Lane lane) {
    this.term = term;
    this.zone = zone;
    this.lane = lane;
  }

  /** A cut gives several reasons to send an envelope again, but one copy serves them all. */
  void add(Outgoing outgoing) {
    if (outgoing.queuedOn != lane) {
      outgoing.queuedOn = lane;
      queue.add(outgoing);
    }
  }

  Unanswered<Outgoing> unanswered() {
    return unanswered;
  }

  boolean hasQueued() {
    return !queue.isEmpty();
  }

  void onConnected() {
    pausedUntilMs = Long.MIN_VALUE;
  }

  void flush() {
    Certificate certificate = term.certifier().newest();
    long turnEndsMs = term.nowMs() + Places.TURN_MS;
    while (certificate != null
        && term.nowMs() >= pausedUntilMs
        && unanswered.weight() < IN_FLIGHT_BYTES
        && term.nowMs() < turnEndsMs) {
      var earlier = new Places();
      SequencedMap<Long, Outgoing> batch = takeBatch(certificate, earlier);
      if (batch.isEmpty()) {
        return;
      }
      long nowMs = term.nowMs();
      if (term.host()
          .toPeer(
              zone,
              lane,
              PeerCall.newBuilder().setEnvelopes(pack(certificate, batch, earlier)).build())) {
        batch.values().forEach(outgoing -> unanswered.add(outgoing, bytes(outgoing), nowMs));
      } else {
        batch.sequencedValues().reversed().forEach(this::putBack);
        pausedUntilMs = nowMs + PAUSE_WHEN_FULL_MS;
      }
    }
  }

  private void putBack(Outgoing outgoing) {
    outgoing.queuedOn = lane;
    queue.addFirst(outgoing);
  }

  /** By leaf, which is the order that a bundle needs. */
  private SequencedMap<Long, Outgoing> takeBatch(Certificate certificate, Places earlier) {
    var batch = new TreeMap<Long, Outgoing>();
    int bytes = 0;
    while (bytes < BATCH_BYTES
        && !earlier.areTooScattered()
        && !queue.isEmpty()
        && queue.element().transfer.getLeaf() < certificate.getSize()) {
      Outgoing next = queue.remove();
      if (next.queuedOn != lane) {
        continue;
      }
      next.queuedOn = null;
      if (next.verdict == null && !next.settled) {
        batch.put(next.transfer.getLeaf(), next);
        bytes += bytes(next);
        addUnconfirmed(next, certificate, earlier);
      }
    }
    return batch;
  }

  /** R10: the records before the Seal that the sink has yet to confirm travel with it. */
  private void addUnconfirmed(Outgoing outgoing, Certificate certificate, Places earlier) {
    for (Unconfirmed record : term.jobs().get(outgoing.job()).getUnconfirmedList()) {
      Place place = record.getPlace();
      if (record.getPosition() < outgoing.transfer.getSeal().getPosition()
          && Archive.covers(certificate, place)) {
        earlier.add(place);
      }
    }
  }

  private Envelopes.Builder pack(
      Certificate certificate, SequencedMap<Long, Outgoing> batch, Places earlier) {
    ZoneState state = term.state();
    var envelopes = Envelopes.newBuilder().setRoster(state.roster().note());
    for (Outgoing outgoing : batch.values()) {
      Transfer transfer = outgoing.transfer;
      envelopes.addParcels(
          outgoing.reclaiming || state.routing().isRefusedBy(zone, transfer.getSeal())
              ? Parcel.getDefaultInstance()
              : Parcels.of(transfer.getStay(), state.jobs().state(transfer.getStay())));
    }
    long[] leaves = batch.keySet().stream().mapToLong(Long::longValue).toArray();
    return envelopes
        .setSeals(state.archive().prove(certificate, leaves))
        .addAllUnconfirmed(state.archive().prove(certificate, earlier.all));
  }

  private static int bytes(Outgoing outgoing) {
    Transfer transfer = outgoing.transfer;
    return BYTES_BESIDE_STATE
        + transfer.getSeal().getLabels().length()
        + (outgoing.reclaiming ? 0 : transfer.getStay().getStateBytes());
  }
}
