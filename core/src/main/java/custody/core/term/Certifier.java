package custody.core.term;

import custody.api.Certificate;
import custody.api.Cosignature;
import custody.core.zone.ZoneState;
import custody.lineage.MerkleTree;
import custody.lineage.Roster;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects a quorum's signatures. It asks about one root at a time, the newest, so that one
 * signature covers all that waited. Replicas with quick keys sign the roots in between too.
 */
public final class Certifier {
  private static final int ASK_AGAIN_MS = 100;

  private static final int STUCK_MS = 3000;

  /** An idle zone signs this often, so that it learns that it cannot before a job depends on it. */
  private static final int PROBE_EVERY_MS = 5000;

  private static final int ROLL_CALL_EVERY_MS = 2000;

  /** Far more roots than are ever in flight while a quorum is signing. */
  private static final int MAX_PARTLY_SIGNED = 64;

  private record Waiter(long size, Consumer<Certificate> action) {}

  private final ZoneState state;
  private final ZoneHost host;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private @Nullable Certificate newest;
  private final NavigableMap<Long, Certificate.Builder> partlySigned = new TreeMap<>();
  private long rosterVersion = -1;

  /** Smaller trees are certified already, or lack the present roster. */
  private long leastSize = 1;

  private long askedSize;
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
    if (newest == null || newest.getRosterVersion() != state.roster().version()) {
      return null;
    }
    return state.restoration().isRestored()
        ? newest.toBuilder().setByRestoredZone(true).build()
        : newest;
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
    return askedSize < leastSize ? 0 : host.monotonicMs() - begunMs;
  }

  /** Whether it has lacked one for so long that no job should be stopped in the hope of it. */
  public boolean isStuck() {
    return uncertifiedMs() > STUCK_MS;
  }

  public void onCosignature(long size, Cosignature cosignature) {
    Roster roster = roster();
    MerkleTree tree = state.archive().tree();
    if (size < leastSize || size > tree.size()) {
      return;
    }
    Certificate.Builder certificate = partlySigned.get(size);
    if (certificate == null) {
      certificate =
          Certificate.newBuilder()
              .setZone(state.name())
              .setRosterVersion(roster.version())
              .setSize(size)
              .setRoot(tree.root(size));
    }
    if (certificate.getSignaturesList().stream()
            .anyMatch(had -> had.getKeyIndex() == cosignature.getKeyIndex())
        || !roster.accepts(cosignature, size, certificate.getRoot())) {
      return;
    }
    partlySigned.put(size, certificate.addSignatures(cosignature));
    if (certificate.getSignaturesCount() == roster.quorum()) {
      newest = certificate.setTag(state.restoration().tag(certificate)).build();
      leastSize = size + 1;
      partlySigned.headMap(leastSize).clear();
    } else if (partlySigned.size() > MAX_PARTLY_SIGNED) {
      partlySigned.remove(partlySigned.firstKey() == askedSize ? size : partlySigned.firstKey());
    }
  }

  /**
   * A replica that signs another root is found out here. It is asked about a size that it has had
   * time to reach.
   */
  public void tick() {
    long size = state.archive().tree().size();
    if (host.monotonicMs() - begunMs >= PROBE_EVERY_MS) {
      askAgain();
    }
    if (host.monotonicMs() - calledMs >= ROLL_CALL_EVERY_MS) {
      calledMs = host.monotonicMs();
      host.callRoll(sizeToCall);
      sizeToCall = size;
    }
  }

  /** Begins a round even if the tree is certified already, unless one has only just begun. */
  public void askAgain() {
    long size = state.archive().tree().size();
    if (0 < size && size < leastSize && host.monotonicMs() - begunMs >= ASK_AGAIN_MS) {
      leastSize = size;
      askedSize = 0;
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
    roster();
    long nowMs = host.monotonicMs();
    if (askedSize < leastSize && leastSize <= state.archive().tree().size()) {
      askedSize = state.archive().tree().size();
      begunMs = nowMs;
    } else if (askedSize < leastSize || nowMs - askedMs < ASK_AGAIN_MS) {
      return;
    }
    askedMs = nowMs;
    host.askForSignatures(askedSize);
  }

  /** The present roster. If it is new, the signatures collected so far count for nothing. */
  private Roster roster() {
    Roster roster = state.roster();
    if (roster.version() != rosterVersion) {
      rosterVersion = roster.version();
      leastSize = state.archive().tree().size();
      askedSize = 0;
      partlySigned.clear();
    }
    return roster;
  }
}
