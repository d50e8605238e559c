package custody.core.sink.reads;

/** Ends a read that has had its share of the loop. What it found is at hand when it is repeated. */
public final class SliceOver extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SliceOver() {
    super(null, null, false, false);
  }
}
