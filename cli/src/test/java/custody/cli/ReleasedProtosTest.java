package custody.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.GeneratorNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Stored data and released programs depend on each number, name and type in the last release's
 * protobuf files. {@code lab/release/record-protos} records those.
 */
class ReleasedProtosTest {
  @Test
  void everyReleasedDefinitionIsUnchanged() throws Exception {
    var released = new ArrayList<String>();
    var present = new ArrayList<String>();
    for (FileDescriptorProto file : releasedFiles()) {
      released.addAll(definitions(file));
      present.addAll(definitions(presentFormOf(file)));
    }

    assertThat(released).hasSizeGreaterThan(1000);
    released.removeAll(present);
    assertThat(released).as("released definitions that have changed or gone").isEmpty();
  }

  private static List<FileDescriptorProto> releasedFiles() throws IOException {
    try (var in = ReleasedProtosTest.class.getResourceAsStream("/released-protos.binpb")) {
      return FileDescriptorSet.parseFrom(requireNonNull(in)).getFileList();
    }
  }

  private static FileDescriptorProto presentFormOf(FileDescriptorProto file) throws Exception {
    // GeneratorNames fails to initialize unless this comes first.
    var _ = FileDescriptorSet.getDescriptor();
    Class<?> generated =
        Class.forName(
            GeneratorNames.getFileJavaPackage(file) + "." + GeneratorNames.getFileClassName(file));
    return ((FileDescriptor) generated.getMethod("getDescriptor").invoke(null)).toProto();
  }

  /** One line for each field, reserved number, enum value and RPC. */
  private static List<String> definitions(FileDescriptorProto file) {
    var lines = new ArrayList<String>();
    file.getMessageTypeList().forEach(it -> add(lines, file.getPackage(), it));
    file.getEnumTypeList().forEach(it -> add(lines, file.getPackage(), it));
    for (var service : file.getServiceList()) {
      service.getMethodList().forEach(it -> lines.add(service.getName() + " " + it));
    }
    return lines;
  }

  private static void add(List<String> lines, String scope, DescriptorProto message) {
    String name = scope + "." + message.getName();
    for (FieldDescriptorProto field : message.getFieldList()) {
      String oneof =
          field.hasOneofIndex() ? message.getOneofDecl(field.getOneofIndex()).getName() : "";
      lines.add(
          "%s %d %s: %s %s %s %s"
              .formatted(
                  name,
                  field.getNumber(),
                  field.getName(),
                  field.getLabel(),
                  field.getType(),
                  field.getTypeName(),
                  oneof));
    }
    for (var range : message.getReservedRangeList()) {
      for (int number = range.getStart(); number < range.getEnd(); number++) {
        lines.add(name + " " + number + " is reserved");
      }
    }
    message.getNestedTypeList().forEach(it -> add(lines, name, it));
    message.getEnumTypeList().forEach(it -> add(lines, name, it));
  }

  private static void add(List<String> lines, String scope, EnumDescriptorProto type) {
    for (var value : type.getValueList()) {
      lines.add("%s.%s %d %s".formatted(scope, type.getName(), value.getNumber(), value.getName()));
    }
  }
}
