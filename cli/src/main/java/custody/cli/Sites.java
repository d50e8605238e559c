package custody.cli;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import custody.api.Federation;
import custody.api.LinkInfo;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.transport.Directory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the names that people type into the federation's sites. */
public final class Sites {
  private Sites() {}

  /** The zones, then the sink or its shards. */
  public static List<String> names(Directory directory) {
    return Stream.concat(zones(directory, null).stream(), directory.shards().sites().stream())
        .toList();
  }

  /** The zone that was asked for, or else every zone that is not written off. */
  public static List<String> zones(Directory directory, @Nullable String asked) {
    return asked == null
        ? directory.zones().stream()
            .filter(zone -> !zone.getWrittenOff())
            .map(Site::getName)
            .toList()
        : List.of(zone(directory, asked));
  }

  /** Returns the name if it is a zone's. */
  public static String zone(Directory directory, String name) {
    if (Shards.isSink(name) || directory.site(name) == null) {
      throw unknown("zone", name, zones(directory, null));
    }
    return name;
  }

  public static Site site(Directory directory, String name) {
    Site site = directory.site(name);
    if (site == null) {
      throw unknown("site", name, names(directory));
    }
    return site;
  }

  /** The newest description that any of these shards has of each site. */
  public static Directory newestIn(List<SinkInfo> shards) {
    var newest = new Directory(Federation.getDefaultInstance());
    shards.forEach(shard -> Shards.sitesIn(shard.getFederation()).forEach(newest::learn));
    return newest;
  }

  /** Goes on past a site that fails, and throws for all that did once the others are done. */
  public static void each(List<String> sites, Consumer<String> action) {
    var leftOut = new LeftOut();
    for (String site : sites) {
      try {
        action.accept(site);
      } catch (CustodyException e) {
        leftOut.add(site, e);
      }
    }
    leftOut.throwIfAny();
  }

  /**
   * Like {@link #each}, for the zone that was asked for. With none it is for every zone, and then
   * also fails if the federation file lacks one.
   */
  public static void eachZone(
      CustodyClient client, @Nullable String asked, Consumer<String> action) {
    List<String> zones = zones(client.directory(), asked);
    each(zones, action);
    if (asked == null) {
      requireListed(client.directory(), ask(zones, zone -> client.zone(zone).info()).values());
    }
  }

  /** The peers of these zones that are in service, and that the federation file lacks. */
  public static List<String> unlisted(Directory directory, Collection<ZoneInfo> zones) {
    return zones.stream()
        .flatMap(zone -> zone.getLinksList().stream())
        .filter(link -> !link.getWrittenOff())
        .map(LinkInfo::getZone)
        .filter(peer -> directory.site(peer) == null)
        .distinct()
        .toList();
  }

  /** Fails if one of these zones has a peer that the federation file lacks. */
  public static void requireListed(Directory directory, Collection<ZoneInfo> zones) {
    requireNone(unlisted(directory, zones));
  }

  /** The same by the word of whichever of these sites answers first, be it a zone or a shard. */
  public static void requireListedBy(CustodyClient client, List<String> sites) {
    var first = new CompletableFuture<List<String>>();
    CompletableFuture<?>[] calls =
        sites.stream()
            .map(it -> unlistedBy(client, it).thenAccept(first::complete))
            .toArray(CompletableFuture[]::new);
    CustodyClient.await(CompletableFuture.anyOf(first, CompletableFuture.allOf(calls)));
    requireNone(first.getNow(List.of()));
  }

  private static CompletableFuture<List<String>> unlistedBy(CustodyClient client, String site) {
    if (!Shards.isSink(site)) {
      return client.zone(site).info().thenApply(it -> unlisted(client.directory(), List.of(it)));
    }
    return client
        .sink()
        .shard(site)
        .info()
        .thenApply(it ->
            zones(newestIn(List.of(it)), null).stream()
                .filter(zone -> client.directory().site(zone) == null)
                .toList());
  }

  private static void requireNone(List<String> lacking) {
    String unlisted = String.join(", ", lacking);
    if (!unlisted.isEmpty()) {
      throw new Failure(
          Exit.NO_ANSWER,
          "this is incomplete, since the federation file lacks %s: get the newest file"
              .formatted(unlisted));
    }
  }

  /** Like {@link #each}, but calls the sites side by side, and gives their answers in order. */
  public static <T> Map<String, T> ask(
      List<String> sites, Function<String, CompletableFuture<T>> call) {
    Map<String, CompletableFuture<T>> calls = Maps.toMap(sites, call::apply);
    var answers = new LinkedHashMap<String, T>();
    each(
        sites,
        site -> answers.put(site, CustodyClient.await(Objects.requireNonNull(calls.get(site)))));
    return answers;
  }

  /** Like {@link #each}, but reads the sites' sorted listings side by side, and merges them. */
  public static <T> void merge(
      List<String> sites,
      Function<String, Stream<T>> listing,
      Comparator<T> order,
      Consumer<T> action) {
    var leftOut = new LeftOut();
    List<Iterator<T>> listings =
        sites.stream()
            .map(site -> leftOut.untilFailure(site, listing.apply(site).iterator()))
            .toList();
    Iterators.mergeSorted(listings, order).forEachRemaining(action);
    leftOut.throwIfAny();
  }

  public static final class LeftOut {
    private final List<String> messages = new ArrayList<>();
    private int exitCode = Exit.OK;

    public void add(String site, CustodyException failure) {
      messages.add(site + " is left out: " + failure.getMessage());
      exitCode = Math.max(exitCode, Errors.explain(failure).exitCode());
    }

    <T> Iterator<T> untilFailure(String site, Iterator<T> items) {
      return new AbstractIterator<>() {
        @Override
        protected @Nullable T computeNext() {
          try {
            return items.hasNext() ? items.next() : endOfData();
          } catch (CustodyException e) {
            add(site, e);
            return endOfData();
          }
        }
      };
    }

    public boolean isEmpty() {
      return messages.isEmpty();
    }

    public void throwIfAny() {
      if (!messages.isEmpty()) {
        throw new Failure(exitCode, String.join("\n", messages), exitCode < Exit.NO_ANSWER);
      }
    }
  }

  private static IllegalArgumentException unknown(String noun, String name, List<String> known) {
    return new IllegalArgumentException(
        "there is no %s \"%s\": the federation has %s"
            .formatted(noun, name, String.join(", ", known)));
  }
}
