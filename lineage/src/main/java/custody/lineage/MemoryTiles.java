package custody.lineage;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tiles in memory, for a tree that need not outlive its process. */
public final class MemoryTiles implements TileStore {
  private final Map<List<Long>, ByteString> tiles = new HashMap<>();

  @Override
  public ByteString read(int level, long index) {
    return tiles.getOrDefault(List.of((long) level, index), ByteString.EMPTY);
  }

  @Override
  public void write(int level, long index, ByteString hashes) {
    tiles.put(List.of((long) level, index), hashes);
  }
}
