package custody.cli.input;

/** Where a parser sends what it finds. */
interface RowSink {
  void row(Row row);

  void problem(long line, String problem);

  /** For a line that may well be a row, and so needs a way in. */
  default void doubt(long line, String why) {
    problem(line, why + ". Remove it or, if it is a row, use JSON Lines");
  }
}
