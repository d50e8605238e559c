package custody.lineage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An append-only RFC 6962 tree that can prove any size it has had. Memory does not grow with it:
 * only the right edge and recently used tiles are kept. Not thread-safe.
 */
public final class MerkleTree {
  /** Covers the newest 15,000 leaves or so, in 1 MiB. */
  private static final int CACHED_TILES = 1024;

  private record TileId(int level, long index) {}

  private final TileStore store;

  /** Each level's unfinished tile, once it has been needed. */
  private final @Nullable Tile[] edge = new Tile[Long.SIZE / Tile.HEIGHT];

  private final LinkedHashMap<TileId, Tile> recent = new LinkedHashMap<>(16, 0.75f, true);
  private int unflushedLevels;
  private long size;

  /** A leader asks for each root twice: to sign it, and to check the others' signatures. */
  private ByteString lastRoot = Proofs.EMPTY_ROOT;

  private long lastRootSize;

  /** Opens the tree whose first {@code size} leaves were flushed to the store. */
  public MerkleTree(TileStore store, long size) {
    this.store = store;
    this.size = size;
  }

  public long size() {
    return size;
  }

  /** Adds a leaf and returns its index. */
  public long append(ByteString leafHash) {
    if (leafHash.size() != Hashes.BYTES) {
      throw new IllegalArgumentException("a leaf hash has 32 bytes, not " + leafHash.size());
    }
    ByteString hash = leafHash;
    for (int level = 0; ; level++) {
      Tile tile = edge(level);
      tile.add(hash);
      if (!tile.isFull()) {
        unflushedLevels |= 1 << level;
        return size++;
      }
      var id = new TileId(level, countAt(level) / Tile.WIDTH);
      store.write(level, id.index(), tile.hashes());
      remember(id, tile);
      edge[level] = new Tile();
      unflushedLevels &= ~(1 << level);
      hash = tile.node(Tile.HEIGHT, 0);
    }
  }

  /** Writes the unfinished tiles that have changed. A full one is written at once. */
  public void flush() {
    for (int level = 0; level < edge.length; level++) {
      if ((unflushedLevels & (1 << level)) != 0) {
        store.write(level, countAt(level) / Tile.WIDTH, edge(level).hashes());
      }
    }
    unflushedLevels = 0;
  }

  /** The root over the first {@code size} leaves. */
  public ByteString root(long size) {
    Objects.checkFromToIndex(0, size, this.size);
    if (size != lastRootSize) {
      lastRoot = size == 0 ? Proofs.EMPTY_ROOT : hash(0, size);
      lastRootSize = size;
    }
    return lastRoot;
  }

  /** A bundle's proof of these leaves, in the tree of the first {@code size}. */
  public ByteString prove(long size, long[] ascendingIndexes) {
    Objects.checkFromToIndex(0, size, this.size);
    if (!Proofs.ascendWithin(ascendingIndexes, size)) {
      throw new IllegalArgumentException("the indexes must ascend within a tree of " + size);
    }
    var proof = new ArrayList<ByteString>();
    prove(0, size, ascendingIndexes, 0, ascendingIndexes.length, proof);
    return Proofs.concatenate(proof);
  }

  private void prove(long start, long end, long[] indexes, int from, int to, List<ByteString> out) {
    if (from == to) {
      out.add(hash(start, end));
    } else if (to - from < end - start) {
      long split = Proofs.split(start, end);
      int middle = Proofs.firstAtLeast(split, indexes, from, to);
      prove(start, split, indexes, from, middle, out);
      prove(split, end, indexes, middle, to, out);
    }
  }

  /** RFC 6962's proof of one leaf, in the tree of the first {@code size}. */
  public List<ByteString> proveInclusion(long index, long size) {
    Objects.checkFromToIndex(index, size, this.size);
    var downwards = new ArrayList<ByteString>();
    for (long start = 0, end = size; end - start > 1; ) {
      long split = Proofs.split(start, end);
      if (index < split) {
        downwards.add(hash(split, end));
        end = split;
      } else {
        downwards.add(hash(start, split));
        start = split;
      }
    }
    return List.copyOf(downwards.reversed());
  }

  public ByteString leafHash(long index) {
    return hash(Objects.checkIndex(index, size), index + 1);
  }

  /** RFC 6962's proof that one size extends another. Empty if the old is 0 or they are equal. */
  public List<ByteString> proveConsistency(long oldSize, long size) {
    Objects.checkFromToIndex(oldSize, size, this.size);
    if (oldSize == 0) {
      return List.of();
    }
    var downwards = new ArrayList<ByteString>();
    long start = 0;
    long end = size;
    while (end != oldSize) {
      long split = Proofs.split(start, end);
      if (oldSize <= split) {
        downwards.add(hash(split, end));
        end = split;
      } else {
        downwards.add(hash(start, split));
        start = split;
      }
    }
    if (start > 0) {
      downwards.add(hash(start, end));
    }
    return List.copyOf(downwards.reversed());
  }

  /** The root of the subtree over the leaves from {@code start} up to {@code end}. */
  private ByteString hash(long start, long end) {
    if (Long.bitCount(end - start) > 1) {
      long split = Proofs.split(start, end);
      return Hashes.node(hash(start, split), hash(split, end));
    }
    int height = Long.numberOfTrailingZeros(end - start);
    int level = height / Tile.HEIGHT;
    long first = start >> (level * Tile.HEIGHT);
    return tile(new TileId(level, first / Tile.WIDTH))
        .node(height % Tile.HEIGHT, (int) (first % Tile.WIDTH));
  }

  private Tile edge(int level) {
    Tile tile = edge[level];
    if (tile == null) {
      tile = load(new TileId(level, countAt(level) / Tile.WIDTH));
      edge[level] = tile;
    }
    return tile;
  }

  private Tile tile(TileId id) {
    if (id.index() == countAt(id.level()) / Tile.WIDTH) {
      return edge(id.level());
    }
    Tile tile = recent.get(id);
    if (tile == null) {
      tile = load(id);
      remember(id, tile);
    }
    return tile;
  }

  private void remember(TileId id, Tile tile) {
    recent.put(id, tile);
    if (recent.size() > CACHED_TILES) {
      recent.pollFirstEntry();
    }
  }

  private Tile load(TileId id) {
    int width = (int) Math.min(Tile.WIDTH, countAt(id.level()) - id.index() * Tile.WIDTH);
    ByteString stored = width == 0 ? ByteString.EMPTY : store.read(id.level(), id.index());
    if (stored.size() < width * Hashes.BYTES) {
      throw new IllegalStateException("the store has lost hashes of " + id);
    }
    var tile = new Tile();
    for (int i = 0; i < width; i++) {
      tile.add(Proofs.hashAt(stored, i));
    }
    return tile;
  }

  /** How many hashes a tile level has. */
  private long countAt(int level) {
    return size >> (level * Tile.HEIGHT);
  }
}
