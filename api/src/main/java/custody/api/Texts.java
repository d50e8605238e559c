package custody.api;

import com.google.protobuf.Message;
import java.util.List;

/** Finds text that protobuf would change: it writes "?" for half of a surrogate pair. */
public final class Texts {
  private Texts() {}

  public static boolean hasHalfCharacter(String text) {
    for (int i = 0; i < text.length(); ) {
      int character = text.codePointAt(i);
      if (character >= Character.MIN_SURROGATE && character <= Character.MAX_SURROGATE) {
        return true;
      }
      i += Character.charCount(character);
    }
    return false;
  }

  /** Looks at every field, at any depth. */
  public static boolean hasHalfCharacter(Message message) {
    return message.getAllFields().values().stream().anyMatch(Texts::isSpoiled);
  }

  private static boolean isSpoiled(Object value) {
    return switch (value) {
      case String text -> hasHalfCharacter(text);
      case Message message -> hasHalfCharacter(message);
      case List<?> values -> values.stream().anyMatch(Texts::isSpoiled);
      default -> false;
    };
  }
}
