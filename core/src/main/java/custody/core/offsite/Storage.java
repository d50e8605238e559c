package custody.core.offsite;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Files that never change, named like {@code a/b/c}. Every method may block for any time, and may
 * be called from any thread. {@link Object#toString} tells an operator where the storage is.
 */
public interface Storage {
  /**
   * Creates a whole file durably, or returns false if the name is taken. Of all who try one name,
   * on any machine, at most one succeeds. The file may exist even if this fails.
   */
  boolean create(String name, ByteString contents) throws IOException;

  boolean exists(String name) throws IOException;

  /** Returns null if there is no such file. */
  @Nullable ByteString read(String name) throws IOException;

  /**
   * The last parts of the names of a folder's files and folders, sorted. All of them are durable,
   * but the newest may be left out. A folder that does not exist is empty.
   */
  List<String> list(String folder) throws IOException;

  /** Does nothing if there is no such file. */
  void delete(String name) throws IOException;

  /** Nobody awaits the calls that are open, so one that hangs may fail instead. Never blocks. */
  default void stopWaiting() {}
}
