package custody.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns a paged listing into a stream that asks for each page while the one before is read. */
final class PagedStream {
  private PagedStream() {}

  /** The first page's cursor is also what the last page gives as its next. */
  static <C, P, T> Stream<T> of(
      C first,
      Function<C, CompletableFuture<P>> fetch,
      Function<P, C> next,
      Function<P, List<T>> items) {
    var pages =
        new AbstractIterator<P>() {
          private @Nullable CompletableFuture<P> coming = fetch.apply(first);

          @Override
          protected @Nullable P computeNext() {
            if (coming == null) {
              return endOfData();
            }
            P page = CustodyClient.await(coming);
            C cursor = next.apply(page);
            coming = Objects.equals(cursor, first) ? null : fetch.apply(cursor);
            return page;
          }
        };
    return Streams.stream(
        Iterators.concat(Iterators.transform(pages, page -> items.apply(page).iterator())));
  }
}
