package custody.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.Envelopes;
import custody.api.Head;
import custody.api.Parcel;
import custody.api.PeerCall;
import custody.api.StatesAhead;
import custody.core.MemoryStore;
import custody.core.Store;
import custody.core.log.Command;
import custody.core.log.StoreAhead;
import custody.core.zone.Rules;
import custody.lineage.Hashes;
import custody.lineage.StateCipher;
import custody.promises.Promise;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that no zone can read a state that no Seal sent to it. Like a curious zone, it keeps every
 * ciphertext and key that is sent, and tries each on each.
 */
final class StatesSentAhead {
  /** What the manual says, and a moment to log that. */
  static final int ERASED_WITHIN_MS = 31_000;

  /** Enough of a state to know it for one. */
  private static final int START_BYTES = 16;

  private record Sent(String to, ByteString ciphertext) {}

  /** A key, and the Seal that it came with. */
  private record Revealed(String to, ByteString key, ByteString salt, ByteString stateHash) {}

  boolean hasErased;
  boolean hasLoggedKey;

  private final World world;
  private final Rules rules = new Rules();
  private final Map<Long, List<Head>> jobsByBatch = new HashMap<>();
  private final Set<Sent> sent = new HashSet<>();
  private final Set<Revealed> revealed = new HashSet<>();

  StatesSentAhead(World world) {
    this.world = world;
  }

  /** Takes the view of the leader that sends it, which may have been deposed. */
  void onSent(String from, ZoneView view, String to, PeerCall call) {
    if (call.hasAhead()) {
      onCiphertexts(from, view, to, call.getAhead());
    }
    Envelopes envelopes = call.getEnvelopes();
    for (int i = 0; i < envelopes.getParcelsCount(); i++) {
      Parcel parcel = envelopes.getParcels(i);
      if (parcel.hasAhead()) {
        var seal = Store.parse(envelopes.getSeals().getRecords(i), CustodyRecord.parser());
        var key =
            new Revealed(
                seal.getPeer(), parcel.getAhead().getKey(), parcel.getSalt(), seal.getStateHash());
        Promise.RESIDENCY.require(to.equals(key.to()), "%s sent %s another zone's key", from, to);
        if (revealed.add(key)) {
          sent.forEach(ciphertext -> tryKey(key, ciphertext));
        }
      }
    }
  }

  private void onCiphertexts(String from, ZoneView view, String to, StatesAhead states) {
    List<Head> jobs =
        IntStream.range(0, states.getKindsCount())
            .mapToObj(
                i -> Head.newBuilder().setKind(states.getKinds(i)).setLabels(states.getLabels(i)))
            .map(Head.Builder::build)
            .toList();
    jobsByBatch.put(states.getBatch(), jobs);
    Promise.RESIDENCY.require(
        jobs.stream().allMatch(job -> view.mayMove(job, to))
            && view.drains().stream().anyMatch(it -> it.getState() == DrainInfo.State.RUNNING),
        "%s sent states ahead to %s against the rules, or with no drain",
        from,
        to);
    Promise.RESIDENCY.require(
        !PayingJob.hasStateIn(states.toByteString()), "%s sent a state ahead in the clear", from);
    for (ByteString text : states.getCiphertextsList()) {
      var ciphertext = new Sent(to, text);
      sent.add(ciphertext);
      revealed.forEach(key -> tryKey(key, ciphertext));
    }
  }

  private static void tryKey(Revealed key, Sent sent) {
    ByteString start = sent.ciphertext().substring(0, START_BYTES);
    if (PayingJob.hasStateIn(StateCipher.decrypt(key.key(), start))) {
      ByteString state = StateCipher.decrypt(key.key(), sent.ciphertext());
      Promise.RESIDENCY.require(
          key.to().equals(sent.to()) && Hashes.state(key.salt(), state).equals(key.stateHash()),
          "a key that %s has opens a state that no Seal sent to %s",
          key.to(),
          sent.to());
    }
  }

  void beforeApply(SimulatedZone zone, Command command) {
    StoreAhead store = command.getStoreAhead();
    for (Head job : jobsByBatch.getOrDefault(store.getBatch(), List.of())) {
      Promise.RESIDENCY.require(
          rules.objectionToEntry(zone.view().policy(), job, store.getSender(), zone.name) == null,
          "%s logged a ciphertext that its policy refuses",
          zone.name);
    }
    hasErased |= command.hasEraseAhead();
    hasLoggedKey |=
        command.getReceive().getEnvelopes().getParcelsList().stream().anyMatch(Parcel::hasAhead);
  }

  /** Whether they wait, or have become some job's state or copy. */
  static long countCiphertextsIn(MemoryStore store) {
    return store.rows().entrySet().stream()
        .filter(row -> row.getKey().byteAt(0) == Store.LARGE_VALUES)
        .filter(row ->
            !PayingJob.hasStateIn(Store.parse(row.getValue(), BytesValue.parser()).getValue()))
        .count();
  }

  Stream<String> leftovers() {
    return world.remainingZones().stream()
        .filter(zone -> zone.view().countSentAhead() > 0)
        .map(zone -> zone.name + " keeps a state that was sent ahead, and that no Admit claimed");
  }
}
