package custody.cli;

/** The command's exit codes. */
public final class Exit {
  public static final int OK = 0;

  /** The answer is no: a refusal, a job that did not move, evidence that does not verify. */
  public static final int FAILED = 1;

  /** The arguments or an input file are wrong. Nothing changed, and a restart would not help. */
  public static final int BAD_INPUT = 2;

  /** A site did not answer in time, so a change may or may not have been made. */
  public static final int NO_ANSWER = 3;

  /** A fault in Custody itself. */
  public static final int BUG = 70;

  private Exit() {}
}
