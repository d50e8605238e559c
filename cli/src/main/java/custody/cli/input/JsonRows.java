package custody.cli.input;

import com.google.common.base.Strings;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import java.io.IOException;
import java.io.StringReader;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** JSON Lines: one object a line, whose members are the columns. */
final class JsonRows {
  private static final Pattern ARRAY = Pattern.compile("\\s*\\[\\s*\\{");
  private static final Pattern NOTE = Pattern.compile("\\s*(#|//|```)");
  private static final Pattern EXACT_NUMBER = Pattern.compile("-?[0-9]{1,15}");

  private JsonRows() {}

  /** True also of text that {@link #read} refuses, so that the advice is about JSON and not CSV. */
  static boolean isMeant(String text) {
    return ARRAY.matcher(text).lookingAt()
        || text.lines()
            .dropWhile(line -> line.isBlank() || NOTE.matcher(line).lookingAt())
            .limit(1)
            .anyMatch(line -> line.stripLeading().startsWith("{"));
  }

  static void read(String text, Columns columns, RowSink sink) {
    if (ARRAY.matcher(text).lookingAt()) {
      throw new IllegalArgumentException(
          "it is a JSON array. Write one object on each line, as `jq -c '.[]'` does");
    }
    long number = 0;
    for (String line : (Iterable<String>) text.lines()::iterator) {
      number++;
      var json = new JsonReader(new StringReader(line));
      try {
        if (NOTE.matcher(line).lookingAt()) {
          sink.problem(number, "JSON Lines has no comments. Remove it");
        } else if (!line.isBlank()) {
          sink.row(new Row(number, cells(json, columns)));
        }
      } catch (IOException | IllegalStateException e) {
        String member = json.getPath().replaceAll("^\\$\\.?|\\.$", "");
        sink.problem(
            number,
            "not a JSON object%s. Write one whole object on each line"
                .formatted(member.isEmpty() ? "" : ": it goes wrong after \"" + member + "\""));
      } catch (IllegalArgumentException e) {
        sink.problem(number, String.valueOf(e.getMessage()));
      }
    }
  }

  private static Map<String, String> cells(JsonReader json, Columns columns) throws IOException {
    json.setStrictness(Strictness.STRICT);
    Map<String, String> cells = new HashMap<>();
    json.beginObject();
    while (json.hasNext()) {
      String name = Columns.nameOf(json.nextName());
      if (!columns.wants(name)) {
        json.skipValue();
      } else if (name.equals("labels") && json.peek() == JsonToken.BEGIN_OBJECT) {
        json.beginObject();
        while (json.hasNext()) {
          String label = RowFile.LABEL + json.nextName();
          put(cells, label, readCell(json, label));
        }
        json.endObject();
      } else {
        put(cells, name, Strings.emptyToNull(readCell(json, name)));
      }
    }
    json.endObject();
    var _ = json.peek(); // A strict reader throws here if anything follows.
    return cells;
  }

  /** Most tools that write JSON keep numbers as doubles. */
  private static String exact(JsonReader json, String name) throws IOException {
    String number = json.nextString();
    if (!EXACT_NUMBER.matcher(number).matches()) {
      throw new IllegalArgumentException(
          "\"%s\" is the number %s, which may have been rounded. Write it as a string"
              .formatted(name, number));
    }
    return number;
  }

  private static @Nullable String readCell(JsonReader json, String name) throws IOException {
    return switch (json.peek()) {
      case STRING -> json.nextString();
      case NUMBER -> name.startsWith(RowFile.LABEL) ? json.nextString() : exact(json, name);
      case BOOLEAN -> String.valueOf(json.nextBoolean());
      case NULL -> {
        json.nextNull();
        yield null;
      }
      default -> throw new IllegalArgumentException("\"" + name + "\" must be a string");
    };
  }

  private static void put(Map<String, String> cells, String name, @Nullable String value) {
    if (value != null && cells.put(name, value) != null) {
      throw new IllegalArgumentException("\"" + name + "\" is given twice. Remove one");
    }
  }
}
