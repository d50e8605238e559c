package custody.cli.job;

import static custody.client.CustodyClient.await;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import custody.api.Limits;
import custody.api.PastInstruction;
import custody.api.SinkJob;
import custody.cli.Errors;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.input.CellValue;
import custody.cli.input.Respellings;
import custody.cli.input.Respellings.Name;
import custody.cli.input.Spelling;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.client.JobClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Fetches the ids or keys with which {@link Respellings} compares those of a file. */
final class NamesInUse {
  /** A job's whole history could take hours to read, so it is read backwards, and only so far. */
  private static final int MOST_STEPS_READ = Limits.REMEMBERED_KEYS;

  private static final int STEPS_AT_ONCE = 10_000;
  private static final int HISTORIES_AT_ONCE = 16;
  private static final Pattern WHOLE = Pattern.compile("\\+?\\d+");

  @Option(
      names = "--new-numbers",
      description = "Take a number or a date as new, even if one in use is only written otherwise.")
  boolean areNew;

  /** By line, why a silent site kept its name from being compared. Such a row must wait. */
  private final Map<Long, String> uncompared = new ConcurrentHashMap<>();

  /** Those of a job's keys that may matter, and whether it has no others that do. */
  private record Keys(String job, List<String> found, boolean areAll) {}

  void checkIds(CustodyClient client, Path file, Stream<Name> ids) {
    List<Name> values =
        areNew ? List.of() : ids.filter(it -> CellValue.of(it.text()) != null).toList();
    if (values.isEmpty()) {
      return;
    }
    var respellings = new Respellings();
    try {
      respellings.check(values, idsLike(client, values), /* areAll= */ true);
    } catch (CustodyException e) {
      // Any shard may have another spelling of an id.
      holdUp(values, e);
    }
    respellings.throwIfAny(file.toString());
  }

  private static Stream<String> idsLike(CustodyClient client, List<Name> values) {
    List<String> own = values.stream().map(Name::text).toList();
    List<String> listed =
        prefixesOfTwins(own)
            .flatMap(prefix -> idsOf(client.sink().headsPast(prefix)))
            .filter(Respellings.mayMatter(values))
            .toList();
    Set<String> unlisted =
        new HashSet<>(
            Sets.intersection(
                valuesOf(
                    Stream.concat(
                        listed.stream(),
                        own.stream().filter(it -> "+0".indexOf(it.charAt(0)) >= 0))),
                valuesOf(own.stream())));
    own.stream()
        .filter(it -> it.length() == 1 || Character.isLetter(it.charAt(0)))
        .forEach(unlisted::add);
    Stream<String> found =
        Lists.partition(List.copyOf(unlisted), Limits.PAGE_ITEMS).stream()
            .flatMap(page -> idsOf(await(client.sink().heads(page)).stream()));
    return Stream.concat(listed.stream(), found);
  }

  /** A whole number that is no date has one spelling that begins with neither a plus nor a zero. */
  private static Stream<String> prefixesOfTwins(List<String> ids) {
    if (ids.stream()
        .allMatch(it ->
            WHOLE.matcher(it).matches() && requireNonNull(CellValue.of(it)).serials().isEmpty())) {
      return Stream.of("+", "0");
    }
    return Stream.concat(
        "+-.,0123456789".chars().mapToObj(Character::toString),
        Stream.concat(CellValue.MONTHS.stream(), Stream.of("tru", "fal"))
            .flatMap(it ->
                Stream.of(
                    it,
                    Ascii.toUpperCase(it),
                    Ascii.toUpperCase(it.substring(0, 1)) + it.substring(1))));
  }

  /** Whether only its job's history shows that the key is safe to send. */
  boolean doubts(String key) {
    return !Spelling.isOne(key) || (!areNew && CellValue.of(key) != null);
  }

  /** Takes each job's keys that it {@link #doubts}. */
  void checkKeys(CustodyClient client, String source, ListMultimap<String, Name> byJob) {
    var respellings = new Respellings();
    // Each further call to a silent site would wait as long again.
    var silent = new ConcurrentHashMap<String, CustodyException>();
    var found = new ArrayList<SinkJob>();
    byJob.keySet().stream()
        .collect(groupingBy(client.directory().shards()::siteOf))
        .values()
        .forEach(ofShard -> {
          try {
            for (List<String> page : Lists.partition(ofShard, Limits.PAGE_ITEMS)) {
              found.addAll(await(client.sink().heads(page)));
            }
          } catch (CustodyException e) {
            ofShard.forEach(job -> holdUp(byJob.get(job), e));
          }
        });
    found.stream()
        .gather(
            Gatherers.mapConcurrent(
                HISTORIES_AT_ONCE, it -> tryToRead(client, it, byJob.get(it.getJob()), silent)))
        .flatMap(Optional::stream)
        .forEach(it -> respellings.check(byJob.get(it.job()), it.found().stream(), it.areAll()));
    respellings.throwIfAny(source);
  }

