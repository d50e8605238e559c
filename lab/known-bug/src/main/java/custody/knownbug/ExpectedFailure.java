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
    require(context.getRequiredTestMethod().getAnnotation(KnownBug.class).value(), test);
  }

  static void require(String bug, Invocation<@Nullable Void> test) throws Throwable {
    try {
      test.proceed();
    } catch (AssertionError expected) {
      System.out.println("Known bug " + bug + " still shows: " + expected.getMessage());
      return;
    }
    throw new AssertionError(
        "Known bug " + bug + " no longer shows. Remove its mark, and its row in the README");
  }
}
