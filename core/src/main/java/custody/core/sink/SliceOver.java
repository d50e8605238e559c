package custody.core.sink;

/** Ends a read that has had its share of the loop. What it found is at hand when it is repeated. */
final class SliceOver extends RuntimeException {
  private static final long serialVersionUID = 1;

  SliceOver() {
    super(null, null, false, false);
  }
}
