package custody.transport;

import com.google.common.base.Ascii;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.io.StringReader;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;

/**
 * Protobuf's JSON form, read strictly. Left to itself, protobuf's parser takes the last of two
 * fields with one name, ignores what follows the first value, reads a number's digits as base64,
 * and builds a tree of any size.
 */
public final class ProtoJson {
  public static final int MAX_DEPTH = 16;
  public static final int MAX_VALUES = 200_000;
  private static final int MAX_ERROR_CHARS = 300;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final JsonReader reader;
  private int values;

  private ProtoJson(String json) {
    reader = new JsonReader(new StringReader(json));
    reader.setStrictness(Strictness.STRICT);
  }

  /** Throws an {@link IllegalArgumentException} that names the cause. */
  public static void merge(String json, Message.Builder into) {
    new ProtoJson(json).checkDocument(into.getDescriptorForType());
    try {
      JsonFormat.parser().merge(json.startsWith(BYTE_ORDER_MARK) ? json.substring(1) : json, into);
    } catch (InvalidProtocolBufferException e) {
      throw invalid(String.valueOf(e.getMessage()));
    }
  }

  /** On one line, with the .proto files' own names, and with zero and empty fields too. */
  public static String print(Message message) {
    try {
      return JsonFormat.printer()
          .alwaysPrintFieldsWithNoPresence()
          .preservingProtoFieldNames()
          .omittingInsignificantWhitespace()
          .print(message);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("only an Any can fail to print, and the API has none", e);
    }
  }

  private void checkDocument(Descriptor type) {
    try {
      if (reader.peek() != JsonToken.BEGIN_OBJECT) {
        throw invalid("expected a JSON object, in { }");
      }
      checkValue(1, type, /* isBytes= */ false);
      var _ = reader.peek(); // Throws if anything follows.
    } catch (IOException e) {
      throw invalid("malformed JSON" + reader.toString().substring("JsonReader".length()));
    }
  }

  /** The type is null unless the value should be a message, or a list of them. */
  private void checkValue(int depth, @Nullable Descriptor type, boolean isBytes)
      throws IOException {
    if (depth > MAX_DEPTH || ++values > MAX_VALUES) {
      throw invalid(
          "JSON may nest %d deep and hold %d values: send less".formatted(MAX_DEPTH, MAX_VALUES));
    }
    JsonToken token = reader.peek();
    if (isBytes && (token == JsonToken.NUMBER || token == JsonToken.BOOLEAN)) {
      throw invalid(reader.getPath() + " holds bytes: give them as a string, in base64");
    }
    switch (token) {
      case BEGIN_OBJECT -> checkObject(depth, type);
      case BEGIN_ARRAY -> checkArray(depth, type, isBytes);
      // Reading it rejects half of a surrogate pair, which protobuf would store as "?".
      case STRING -> {
        var _ = reader.nextString();
      }
      default -> reader.skipValue();
    }
  }

  private void checkObject(int depth, @Nullable Descriptor type) throws IOException {
    var names = new HashSet<String>();
    reader.beginObject();
    while (reader.hasNext()) {
      String name = reader.nextName();
      if (!names.add(name)) {
        throw invalid(reader.getPath() + " is given twice: keep one");
      }
      FieldDescriptor field = type == null ? null : fieldOf(type, name);
      checkValue(
          depth + 1,
          field != null && field.getType() == FieldDescriptor.Type.MESSAGE
              ? field.getMessageType()
              : null,
          field != null && field.getType() == FieldDescriptor.Type.BYTES);
    }
    reader.endObject();
  }

  private static @Nullable FieldDescriptor fieldOf(Descriptor type, String name) {
    return type.getFields().stream()
        .filter(field -> field.getName().equals(name) || field.getJsonName().equals(name))
        .findFirst()
        .orElse(null);
  }

  private void checkArray(int depth, @Nullable Descriptor type, boolean isBytes)
      throws IOException {
    reader.beginArray();
    while (reader.hasNext()) {
      checkValue(depth + 1, type, isBytes);
    }
    reader.endArray();
  }

  private static IllegalArgumentException invalid(String why) {
    return new IllegalArgumentException(Ascii.truncate(why, MAX_ERROR_CHARS, "..."));
  }
}
