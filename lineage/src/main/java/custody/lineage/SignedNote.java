package custody.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** A C2SP signed note, unchecked: text that ends in a newline, a blank line, then signatures. */
record SignedNote(String text, List<Line> signatures) {
  private static final String DASH = "—";
  private static final int MAX_CHARS = 16 << 10;

  record Line(String name, ByteString keyId, ByteString signature) {}

  static SignedNote parse(String note) {
    int blank = note.lastIndexOf("\n\n");
    if (note.length() > MAX_CHARS
        || blank < 0
        || blank + 2 == note.length()
        || !note.endsWith("\n")) {
      throw new LineageException("a signed note must be text, a blank line and signature lines");
    }
    var signatures = new ArrayList<Line>();
    for (String line : note.substring(blank + 2, note.length() - 1).split("\n", -1)) {
      signatures.add(parseLine(line));
    }
    return new SignedNote(note.substring(0, blank + 1), signatures);
  }

  private static Line parseLine(String line) {
    String[] words = line.split(" ", -1);
    if (words.length != 3 || !words[0].equals(DASH) || !isKeyName(words[1])) {
      throw new LineageException("a note's signature line must be a dash, a name and base64");
    }
    ByteString bytes = Base64Text.decode(words[2]);
    if (bytes.size() <= VerifierKey.ID_BYTES) {
      throw new LineageException("the signature by " + words[1] + " is too short");
    }
    return new Line(
        words[1], bytes.substring(0, VerifierKey.ID_BYTES), bytes.substring(VerifierKey.ID_BYTES));
  }

  /** Throws {@link LineageException}, about the subject, unless that key alone signed the note. */
  void requireOnlyRoot(String rootKey, Object subject) {
    VerifierKey root = VerifierKey.parse(rootKey);
    Line line = signatures.getFirst();
    if (signatures.size() != 1
        || !root.isNamedBy(line)
        || !root.verifies(text.getBytes(UTF_8), line.signature())) {
      throw new LineageException(subject + " is not signed by that zone's root key alone");
    }
  }

  /** Stricter than C2SP, which allows any Unicode: these names are safe to print. */
  static boolean isKeyName(String name) {
    return !name.isEmpty() && name.chars().allMatch(c -> c > ' ' && c <= '~' && c != '+');
  }

  @Override
  public String toString() {
    var note = new StringBuilder(text).append('\n');
    for (Line line : signatures) {
      String encoded = Base64Text.encode(line.keyId().concat(line.signature()));
      note.append(DASH).append(' ').append(line.name()).append(' ').append(encoded).append('\n');
    }
    return note.toString();
  }
}
