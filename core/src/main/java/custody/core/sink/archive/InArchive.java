package custody.core.sink.archive;

/** Ends a read that needs a payment from the archive. An {@link ArchiveReader} brings it. */
public final class InArchive extends RuntimeException {
  private static final long serialVersionUID = 1;

  /**
   * The payment that a read lacks.
   *
   * @param downToStep the read goes back along the job's payments to this step. If it is 0, the
   *     read goes forward along the ledger.
   */
  public record Wanted(long sequence, long downToStep) {}

  private final long sequence;
  private final long downToStep;

  public InArchive(long sequence, long downToStep) {
    super(null, null, false, false);
    this.sequence = sequence;
    this.downToStep = downToStep;
  }

  public Wanted wanted() {
    return new Wanted(sequence, downToStep);
  }
}
