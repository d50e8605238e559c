package custody.core.offsite;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Files in memory, for the simulator and for tests. Only for one thread. */
public final class MemoryStorage implements Storage {
  private final NavigableMap<String, ByteString> files = new TreeMap<>();
  private BooleanSupplier fails = () -> false;
  private BooleanSupplier isFull = () -> false;
  private @Nullable String refusedPrefix;

  /** Changing the map changes the storage. */
  public NavigableMap<String, ByteString> files() {
    return files;
  }

  /** It is asked before each call, and again after each change, whose answer it can so lose. */
  public void failWhen(BooleanSupplier condition) {
    fails = condition;
  }

  public void fullWhen(BooleanSupplier condition) {
    isFull = condition;
  }

  /** No file whose name begins so can be created. Null allows all again. */
  public void refuseNew(@Nullable String prefix) {
    refusedPrefix = prefix;
  }

  @Override
  public boolean create(String name, ByteString contents) throws IOException {
    mayFail();
    if (isFull.getAsBoolean() || (refusedPrefix != null && name.startsWith(refusedPrefix))) {
      throw new IOException("the storage is full");
    }
    boolean created = files.putIfAbsent(name, contents) == null;
    mayFail();
    return created;
  }

  @Override
  public boolean exists(String name) throws IOException {
    return read(name) != null;
  }

  @Override
  public @Nullable ByteString read(String name) throws IOException {
    mayFail();
    return files.get(name);
  }

  @Override
  public List<String> list(String folder) throws IOException {
    mayFail();
    String prefix = folder + "/";
    return files.tailMap(prefix).keySet().stream()
        .takeWhile(name -> name.startsWith(prefix))
        .map(name -> Splitter.on('/').splitToList(name.substring(prefix.length())).getFirst())
        .distinct()
        .toList();
  }

  @Override
  public void delete(String name) throws IOException {
    mayFail();
    files.remove(name);
    mayFail();
  }

  private void mayFail() throws IOException {
    if (fails.getAsBoolean()) {
      throw new IOException("the storage is away");
    }
  }

  @Override
  public String toString() {
    return "memory";
  }
}
