package custody.server.postgres;

import java.util.Collection;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Turns rows into one array for each column, so that one statement can carry any number. */
record ColumnArrays<T>(Collection<T> rows) {
  String[] text(Function<T, String> column) {
    return rows.stream().map(column).toArray(String[]::new);
  }

  long[] numbers(ToLongFunction<T> column) {
    return rows.stream().mapToLong(column).toArray();
  }
}
