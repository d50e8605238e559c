package custody.cli.input;

import com.google.protobuf.ByteString;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One row of a file.
 *
 * @param line where it starts, from 1
 * @param cells those that were given, by column, exactly as they were written
 */
public record Row(long line, Map<String, String> cells) {
  /** The cell without the spaces around it, or the fallback if that leaves nothing. */
  public String text(String column, String fallback) {
    String text = Columns.trim(cells.getOrDefault(column, ""));
    return text.isEmpty() ? fallback : text;
  }

  Row with(String column, String cell) {
    var changed = new HashMap<>(cells);
    changed.put(column, cell);
    return new Row(line, changed);
  }

  /** The column's text, or the bytes in the column of that name with "_base64". Null if neither. */
  public @Nullable ByteString bytes(String column) {
    String text = cells.get(column);
    String encoded = text(column + "_base64", "");
    if (encoded.isEmpty()) {
      return text == null ? null : ByteString.copyFromUtf8(text);
    } else if (text != null) {
      throw new IllegalArgumentException(
          "it has both %1$s and %1$s_base64. Remove one".formatted(column));
    }
    try {
      return ByteString.copyFrom(Base64.getDecoder().decode(encoded));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%1$s_base64 is not base64. Put plain text under %1$s".formatted(column), e);
    }
  }
}
