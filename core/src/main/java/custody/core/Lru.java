package custody.core;

import java.util.LinkedHashMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A map that forgets its least recently used entries once their total weight passes a bound. */
public final class Lru<K, V> {
  private final LinkedHashMap<K, V> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final ToIntFunction<V> weigher;
  private final long maxWeight;
  private long weight;

  public Lru(long maxWeight, ToIntFunction<V> weigher) {
    this.maxWeight = maxWeight;
    this.weigher = weigher;
  }

  public Lru(int maxEntries) {
    this(maxEntries, _ -> 1);
  }

  public @Nullable V get(K key) {
    return entries.get(key);
  }

  public V get(K key, Function<K, V> loader) {
    V value = entries.get(key);
    if (value == null) {
      value = loader.apply(key);
      put(key, value);
    }
    return value;
  }

  public void remove(K key) {
    V removed = entries.remove(key);
    weight -= removed == null ? 0 : weigher.applyAsInt(removed);
  }

  public void put(K key, V value) {
    V replaced = entries.put(key, value);
    weight += weigher.applyAsInt(value) - (replaced == null ? 0 : weigher.applyAsInt(replaced));
    while (weight > maxWeight) {
      weight -= weigher.applyAsInt(entries.pollFirstEntry().getValue());
    }
  }
}
