package custody.server;

import custody.api.Cosignature;
import custody.core.log.Signing;
import custody.core.zone.ZoneState;
import java.util.HashSet;
import java.util.Set;

/**
 * The exchange of signatures among a zone's replicas. One whose key is quick volunteers: it signs
 * each root as it applies the entry, which spares the leader a round trip. Used on the loop.
 */
final class Cosigners {
  private final Notary notary;
  private final Siblings siblings;
  private final Set<Integer> volunteers = new HashSet<>();
  private long askedSize;

  /** The replica that last acted as leader, or 0. */
  private int collector;

  private long offeredSize;

  Cosigners(Notary notary, Siblings siblings) {
    this.notary = notary;
    this.siblings = siblings;
  }

  /** As leader: asks those who will not sign unasked, or everyone if it has asked this before. */
  void ask(long size) {
    if (size == askedSize) {
      volunteers.clear();
    }
    askedSize = size;
    Signing question = Signing.newBuilder().setSize(size).build();
    siblings.all().stream()
        .filter(member -> !volunteers.contains(member))
        .forEach(member -> siblings.tell(member, question));
  }

  void onSigned(int member, Signing signing) {
    if (signing.getVolunteers()) {
      volunteers.add(member);
    }
  }

  void onDeposed() {
    volunteers.clear();
  }

  void onLedBy(int leader) {
    collector = leader;
  }

  void onAsked(int leader, long size, ZoneState state) {
    collector = leader;
    notary.ask(size, cosignature -> siblings.tell(leader, answer(size, cosignature).build()));
    notary.signIfDue(state);
  }

  void onApplied(ZoneState state) {
    notary.deleteRetiredKeys(state);
    long size = state.archive().tree().size();
    if (collector != 0 && size != offeredSize) {
      offeredSize = size;
      notary.signIfQuick(
          state,
          size,
          signed -> siblings.tell(collector, answer(size, signed).setVolunteers(true).build()));
    }
    notary.signIfDue(state);
  }

  private static Signing.Builder answer(long size, Cosignature cosignature) {
    return Signing.newBuilder().setSize(size).setCosignature(cosignature);
  }
}
