package custody.lineage;

import custody.api.Limits;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;

/** A job's labels as records hold them: "key=value" pairs, sorted by key and joined by commas. */
public final class Labels {
  private static final String RULE =
      " must be text of at most "
          + Limits.NAME_CHARS
          + " characters, with no comma, equals sign or control character";

  private Labels() {}

  /**
   * Gives the one spelling of these labels.
   *
   * @throws IllegalArgumentException naming what is wrong with them
   */
  public static String encode(Map<String, String> labels) {
    var pairs = new StringJoiner(",");
    new TreeMap<>(labels)
        .forEach((key, value) -> {
          checkPair(key, value);
          pairs.add(key + "=" + value);
        });
    checkTotal(pairs.length());
    return pairs.toString();
  }

  /**
   * Reverses {@link #encode}.
   *
   * @throws IllegalArgumentException if the text is not that one spelling
   */
  public static SortedMap<String, String> decode(String encoded) {
    checkTotal(encoded.length());
    var labels = new TreeMap<String, String>();
    if (encoded.isEmpty()) {
      return labels;
    }
    for (String pair : encoded.split(",", -1)) {
      int equals = pair.indexOf('=');
      if (equals < 0) {
        throw new IllegalArgumentException("a label has no equals sign; write it as key=value");
      }
      String key = pair.substring(0, equals);
      String value = pair.substring(equals + 1);
      checkPair(key, value);
      if (!labels.isEmpty() && key.compareTo(labels.lastKey()) <= 0) {
        throw new IllegalArgumentException("the label " + key + " is repeated or out of order");
      }
      labels.put(key, value);
    }
    return labels;
  }

  private static void checkPair(String key, String value) {
    if (key.isEmpty()) {
      throw new IllegalArgumentException("a label has an empty key; give it a name");
    }
    if (!isPlain(key)) {
      throw new IllegalArgumentException("a label's key" + RULE);
    }
    if (!isPlain(value)) {
      throw new IllegalArgumentException("the value of the label " + key + RULE);
    }
  }

  private static boolean isPlain(String text) {
    if (text.length() > Limits.NAME_CHARS) {
      return false;
    }
    for (int i = 0; i < text.length(); ) {
      int c = text.codePointAt(i);
      // A lone surrogate would not survive UTF-8.
      if (c == ',' || c == '=' || Character.isISOControl(c) || isSurrogate(c)) {
        return false;
      }
      i += Character.charCount(c);
    }
    return true;
  }

  private static boolean isSurrogate(int c) {
    return c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE;
  }

  private static void checkTotal(int chars) {
    if (chars > Limits.LABELS_CHARS) {
      throw new IllegalArgumentException(
          "the labels take %d characters; keep them within %d"
              .formatted(chars, Limits.LABELS_CHARS));
    }
  }
}
