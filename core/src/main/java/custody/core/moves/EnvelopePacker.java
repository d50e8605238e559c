package custody.core.moves;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import custody.api.Certificate;
import custody.api.Envelopes;
import custody.api.Footprint;
import custody.api.Parcel;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Refusal;
import custody.core.peers.Outbox;
import custody.core.peers.PeerRoom;
import custody.core.peers.ShippedLeaves;
import custody.core.peers.SinkLinks;
import custody.core.term.Term;
import custody.core.zone.RecordsBeforeSeal;
import custody.core.zone.Transfer;
import custody.core.zone.Unconfirmed;
import custody.core.zone.ZoneArchive;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedCollection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Packs sealed moves for one destination, once a certificate covers them. */
record EnvelopePacker(Term term, String zone, PeerRoom room, SinkLinks sink)
    implements Outbox.Packer<Move, PeerCall, PeerAnswer> {
  @Override
  public Outbox.@Nullable Letter<Move, PeerCall, PeerAnswer> pack(SequencedCollection<Move> line) {
    Certificate certificate = term.certifier().newest();
    if (certificate == null) {
      return null;
    }
    var earlier = new Places();
    var refused = new HashSet<Move>();
    List<Move> moves = take(line, certificate, earlier, refused);
    if (moves.isEmpty()) {
      return null;
    }
    moves.sort(Comparator.comparingLong(move -> transfer(move).leaf()));
    var envelopes = Envelopes.newBuilder().setRoster(term.state().roster().note());
    var shipment = new Shipment(moves, new ArrayList<>(moves.size()));
    long[] leaves = new long[moves.size()];
    var paying = new BitSet();
    for (int i = 0; i < leaves.length; i++) {
      paying.set(i, mustPay(moves.get(i)));
      leaves[i] = transfer(moves.get(i)).leaf();
      envelopes.addParcels(ship(moves.get(i), shipment, refused.contains(moves.get(i))));
    }
    ZoneArchive archive = term.state().archive();
    envelopes
        .setPaying(ByteString.copyFrom(paying.toByteArray()))
        .setSeals(archive.prove(certificate, leaves))
        .addAllUnconfirmed(earlier.prove(archive, certificate));
    // Verdicts are taken by what they say, whichever call they answer.
    return new Outbox.Letter<>(
        PeerCall.newBuilder().setEnvelopes(envelopes).build(),
        moves,
        answer -> onAnswer(moves, answer));
  }

  private static boolean onAnswer(List<Move> moves, PeerAnswer answer) {
    if (answer.getRefusal().getCode() == Refusal.Code.FAILED_PRECONDITION) {
      moves.forEach(move -> move.needsState = true);
    }
    return moves.stream().noneMatch(Move::awaitsVerdict);
  }

  private static boolean isFromCopy(Move move) {
    return !move.needsState && move.ahead == null && transfer(move).isCopiedThere();
  }

  /** Whether a drain sends the job only so that it pays there. No zone may run it, though. */
  private boolean mustPay(Move move) {
    return !move.run().cause.drain().isEmpty()
        && !move.hadFailed
        && (term.pool().runs(move.job) || room.runs(move.job.kind()));
  }

  /** Rules see only a job's kind and labels. */
  private static boolean areAlike(Transfer one, Transfer other) {
    return one.kind().equals(other.kind()) && one.labels().equals(other.labels());
  }

  private Parcel ship(Move move, Shipment shipment, boolean isRefused) {
    move.shipment = shipment;
    shipment.seals().add(transfer(move));
    move.run().onSent();
    move.run().route.pace().onSent(move);
    return parcel(move, isRefused);
  }

  /** Notes the moves that the destination's rules refuse, and stops if judging them takes long. */
  private List<Move> take(
      SequencedCollection<Move> line, Certificate certificate, Places earlier, Set<Move> refused) {
    var moves = new ArrayList<Move>();
    long turnEndsMs = term.nowMs() + Outbox.TURN_MS;
    boolean hasTime = true;
    boolean isRefused = false;
    int bytes = 0;
    while (hasTime && !line.isEmpty() && !earlier.areTooScattered()) {
      Move move = line.getFirst();
      if (move.awaitsVerdict()) {
        if (transfer(move).leaf() >= certificate.getSize()
            || !(moves.isEmpty() || fits(move, moves.getLast(), bytes))) {
          break;
        }
        if (moves.isEmpty() || !areAlike(transfer(move), transfer(moves.getLast()))) {
          isRefused = term.state().routing().isRefusedBy(zone, transfer(move).seal());
          hasTime = term.nowMs() < turnEndsMs;
        }
        if (isRefused) {
          refused.add(move);
        }
        moves.add(move);
        bytes += bytes(move);
        if (move.followsUnconfirmed) {
          addUnconfirmed(move, certificate, earlier);
        }
        addUnshipped(move, earlier);
      }
      line.removeFirst();
    }
    return moves;
  }

  /** Runs are kept whole, and a small state never waits for a big one to cross the link. */
  private static boolean fits(Move move, Move last, int bytes) {
    boolean isSmall = Traffic.isSmall(stateBytes(move));
    if (isSmall != Traffic.isSmall(stateBytes(last)) || bytes + bytes(move) > Run.MAX_BYTES) {
      return false;
    }
    return move.run().equals(last.run())
        || (isSmall && bytes + move.run().bytes() <= Run.MAX_BYTES);
  }

  /**
   * R10: the records before the Seal that the sink has yet to confirm travel with it. So do those
   * that it has refused, or it would wait for ever for them before it judged the verdict.
   */
  private void addUnconfirmed(Move move, Certificate certificate, Places earlier) {
    for (Unconfirmed record :
        Iterables.concat(transfer(move).refusedBefore(), term.jobs().unconfirmed(move.job))) {
      if (record.position() < transfer(move).position()
          && ZoneArchive.covers(certificate, record)) {
        earlier.add(record);
      }
    }
  }

  /**
   * R10: so do those that the off-site log may lack, or a recovery without this zone would leave a
   * gap before the Seal. The job's arrival is also in the zone that it came from, and travels only
   * while the log is behind, since a job that moves often would otherwise carry every hop.
   */
  private void addUnshipped(Move move, Places earlier) {
    ShippedLeaves shipped = sink.of(move.jobId).shippedLeaves();
    new RecordsBeforeSeal(term.state(), move.job, transfer(move))
        .since(shipped.below(), shipped.isBehind())
        .forEach(earlier::add);
  }

  private Parcel parcel(Move move, boolean isRefused) {
    Transfer transfer = transfer(move);
    Parcel ready = move.parcel;
    move.parcel = null;
    if (move.reclaiming || isRefused) {
      return Parcel.getDefaultInstance();
    }
    if (isFromCopy(move)) {
      Parcel.Builder bare = transfer.parcel(ByteString.EMPTY).toBuilder().clearState().clearSalt();
      return bare.setFromCopy(true).setFootprintBytes(move.footprint).build();
    }
    Parcel parcel =
        move.isAhead()
            ? requireNonNull(move.ahead).parcel(transfer)
            : ready != null ? ready : parcelAgain(move, transfer);
    return move.footprint > Footprint.of(transfer.stateBytes())
        ? parcel.toBuilder().setFootprintBytes(move.footprint).build()
        : parcel;
  }

  private Parcel parcelAgain(Move move, Transfer transfer) {
    return transfer.isUnstored()
        ? transfer.parcel(requireNonNull(move.unstored).read())
        : transfer.parcel(term.state().jobs().state(transfer));
  }

  private static int bytes(Move move) {
    return Move.bytes(move.job.labels(), stateBytes(move)) + move.run().cause.reason().length();
  }

  private static int stateBytes(Move move) {
    return move.reclaiming || isFromCopy(move) || move.isAhead() ? 0 : transfer(move).stateBytes();
  }

  private static Transfer transfer(Move move) {
    return requireNonNull(move.transfer);
  }
}
