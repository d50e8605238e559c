package custody.core.leader;

import custody.api.Certificate;
import custody.api.Cosignature;
import custody.core.zone.ZoneState;
import custody.lineage.Roster;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects a quorum's signatures, only ever on the newest root, so one covers all that waited. */
public final class Certifier {
  private static final int ASK_AGAIN_MS = 100;

  private static final int ROLL_CALL_EVERY_MS = 2000;

  private record Waiter(long size, Consumer<Certificate> action) {}

  private final ZoneState state;
  private final ZoneHost host;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private @Nullable Certificate newest;
  private Certificate.@Nullable Builder round;
  private long begunMs;
  private long askedMs;
  private long calledMs;
  private long sizeToCall;

  Certifier(ZoneState state, ZoneHost host) {
    this.state = state;
    this.host = host;
    this.calledMs = host.monotonicMs();
    this.sizeToCall = state.archive().tree().size();
  }

  /** The newest certificate, unless the roster that signed it has been replaced. */
  public @Nullable Certificate newest() {
    return newest != null && newest.getRosterVersion() == state.roster().version() ? newest : null;
  }

  /** Runs the action once every record written so far is certified. */
  public void whenCertified(Consumer<Certificate> action) {
    waiters.add(new Waiter(state.archive().tree().size(), action));
  }

  public int waiting() {
    return waiters.size();
  }

  /** How long the present round has lacked a quorum. */
  public long uncertifiedMs() {
    return round == null ? 0 : host.monotonicMs() - begunMs;
  }

  public void onCosignature(long size, Cosignature cosignature) {
    Roster roster = state.roster();
    if (round == null
        || round.getSize() != size
        || round.getRosterVersion() != roster.version()
        || round.getSignaturesList().stream()
            .anyMatch(had -> had.getKeyIndex() == cosignature.getKeyIndex())
        || !roster.accepts(cosignature, size, round.getRoot())) {
      return;
    }
    if (round.addSignatures(cosignature).getSignaturesCount() == roster.quorum()) {
      newest = round.build();
      round = null;
    }
  }

  /**
   * A replica that signs another root is found out here. It is asked about a size that it has had
   * time to reach.
   */
  public void tick() {
    if (host.monotonicMs() - calledMs >= ROLL_CALL_EVERY_MS) {
      calledMs = host.monotonicMs();
      host.callRoll(sizeToCall);
      sizeToCall = state.archive().tree().size();
    }
  }

  public void flush() {
    ask();
    Certificate certificate = newest();
    while (certificate != null
        && !waiters.isEmpty()
        && waiters.element().size() <= certificate.getSize()) {
      waiters.remove().action().accept(certificate);
    }
  }

  private void ask() {
    long size = state.archive().tree().size();
    long version = state.roster().version();
    if (round != null && round.getRosterVersion() == version) {
      if (host.monotonicMs() - askedMs < ASK_AGAIN_MS) {
        return;
      }
    } else if (newest == null || newest.getSize() < size) {
      begunMs = host.monotonicMs();
      round =
          Certificate.newBuilder()
              .setZone(state.name())
              .setRosterVersion(version)
              .setSize(size)
              .setRoot(state.archive().tree().root(size));
    } else {
      return;
    }
    askedMs = host.monotonicMs();
    host.askForSignatures(round.getSize());
  }
}
