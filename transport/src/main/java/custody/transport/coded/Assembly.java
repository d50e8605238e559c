package custody.transport.coded;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** A piece that is arriving. Its data goes straight into its message's bytes. */
final class Assembly {
  final Cut cut;
  final long firstPiece;

  private final byte[] message;
  private final BitSet held = new BitSet();
  private final Map<Integer, long[]> parity = new TreeMap<>();

  Assembly(Cut cut, long firstPiece, byte[] message) {
    this.firstPiece = firstPiece;
    this.cut = cut;
    this.message = message;
  }

  int held() {
    return held.cardinality();
  }

  /** Returns whether the piece is now whole. */
  boolean add(int index, ByteString shard) {
    CodedLink.require(
        index >= 0 && index < ReedSolomon.SHARDS && shard.size() == cut.sizeOf(index),
        "a shard does not fit its piece");
    held.set(index);
    if (index < cut.dataShards()) {
      cut.copyInto(message, index, shard);
    } else {
      parity.put(index, cut.toWords(shard));
    }
    return held() == cut.dataShards();
  }

  /** Works out the data that parity has stood in for. */
  void repair() {
    if (parity.isEmpty()) {
      return;
    }
    var data = new long[cut.dataShards()][];
    Arrays.setAll(data, i -> held.get(i) ? cut.toWords(cut.slice(message, i)) : new long[0]);
    ReedSolomon.repair(
        data,
        parity.keySet().stream().mapToInt(Integer::intValue).toArray(),
        parity.values().toArray(long[][]::new));
    for (int i = held.nextClearBit(0); i < data.length; i = held.nextClearBit(i + 1)) {
      cut.copyInto(message, i, Cut.toBytes(data[i]));
    }
  }
}
