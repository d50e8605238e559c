package custody.core.moves;

import custody.api.Head;
import java.util.List;

/** The moves that one call took to their destination, each beside its Seal, in the call's order. */
record Shipment(List<Move> moves, List<Head> seals) {
  static final Shipment NONE = new Shipment(List.of(), List.of());
}
