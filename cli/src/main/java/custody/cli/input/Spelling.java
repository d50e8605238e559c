package custody.cli.input;

import java.text.Normalizer;
import java.util.regex.Pattern;

/** The check of each name by which a repeat is known, and of labels. */
public final class Spelling {
  /** Joiners belong to the spelling of some scripts, but not beside ASCII. U+202E can be seen. */
  private static final Pattern INVISIBLE =
      Pattern.compile(
          "[\\p{Cf}&&[^\\u200c\\u200d\\u202e]]|^\\h|\\h$"
              + "|(^|\\p{ASCII})[\\u200c\\u200d]|[\\u200c\\u200d]($|\\p{ASCII})");

  private Spelling() {}

  /**
   * A tool that saves a file again may spell it otherwise, with no change to be seen. That would
   * make a second job or instruction, or slip a job past a rule. Mending it here could double one
   * that exists.
   */
  public static String requireOne(String text) {
    if (!isOne(text)) {
      throw new IllegalArgumentException(problemWith(text));
    }
    return text;
  }

  public static boolean isOne(String text) {
    return Normalizer.isNormalized(text, Normalizer.Form.NFC) && !INVISIBLE.matcher(text).find();
  }

  static String problemWith(String text) {
    return "\"%s\" has a detached accent or an invisible character, so it is not what it looks like. Type it again, or save the file as Unicode NFC"
        .formatted(text);
  }
}