  private Optional<Keys> tryToRead(
      CustodyClient client, SinkJob job, List<Name> names, Map<String, CustodyException> silent) {
    String zone = job.getHead().getZone();
    CustodyException failure = silent.get(zone);
    if (failure == null) {
      try {
        return Optional.of(keysOf(client, job, Respellings.mayMatter(names)));
      } catch (CustodyException e) {
        if (e.isRefusal()) {
          throw Errors.explain(e)
              .advising(
                  "Nothing was sent. Some keys of %s are numbers or dates, or have a detached accent or an invisible character, and only its history shows whether it has them in another spelling. For numbers and dates that no tool has rewritten, add --new-numbers",
                  job.getJob());
        }
        failure = e;
        silent.put(zone, e);
      }
    }
    holdUp(names, failure);
    return Optional.empty();
  }

  private static Keys keysOf(CustodyClient client, SinkJob atSink, Predicate<String> mayMatter) {
    var keys = new ArrayList<String>();
    boolean takesNone = !atSink.hasHead() || !atSink.getStrandedBy().isEmpty();
    if (takesNone || (atSink.hasLive() && atSink.getLive().getAccepted() == 0)) {
      return new Keys(atSink.getJob(), keys, /* areAll= */ true);
    }
    JobClient job = client.job(atSink.getJob());
    // The inbox comes first, since an instruction goes from there to a step.
    job.inbox().map(PastInstruction::getKey).filter(mayMatter).forEach(keys::add);
    job.skipped().map(PastInstruction::getKey).filter(mayMatter).forEach(keys::add);
    long oldest = Math.max(1, atSink.getLive().getAccepted() - Limits.REMEMBERED_KEYS + 1);
    long through = Long.MAX_VALUE;
    for (long back = STEPS_AT_ONCE; back <= MOST_STEPS_READ; back += STEPS_AT_ONCE) {
      long after = Math.max(0, atSink.getLastStep() - back);
      long last = through;
      LongSummaryStatistics numbers = new LongSummaryStatistics();
      job.steps(after)
          .takeWhile(step -> step.getStep() <= last)
          .flatMap(step -> step.getInstructionsList().stream())
          .forEach(each -> {
            numbers.accept(each.getNumber());
            if (mayMatter.test(each.getKey())) {
              keys.add(each.getKey());
            }
          });
      if (after == 0 || numbers.getMin() <= oldest) {
        return new Keys(atSink.getJob(), keys, /* areAll= */ true);
      }
      through = after;
    }
    return new Keys(atSink.getJob(), keys, /* areAll= */ false);
  }

  private void holdUp(List<Name> names, CustodyException failure) {
    if (failure.isRefusal()) {
      throw failure;
    }
    String why =
        Errors.messageOf(Errors.explain(failure))
            + ". So it may be a name in use that a tool has rewritten. If it is a number or a date and none has, add --new-numbers";
    names.forEach(name -> uncompared.put(name.line(), why));
  }

  /** What becomes of this line's row, if it could not be compared. */
  Optional<Bulk.Outcome> heldUp(long line) {
    return Optional.ofNullable(uncompared.get(line)).map(Bulk.Outcome::heldUp);
  }

  /** For a command that has no other rows to go on with. */
  void requireAllCompared() {
    uncompared.entrySet().stream()
        .min(Map.Entry.comparingByKey())
        .ifPresent(it -> {
          throw new Failure(
              Exit.NO_ANSWER,
              "line %d could not be compared: %s".formatted(it.getKey(), it.getValue()));
        });
  }

  private static Set<String> valuesOf(Stream<String> names) {
    return names
        .flatMap(it -> Stream.ofNullable(CellValue.of(it)))
        .map(CellValue::value)
        .collect(toSet());
  }

  private static Stream<String> idsOf(Stream<SinkJob> jobs) {
    return jobs.filter(it -> it.hasHead() || !(it.getReservedBy().isEmpty() || it.getReleased()))
        .map(SinkJob::getJob);
  }
}
