package custody.simulator;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** In this test of a {@link Script}, an earlier release founded these sites. None is finalized. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@interface StartsWithFormat {
  int number() default 4;

  String[] sites();
}
