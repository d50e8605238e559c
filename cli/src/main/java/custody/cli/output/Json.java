package custody.cli.output;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializationContext;
import com.google.gson.JsonSerializer;
import com.google.protobuf.Message;
import custody.transport.ProtoJson;
import java.lang.reflect.Type;

/** Writes records, maps and lists as JSON, and the API's messages as HTTP/JSON does. */
public final class Json {
  private static final long EXACT_IN_A_DOUBLE = 1L << 53;
  private static final Gson GSON =
      new GsonBuilder()
          .disableHtmlEscaping()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .registerTypeHierarchyAdapter(
              Message.class, (JsonSerializer<Message>) (message, _, _) -> tree(message))
          .registerTypeAdapter(Long.class, (JsonSerializer<Long>) Json::exact)
          .registerTypeAdapter(long.class, (JsonSerializer<Long>) Json::exact)
          .create();

  private Json() {}

  /** Prints one value on one line. */
  public static void print(Object value) {
    StandardOutput.printForPrograms(text(value) + "\n");
  }

  public static String text(Object value) {
    return GSON.toJson(value);
  }

  private static JsonElement tree(Message message) {
    return JsonParser.parseString(ProtoJson.print(message));
  }

  /** Most readers of JSON would round a larger number. */
  private static JsonElement exact(Long number, Type type, JsonSerializationContext context) {
    return -EXACT_IN_A_DOUBLE < number && number < EXACT_IN_A_DOUBLE
        ? new JsonPrimitive(number)
        : new JsonPrimitive(number.toString());
  }
}
