package custody.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import custody.api.Limits;
import custody.core.Key;
import java.util.List;

/** Changes any field of any message to a value that is plausible or at some edge. */
final class Mutator {
  private static final List<String> TEXTS =
      List.of(
          "",
          "job",
          "other",
          "z1",
          "z2",
          "z3",
          "sink",
          "night",
          "policy-1",
          "z1-w1",
          "region",
          "eu",
          "false",
          "labels.x ==",
          " ",
          "a\0b",
          "a=b,c",
          "😀".repeat(64),
          "x".repeat(Limits.NAME_CHARS),
          "x".repeat(Limits.REASON_CHARS),
          "x".repeat(5000));
  private static final List<Long> NUMBERS =
      List.of(
          0L,
          1L,
          1L,
          2L,
          3L,
          7L,
          1000L,
          -1L,
          (long) Integer.MAX_VALUE,
          (long) Integer.MIN_VALUE,
          Long.MAX_VALUE,
          Long.MIN_VALUE);
  private static final List<ByteString> BYTES =
      List.of(
          ByteString.EMPTY,
          ByteString.copyFromUtf8("h"),
          Key.of('h', "job"),
          ByteString.copyFrom(new byte[32]));

  private final Dice dice;

  Mutator(Dice dice) {
    this.dice = dice;
  }

  <B extends Message.Builder> B mutate(B message) {
    for (int changes = dice.spread(1, 12); changes > 0; changes--) {
      change(message);
    }
    return message;
  }

  private void change(Message.Builder message) {
    List<FieldDescriptor> inner =
        message.getAllFields().keySet().stream()
            .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
            .toList();
    List<FieldDescriptor> fields =
        !inner.isEmpty() && dice.percent(80) ? inner : message.getDescriptorForType().getFields();
    if (fields.isEmpty()) {
      return;
    }
    FieldDescriptor field = dice.pick(fields);
    if (dice.percent(5)) {
      message.clearField(field);
    } else if (!field.isRepeated()) {
      message.setField(field, value(field, message.getField(field)));
    } else if (message.getRepeatedFieldCount(field) > 0 && dice.percent(70)) {
      message.setRepeatedField(field, 0, value(field, message.getRepeatedField(field, 0)));
    } else {
      boolean nested = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
      message.addRepeatedField(
          field, value(field, nested ? message.newBuilderForField(field).build() : ""));
    }
  }

  private Object value(FieldDescriptor field, Object old) {
    return switch (field.getJavaType()) {
      case STRING -> dice.pick(TEXTS);
      case LONG -> dice.pick(NUMBERS);
      case INT -> dice.pick(NUMBERS).intValue();
      case FLOAT, DOUBLE -> old;
      case BOOLEAN -> dice.percent(50);
      case BYTE_STRING -> dice.pick(BYTES);
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(dice.between(0, 8));
      case MESSAGE -> {
        Message.Builder changed = ((Message) old).toBuilder();
        change(changed);
        yield changed.build();
      }
    };
  }
}
