package custody.knownbug;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a {@code @Test} that asserts the right behaviour, which the product does not have yet. It
 * passes while the assertion that it names fails. It fails once the bug is gone, and on any other
 * failure. So the bug must show in every run, however busy the machine is.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The name of the bug's account in {@code journal/bugs/}, to which the known issues link. */
  String value();

  /** Part of the failure's message, which no other assertion of the test can produce. */
  String failsWith();
}
