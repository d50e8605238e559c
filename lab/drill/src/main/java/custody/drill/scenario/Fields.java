package custody.drill.scenario;

import com.google.common.base.Ascii;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The fields of one line, read by type and range. */
final class Fields {
  private final JsonObject object;
  private final List<String> known = new ArrayList<>();

  private Fields(JsonObject object) {
    this.object = object;
  }

  static Fields parse(String line) {
    var json = new JsonReader(new StringReader(line));
    json.setStrictness(Strictness.STRICT);
    try {
      var object = new JsonObject();
      json.beginObject();
      while (json.hasNext()) {
        String name = json.nextName();
        if (object.asMap().put(name, JsonParser.parseReader(json)) != null) {
          throw new BadLine(quote(name) + " is given twice. Remove one.");
        }
      }
      json.endObject();
      var _ = json.peek(); // A strict reader throws here if anything follows.
      return new Fields(object);
    } catch (IOException | IllegalStateException | JsonParseException _) {
      // Gson's message is advice for programmers.
      String field = json.getPath().replaceAll("^\\$\\.?|\\.$", "");
      throw new BadLine(
          "it is not a JSON object%s. Write one a line, with no comments and no array around them."
              .formatted(field.isEmpty() ? "" : ": it goes wrong after " + quote(field)));
    }
  }

  /** Users' text, made safe to print. */
  static String quote(String text) {
    return show(new JsonPrimitive(text));
  }

  private static String show(JsonElement value) {
    return Ascii.truncate(value.toString(), 80, "...").replaceAll("\\p{Cc}", "?");
  }

  /** Whether the line gives an optional field. */
  boolean has(String name) {
    known.add(name);
    return object.has(name);
  }

  String text(String name) {
    return get(name, "a string", Fields::isString).getAsString();
  }

  /** A string, or a number as it was written. */
  String textOrNumber(String name) {
    return get(name, "a string or a number", JsonElement::isJsonPrimitive).getAsString();
  }

  int whole(String name, int min, int max) {
    Predicate<JsonElement> valid = value -> isWithin(value, min, max) && isWhole(value);
    return (int) get(name, "a whole number from " + min + " to " + max, valid).getAsDouble();
  }

  int whole(String name, int min, int max, int otherwise) {
    return has(name) ? whole(name, min, max) : otherwise;
  }

  double number(String name, int max, double otherwise) {
    return has(name)
        ? get(name, "a number from 0 to " + max, value -> isWithin(value, 0, max)).getAsDouble()
        : otherwise;
  }

  /** False if absent. */
  boolean flag(String name) {
    Predicate<JsonElement> valid = value -> value instanceof JsonPrimitive p && p.isBoolean();
    return has(name) && get(name, "true or false", valid).getAsBoolean();
  }

  List<String> texts(String name) {
    Predicate<JsonElement> valid =
        value ->
            value.isJsonArray()
                && !value.getAsJsonArray().isEmpty()
                && value.getAsJsonArray().asList().stream().allMatch(Fields::isString);
    return get(name, "a list of one or more strings", valid).getAsJsonArray().asList().stream()
        .map(JsonElement::getAsString)
        .distinct()
        .toList();
  }

  List<Integer> wholes(String name, int min, int max) {
    Predicate<JsonElement> valid =
        value ->
            value.isJsonArray()
                && !value.getAsJsonArray().isEmpty()
                && value.getAsJsonArray().asList().stream()
                    .allMatch(it -> isWithin(it, min, max) && isWhole(it));
    String expected = "a list of one or more whole numbers from %d to %d".formatted(min, max);
    return get(name, expected, valid).getAsJsonArray().asList().stream()
        .map(JsonElement::getAsInt)
        .distinct()
        .toList();
  }

  /** An object of strings. Empty if absent. */
  Map<String, String> labels(String name) {
    return map(name, "an object whose values are strings", Fields::isString);
  }

  /** An object of strings, numbers and booleans. Empty if absent. */
  Map<String, String> settings(String name) {
    return map(name, "an object of numbers or strings", JsonElement::isJsonPrimitive);
  }

  private Map<String, String> map(String name, String expected, Predicate<JsonElement> validValue) {
    var map = new TreeMap<String, String>();
    if (has(name)) {
      Predicate<JsonElement> valid =
          value ->
              value instanceof JsonObject o && o.asMap().values().stream().allMatch(validValue);
      get(name, expected, valid)
          .getAsJsonObject()
          .asMap()
          .forEach((key, value) -> map.put(key, value.getAsString()));
    }
    return map;
  }

  /** Refuses any field that was never asked for, since a misspelt one would change the drill. */
  void refuseOthers() {
    for (String name : object.keySet()) {
      if (!known.contains(name)) {
        throw new BadLine(
            "this op has no field %s. It takes %s."
                .formatted(quote(name), String.join(", ", known.stream().distinct().toList())));
      }
    }
  }

  private JsonElement get(String name, String expected, Predicate<JsonElement> valid) {
    if (!has(name)) {
      throw new BadLine("\"" + name + "\" is missing. Add it, as " + expected + ".");
    }
    JsonElement value = object.get(name);
    if (!valid.test(value)) {
      throw new BadLine("\"" + name + "\" is " + show(value) + ". Make it " + expected + ".");
    }
    return value;
  }

  private static boolean isString(JsonElement value) {
    return value instanceof JsonPrimitive primitive && primitive.isString();
  }

  private static boolean isWithin(JsonElement value, int min, int max) {
    return value instanceof JsonPrimitive primitive
        && primitive.isNumber()
        && primitive.getAsDouble() >= min
        && primitive.getAsDouble() <= max;
  }

  private static boolean isWhole(JsonElement value) {
    return value.getAsDouble() == Math.rint(value.getAsDouble());
  }
}
