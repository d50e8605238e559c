package custody.cli.input;

import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import java.io.IOException;
import java.io.StringReader;
import java.util.HashMap;
import java.util.Map;

/** JSON Lines: one object a line, whose members are the columns. */
final class JsonRows {
  private JsonRows() {}

  static void read(String text, Columns columns, RowSink sink) {
    long number = 0;
    for (String line : (Iterable<String>) text.lines()::iterator) {
      number++;
      try {
        if (!line.isBlank()) {
          sink.row(new Row(number, cells(line, columns)));
        }
      } catch (IOException | IllegalStateException e) {
        sink.problem(number, "not a JSON object. Write one whole object on each line");
      } catch (IllegalArgumentException e) {
        sink.problem(number, String.valueOf(e.getMessage()));
      }
    }
  }

  private static Map<String, String> cells(String line, Columns columns) throws IOException {
    var json = new JsonReader(new StringReader(line));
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
          readCell(json, RowFile.LABEL + json.nextName(), cells);
        }
        json.endObject();
      } else {
        readCell(json, name, cells);
      }
    }
    json.endObject();
    var _ = json.peek(); // A strict reader throws here if anything follows.
    return cells;
  }

  private static void readCell(JsonReader json, String name, Map<String, String> cells)
      throws IOException {
    String value =
        switch (json.peek()) {
          case STRING, NUMBER -> json.nextString();
          case BOOLEAN -> String.valueOf(json.nextBoolean());
          case NULL -> {
            json.nextNull();
            yield "";
          }
          default -> throw new IllegalArgumentException("\"" + name + "\" must be a string");
        };
    if (!value.isEmpty() && cells.put(name, value) != null) {
      throw new IllegalArgumentException("\"" + name + "\" is given twice. Remove one");
    }
  }
}
