package custody.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.TextFormat;
import custody.api.ListPaymentsRequest;
import custody.api.Mark;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Site;
import custody.transport.Directory;
import custody.transport.KeyFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * R14: keeps the newest mark that came with each shard's payments, and shows it with every list. A
 * shard that has lost those payments then gives no more, so the reader gets no step twice.
 */
final class ReaderMarks {
  private final Directory directory;
  private final Map<String, Mark> newest = new ConcurrentHashMap<>();
  private volatile @Nullable Path folder;

  ReaderMarks(Directory directory) {
    this.directory = directory;
  }

  void keepIn(Path existingFolder) {
    folder = existingFolder;
  }

  /** The reply comes only once its mark is kept. Other calls than lists pass as they are. */
  CompletableFuture<Reply> send(
      String shard, Request request, Function<Request, CompletableFuture<Reply>> sender) {
    ListPaymentsRequest list = request.getListPayments();
    if (!request.hasListPayments() || list.getAllowIncomplete() || list.hasMark()) {
      return sender.apply(request);
    }
    Mark shown = newest.computeIfAbsent(shard, this::read);
    CompletableFuture<Reply> sent =
        sender.apply(request.toBuilder().setListPayments(list.toBuilder().setMark(shown)).build());
    CompletableFuture<Reply> kept =
        folder == null
            ? sent.thenApply(reply -> keep(shard, reply))
            : sent.thenApplyAsync(reply -> keep(shard, reply), Thread::startVirtualThread);
    // A session drops a call that its caller has cancelled.
    var _ = kept.whenComplete((_, _) -> sent.cancel(false));
    return kept;
  }

  private synchronized Reply keep(String shard, Reply reply) {
    Mark mark = reply.getListPayments().getMark();
    if (reply.getListPayments().getPaymentsCount() > 0 && isAfter(mark, newest.get(shard))) {
      Path file = fileOf(shard);
      // Another process may have kept a newer one.
      if (file != null && isAfter(mark, read(shard))) {
        KeyFiles.write(file, TextFormat.printer().printToString(mark));
      }
      newest.put(shard, mark);
    }
    return reply;
  }

  private static boolean isAfter(Mark mark, @Nullable Mark other) {
    return other == null || mark.getPosition() > other.getPosition();
  }

  private Mark read(String shard) {
    Path file = fileOf(shard);
    if (file == null || !Files.exists(file)) {
      return Mark.getDefaultInstance();
    }
    try {
      return TextFormat.parse(KeyFiles.read(file), Mark.class);
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(file + " holds no mark: restore or delete it", e);
    }
  }

  /** Shards of two federations have the same names, and different root keys. */
  private @Nullable Path fileOf(String shard) {
    Path in = folder;
    String rootKey =
        Objects.requireNonNullElse(directory.site(shard), Site.getDefaultInstance()).getRootKey();
    return in == null
        ? null
        : in.resolve(
            shard + "-" + Hashing.sha256().hashString(rootKey, UTF_8).toString().substring(0, 16));
  }
}
