package custody.cli;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A step of the build, for picocli's jar. Its class files are in Java 5's format, which the
 * start-up cache of JDK 25 leaves out. This rewrites them in Java 8's: the same code, with stack
 * maps.
 */
final class Restamp {
  private static final ClassFile FORMAT =
      ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
  private static final ClassFileVersion VERSION = ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0);
  private static final ClassTransform RESTAMP =
      ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
          .andThen((out, part) -> out.with(part instanceof ClassFileVersion ? VERSION : part));

  private Restamp() {}

  public static void main(String[] args) throws IOException {
    try (var jar = FileSystems.newFileSystem(Path.of(args[0]));
        var entries = Files.walk(jar.getPath("/"))) {
      for (Path entry : entries.filter(it -> it.toString().endsWith(".class")).toList()) {
        ClassModel old = FORMAT.parse(entry);
        if (old.majorVersion() < VERSION.majorVersion()) {
          Files.write(entry, FORMAT.transformClass(old, RESTAMP));
        }
      }
    }
  }
}
