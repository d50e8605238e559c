package custody.cli.output;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import com.google.gson.JsonSerializer;
import com.google.protobuf.Message;
import custody.transport.ProtoJson;

/** Writes records, maps and lists as JSON, and the API's messages as HTTP/JSON does. */
public final class Json {
  private static final Gson GSON =
      new GsonBuilder()
          .disableHtmlEscaping()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .registerTypeHierarchyAdapter(
              Message.class, (JsonSerializer<Message>) (message, _, _) -> tree(message))
          .create();

  private Json() {}

  /** Prints one value on one line. */
  public static void print(Object value) {
    System.out.println(text(value));
  }

  public static String text(Object value) {
    return GSON.toJson(value);
  }

  private static JsonElement tree(Message message) {
    return JsonParser.parseString(ProtoJson.print(message));
  }
}
