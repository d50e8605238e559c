package custody.client.worker;

import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import java.util.jar.JarEntry;

/**
 * The files that a jar's code names in full: classes, services and resources. If it asks for
 * another that only another job's jar has, {@link JobLoader} fails the step.
 */
final class NamedFiles {
  private static final String SERVICES = "META-INF/services/";

  private NamedFiles() {}

  /** Whether the file lists the providers of a service, other than that of jobs. */
  static boolean isService(String file) {
    return file.startsWith(SERVICES) && !file.equals(Jobs.SERVICE_FILE);
  }

  static Set<String> in(JarCopy jar) {
    var files = new HashSet<String>();
    for (JarEntry entry : jar.entries()) {
      if (JarClasses.isCode(entry.getName())) {
        try {
          add(entry.getName(), ClassFile.of().parse(jar.read(entry)).constantPool(), files);
        } catch (IllegalArgumentException _) {
          // No loader can define it either, so it needs nothing.
        }
      }
    }
    files.remove(Jobs.SERVICE_FILE);
    files.removeIf(JobPath::isNote);
    return files;
  }

  private static void add(String classFile, Iterable<PoolEntry> constants, Set<String> files) {
    var classes = new HashSet<String>();
    var texts = new ArrayList<String>();
    boolean getsBundles = false;
    for (PoolEntry constant : constants) {
      switch (constant) {
        case ClassEntry named -> classes.add(named.asInternalName());
        case StringEntry text -> texts.add(text.stringValue());
        case MemberRefEntry call -> getsBundles |= call.name().equalsString("getBundle");
        default -> {}
      }
    }
    for (String name : classes) {
      files.add(name + ".class");
      // The JDK loads the services of its own factories.
      if (classes.contains("java/util/ServiceLoader") || name.startsWith("javax/")) {
        files.add(SERVICES + name.replace('/', '.'));
      }
    }
    for (String text : texts) {
      if (text.contains(".") || text.contains("/")) {
        files.add(text.startsWith("/") ? text.substring(1) : text);
        files.add(classFile.substring(0, classFile.lastIndexOf('/') + 1) + text);
        files.add(text.replace('.', '/') + ".class");
      }
      if (getsBundles) {
        files.add(text.replace('.', '/') + ".properties");
      }
    }
  }
}
