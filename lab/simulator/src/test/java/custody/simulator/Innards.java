package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reaches private fields, so that a test can corrupt them. A path is like {@code routes.z2.pace}.
 * Each part names a field, or a key of a map. An asterisk is the first member of either kind.
 */
record Innards(Object root) {
  Innards at(String path) {
    Object found = root;
    for (String part : Splitter.on('.').split(path)) {
      found =
          requireNonNull(
              switch (found) {
                case Map<?, ?> map ->
                    part.equals("*") ? Iterables.get(map.values(), 0) : map.get(part);
                case Iterable<?> all when part.equals("*") -> Iterables.get(all, 0);
                default -> new Innards(found).get(part);
              },
              path);
    }
    return new Innards(found);
  }

  /** Runs the action while the field has this value. */
  void with(String name, @Nullable Object value, Runnable action) {
    Object before = get(name);
    set(name, value);
    try {
      action.run();
    } finally {
      set(name, before);
    }
  }

  /** An object of a class that has one constructor, which need not be visible. */
  static Object make(String className, Object... arguments) throws ReflectiveOperationException {
    Constructor<?> constructor = Class.forName(className).getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    return constructor.newInstance(arguments);
  }

  private @Nullable Object get(String name) {
    try {
      return field(name).get(root);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }

  private void set(String name, @Nullable Object value) {
    try {
      field(name).set(root, value);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }

  private Field field(String name) throws NoSuchFieldException {
    Field field = root.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
