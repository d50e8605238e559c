package custody.cli.input;

/** Where a parser sends what it finds. */
interface RowSink {
  void row(Row row);

  void problem(long line, String problem);

  /** For a line above the header, with what it has where an id would be. */
  void title(long line, String id);
}
