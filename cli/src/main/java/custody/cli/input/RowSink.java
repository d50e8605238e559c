package custody.cli.input;

/** Where a parser sends what it finds. */
interface RowSink {
  void row(Row row);

  void problem(long line, String problem);
}
