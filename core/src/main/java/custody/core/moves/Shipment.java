package custody.core.moves;

import custody.core.zone.Transfer;
import java.util.List;

/** The moves that one call took to their destination, each beside its Seal, in the call's order. */
record Shipment(List<Move> moves, List<Transfer> seals) {
  static final Shipment NONE = new Shipment(List.of(), List.of());
}
