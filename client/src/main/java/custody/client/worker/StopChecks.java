package custody.client.worker;

import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.util.HashSet;

/** Adds {@link QueryThread#throwIfStopped} to the start of each method, and to each loop. */
final class StopChecks {
  /** The calls change no frame, so the old stack maps hold. New ones would need other classes. */
  private static final ClassFile FORMAT =
      ClassFile.of(
          ClassFile.StackMapsOption.DROP_STACK_MAPS,
          ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS);

  private static final ClassDesc THREAD = ClassDesc.of(QueryThread.class.getName());

  private StopChecks() {}

  /** A class stays as it is if it is malformed, or has a method with no room for more code. */
  static byte[] addedTo(byte[] classFile) {
    try {
      return FORMAT.transformClass(
          FORMAT.parse(classFile),
          (type, member) -> {
            if (member instanceof MethodModel method) {
              type.transformMethod(
                  method,
                  (copy, part) -> {
                    if (part instanceof CodeModel code) {
                      copy.withCode(out -> copy(code, out));
                    } else {
                      copy.with(part);
                    }
                  });
            } else {
              type.with(member);
            }
          });
    } catch (IllegalArgumentException _) {
      return classFile;
    }
  }

  private static void copy(CodeModel code, CodeBuilder out) {
    var passed = new HashSet<Label>();
    check(out);
    for (CodeElement element : code) {
      if (element instanceof LabelTarget target) {
        passed.add(target.label());
      } else if (element instanceof BranchInstruction jump && passed.contains(jump.target())) {
        check(out);
      }
      out.with(element);
    }
    code.findAttribute(Attributes.stackMapTable())
        .ifPresent(maps -> out.with(StackMapTableAttribute.of(maps.entries())));
  }

  private static void check(CodeBuilder out) {
    out.invokestatic(THREAD, "throwIfStopped", MTD_void);
  }
}
