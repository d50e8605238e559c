package custody.cli;

import com.google.common.base.Throwables;
import custody.client.CustodyException;
import custody.client.audit.IncompleteException;
import custody.core.Refused;
import custody.drill.DrillException;
import custody.keys.ChangeException;
import custody.transport.Changes;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever ended a command into one message and an exit code. */
public final class Errors {
  private Errors() {}

  static int report(Throwable error, Changes changes) {
    Failure failure = explain(error).after(changes);
    System.err.println("custody: " + Text.printableLines(messageOf(failure)));
    if (failure.exitCode() == Exit.BUG) {
      LoggerFactory.getLogger(Errors.class).error("This is a bug in Custody", error);
    }
    return failure.exitCode();
  }

  /** For a command that a signal ends. Its last call may still be in the network. */
  static void reportInterruption(Changes changes) {
    if (changes.mayHaveHappened()) {
      System.err.println(
          "custody: interrupted. What this command has sent may have taken effect, or may yet until its timeout ends. Run it again to learn the outcome");
    }
  }

  static int reportUsage(ParameterException error, String[] args) {
    var line = error.getCommandLine();
    line.getErr().println("custody: " + Text.printableLines(messageOf(error)));
    UnmatchedArgumentException.printSuggestions(error, line.getErr());
    line.getErr().printf("See `%s --help`.%n", line.getCommandSpec().qualifiedName());
    return Exit.BAD_INPUT;
  }

  /** Libraries refuse bad input with IllegalArgumentException, and sites with a gRPC status. */
  public static Failure explain(Throwable error) {
    Throwable cause = error.getCause();
    if (cause != null
        && (error instanceof CompletionException
            || error instanceof ExecutionException
            || isBare(error))) {
      return explain(cause);
    }
    return switch (error) {
      case Failure failure -> failure;
      case IncompleteException _ -> new Failure(Exit.NO_ANSWER, messageOf(error));
      case CustodyException unanswered when !unanswered.isRefusal() ->
          new Failure(Exit.NO_ANSWER, messageOf(unanswered));
      case StatusRuntimeException refused -> explain(refused.getStatus());
      case TimeoutException _ -> explain(Status.DEADLINE_EXCEEDED.withDescription("no answer"));
      case NoSuchFileException e -> Failure.badInput("%s does not exist", messageOf(e));
      case FileAlreadyExistsException e -> Failure.badInput("%s already exists", messageOf(e));
      case AccessDeniedException e -> Failure.badInput("no permission for %s", messageOf(e));
      case IllegalArgumentException _ when dependsOnTheDate(error) ->
          new Failure(Exit.FAILED, messageOf(error));
      case IllegalArgumentException _, Refused _ -> new Failure(Exit.BAD_INPUT, messageOf(error));
      case IOException _, UncheckedIOException _, DrillException _, ChangeException _ ->
          new Failure(Exit.FAILED, messageOf(error));
      default -> new Failure(Exit.BUG, error.toString());
    };
  }

  /** A service manager never retries bad input, and a clock that is wrong at boot soon mends. */
  private static boolean dependsOnTheDate(Throwable error) {
    return Throwables.getCausalChain(error).stream()
        .anyMatch(it ->
            it instanceof CertificateExpiredException
                || it instanceof CertificateNotYetValidException);
  }

  /** Whether it only wraps an IOException, and has no words of its own. */
  private static boolean isBare(Throwable error) {
    return error instanceof UncheckedIOException
        && messageOf(error).equals(String.valueOf(error.getCause()));
  }

  private static Failure explain(Status status) {
    String message = Objects.requireNonNullElse(status.getDescription(), status.getCode().name());
    return switch (status.getCode()) {
      case INVALID_ARGUMENT, NOT_FOUND -> new Failure(Exit.BAD_INPUT, message);
      case DEADLINE_EXCEEDED, UNAVAILABLE, RESOURCE_EXHAUSTED, DATA_LOSS, UNIMPLEMENTED ->
          new Failure(Exit.NO_ANSWER, message);
      default -> new Failure(Exit.FAILED, message, /* isRefusal= */ true);
    };
  }

  public static String messageOf(Throwable error) {
    return Objects.requireNonNullElse(error.getMessage(), error.toString());
  }
}
