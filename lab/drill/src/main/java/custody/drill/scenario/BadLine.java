package custody.drill.scenario;

/** What is wrong with the line being read, and the fix. */
final class BadLine extends RuntimeException {
  private static final long serialVersionUID = 1L;

  BadLine(String message) {
    super(message);
  }
}
