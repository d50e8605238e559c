package custody.knownbug;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Turns the verdict of a {@link KnownBug} test round. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> invocation,
      ExtensionContext context)
      throws Throwable {
    KnownBug bug = context.getRequiredTestMethod().getAnnotation(KnownBug.class);
    require(bug.value(), bug.failsWith(), test);
  }

  static void require(String bug, String failsWith, Invocation<@Nullable Void> test)
      throws Throwable {
    if (failsWith.isBlank()) {
      throw new IllegalArgumentException("Known bug " + bug + " must name its failure");
    }
    try {
      test.proceed();
    } catch (AssertionError failure) {
      if (!String.valueOf(failure.getMessage()).contains(failsWith)) {
        throw new AssertionError(
            "Known bug %s fails with \"%s\", but this is another failure".formatted(bug, failsWith),
            failure);
      }
      System.out.println("Known bug " + bug + " still shows: " + failure.getMessage());
      return;
    }
    throw new AssertionError(
        "Known bug " + bug + " no longer shows. Remove its mark, and its row in the known issues");
  }
}
