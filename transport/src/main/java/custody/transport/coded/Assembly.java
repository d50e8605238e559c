package custody.transport.coded;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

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
    int[] missing = IntStream.range(0, cut.dataShards()).filter(i -> !held.get(i)).toArray();
    long[][] repaired =
        ReedSolomon.repair(
            cut.reader(message),
            cut.dataShards(),
            missing,
            parity.keySet().stream().mapToInt(Integer::intValue).toArray(),
            parity.values().toArray(long[][]::new));
    for (int i = 0; i < missing.length; i++) {
      cut.copyInto(message, missing[i], Cut.toBytes(repaired[i]));
    }
  }
}
