package custody.lineage;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** One line of an export, parsed but not yet believed. */
sealed interface ExportLine {
  record Header(String job, long headPosition, ByteString headHash) implements ExportLine {}

  record RosterNote(String note) implements ExportLine {}

  record Standbys(String note) implements ExportLine {}

  record BySink(Confirmation confirmation) implements ExportLine {}

  record Entry(
      ByteString bytes,
      long index,
      List<ByteString> proof,
      String checkpoint,
      long rosterVersion,
      boolean isForgotten)
      implements ExportLine {
    static final Set<String> FIELDS =
        Set.of("record", "index", "proof", "checkpoint", "roster_version");
  }

  static ExportLine parse(String text) {
    JsonObject line = object(text);
    Set<String> keys = line.keySet();
    if (keys.contains("format") && !string(line.get("format")).equals(ExportWriter.FORMAT)) {
      throw new LineageException("this version reads only the format " + ExportWriter.FORMAT);
    }
    boolean isForgotten = new JsonPrimitive(true).equals(line.get("forgotten"));
    if (keys.containsAll(Entry.FIELDS)
        && keys.size() == Entry.FIELDS.size() + (isForgotten ? 1 : 0)) {
      return new Entry(
          bytes(line.get("record")),
          number(line.get("index")),
          hashes(line.get("proof")),
          string(line.get("checkpoint")),
          number(line.get("roster_version")),
          isForgotten);
    }
    if (keys.equals(Set.of("roster"))) {
      return new RosterNote(string(line.get("roster")));
    }
    if (keys.equals(Set.of("standby_note"))) {
      return new Standbys(string(line.get("standby_note")));
    }
    if (keys.equals(Set.of("sink_signature", "certificate", "size", "root", "index", "proof"))) {
      return new BySink(
          new Confirmation(
              number(line.get("index")),
              number(line.get("size")),
              bytes(line.get("root")),
              hashes(line.get("proof")),
              bytes(line.get("certificate")),
              bytes(line.get("sink_signature"))));
    }
    if (keys.equals(Set.of("format", "job", "head_position", "head_hash"))) {
      return new Header(
          string(line.get("job")), number(line.get("head_position")), bytes(line.get("head_hash")));
    }
    throw new LineageException(
        "the line's fields are not those of a header, a note, a confirmation or a record");
  }

  private static JsonObject object(String text) {
    try (var reader = new JsonReader(new StringReader(text))) {
      reader.setStrictness(Strictness.STRICT);
      if (JsonParser.parseReader(reader) instanceof JsonObject object
          && reader.peek() == JsonToken.END_DOCUMENT) {
        return object;
      }
    } catch (IOException | JsonParseException e) {
      throw new LineageException("the line is not JSON", e);
    }
    throw new LineageException("the line is not a JSON object");
  }

  private static String string(JsonElement value) {
    if (value instanceof JsonPrimitive primitive && primitive.isString()) {
      return primitive.getAsString();
    }
    throw new LineageException("a field that should be a string is not");
  }

  private static long number(JsonElement value) {
    if (value instanceof JsonPrimitive primitive && primitive.isNumber()) {
      String digits = primitive.getAsString();
      if (digits.length() <= 18 && digits.chars().allMatch(Character::isDigit)) {
        return Long.parseLong(digits);
      }
    }
    throw new LineageException("a field that should be a whole number is not");
  }

  private static ByteString bytes(JsonElement value) {
    return Base64Text.decode(string(value));
  }

  private static List<ByteString> hashes(JsonElement value) {
    if (!(value instanceof JsonArray array)) {
      throw new LineageException("the proof is not a list");
    }
    var hashes = new ArrayList<ByteString>(array.size());
    array.forEach(hash -> hashes.add(bytes(hash)));
    return hashes;
  }
}
