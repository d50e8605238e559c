package custody.cli.delivery;

import static custody.client.CustodyClient.await;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Lists;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import custody.api.Decision;
import custody.api.Limits;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.client.CustodyClient;
import custody.client.DeliveryClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends an operator's decisions about kept answers or steps in doubt. Many are named by a saved
 * list, and never as "all": one that came after the operator had looked would be closed unseen.
 */
public final class Decisions {
  /**
   * One answer or step.
   *
   * @param name the payment's id, or the step's number
   * @param wasInInbox whether the list showed an answer that its job could still hear, so that the
   *     operator had no cause to act on it
   */
  public record Item(String job, String name, boolean wasInInbox) {}

  static final String IN_INBOX = "in its inbox";

  private Decisions() {}

  public static String describe(String verb, Decision decision) {
    return "%s by %s at %s: %s"
        .formatted(verb, decision.getBy(), Text.time(decision.getTimeMs()), decision.getReason());
  }

  /** The one that the arguments name, or else those in a file of JSON Lines. */
  public static List<Item> chosen(
      @Nullable String job, @Nullable String name, @Nullable Path file, String field) {
    if (file == null && job != null && name != null) {
      return List.of(new Item(job, name, /* wasInInbox= */ false));
    } else if (file == null || job != null) {
      throw Failure.badInput("give a job and its %s, or else --file", field);
    }
    var items = new LinkedHashSet<Item>();
    try (var lines = Files.newBufferedReader(file)) {
      int number = 1;
      for (String line; (line = lines.readLine()) != null; number++) {
        if (!line.isBlank()) {
          items.add(parse(line, field, file + ", line " + number));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return List.copyOf(items);
  }

  private static Item parse(String line, String field, String where) {
    try {
      if (JsonParser.parseString(line) instanceof JsonObject row
          && row.get("job") instanceof JsonPrimitive job
          && row.get(field) instanceof JsonPrimitive name) {
        return new Item(
            job.getAsString(),
            name.getAsString(),
            new JsonPrimitive(IN_INBOX).equals(row.get("state")));
      }
    } catch (JsonParseException _) {
      // Reported like any other line that names nothing.
    }
    throw Failure.badInput(
        "%s is not an object with a job and its %s. Save the list with --json", where, field);
  }

  /** Prints what became of each, and returns the exit code. */
  public static int make(
      CustodyClient client,
      List<Item> items,
      String verb,
      BiFunction<DeliveryClient, List<Item>, CompletableFuture<List<String>>> call) {
    Map<String, List<Item>> byShard =
        items.stream()
            .filter(it -> !it.wasInInbox())
            .collect(groupingBy(it -> client.directory().shards().siteOf(it.job())));
    var refused = new ArrayList<>(items.stream().filter(Item::wasInInbox).toList());
    for (Item item : refused) {
      System.err.printf(
          "%s: refused, since it was in the job's inbox when the list was saved. List the answers again%n",
          Text.printable(item.job() + " " + item.name()));
    }
    Sites.each(
        byShard.keySet().stream().sorted().toList(),
        shard -> {
          for (List<Item> some :
              Lists.partition(byShard.getOrDefault(shard, List.of()), Limits.PAGE_ITEMS)) {
            List<String> refusals = await(call.apply(client.sink().shard(shard).delivery(), some));
            for (int i = 0; i < some.size(); i++) {
              String name = Text.printable(some.get(i).job() + " " + some.get(i).name());
              if (refusals.get(i).isEmpty()) {
                System.out.printf("%s: %s.%n", name, verb);
              } else {
                refused.add(some.get(i));
                System.err.printf("%s: refused, since %s%n", name, Text.printable(refusals.get(i)));
              }
            }
          }
        });
    return refused.isEmpty() ? Exit.OK : Exit.FAILED;
  }
}
