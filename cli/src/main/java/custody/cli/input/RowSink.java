package custody.cli.input;

/** Where a parser sends what it finds. */
interface RowSink {
  void row(Row row);

  void problem(long line, String problem);

  /** For a line that may have been taken wrongly for a row, or for none. A count settles that. */
  void doubt(long line, String why);
}
