package custody.cli.job;

import static custody.client.CustodyClient.await;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import custody.api.Limits;
import custody.api.PastInstruction;
import custody.api.SinkJob;
import custody.cli.Errors;
import custody.cli.input.LostZeros;
import custody.cli.input.LostZeros.Name;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.client.JobClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Compares a file's ids or keys that are numbers with those in use, for {@link LostZeros}. */
final class NumberedNames {
  /** A job's whole history could take hours to read. */
  private static final int STEPS_READ = 10_000;

  private static final int HISTORIES_AT_ONCE = 16;

  @Option(
      names = "--new-numbers",
      description =
          "Take a number as new even if it differs from one in use only by leading zeros.")
  boolean areNew;

  void checkIds(CustodyClient client, Path file, Stream<Name> ids) {
    List<Name> numbers = ids.filter(it -> LostZeros.isNumber(it.text())).toList();
    if (areNew || numbers.isEmpty()) {
      return;
    }
    // A value has two spellings only if one begins with a zero.
    List<String> padded = idsOf(client.sink().headsPast("0")).toList();
    Set<String> values = valuesOf(numbers.stream().map(Name::text));
    Set<String> ofPadded =
        valuesOf(
            Stream.concat(
                padded.stream(),
                numbers.stream().map(Name::text).filter(it -> it.startsWith("0"))));
    Stream<String> plain =
        Lists.partition(List.copyOf(Sets.intersection(ofPadded, values)), Limits.PAGE_ITEMS)
            .stream()
            .flatMap(page -> idsOf(await(client.sink().heads(page)).stream()));
    var zeros = new LostZeros();
    zeros.check(numbers, Stream.concat(padded.stream(), plain));
    zeros.throwIfAny(file);
  }

  /** Takes each job's keys that are numbers. */
  void checkKeys(CustodyClient client, Path file, ListMultimap<String, Name> byJob) {
    if (areNew) {
      return;
    }
    var zeros = new LostZeros();
    for (List<String> page : Iterables.partition(byJob.keySet(), Limits.PAGE_ITEMS)) {
      await(client.sink().heads(page)).stream()
          .gather(
              Gatherers.mapConcurrent(
                  HISTORIES_AT_ONCE, it -> Map.entry(it.getJob(), keysOf(client, it))))
          .forEach(taken -> zeros.check(byJob.get(taken.getKey()), taken.getValue().stream()));
    }
    zeros.throwIfAny(file);
  }

  private static List<String> keysOf(CustodyClient client, SinkJob atSink) {
    boolean takesNone = !atSink.hasHead() || !atSink.getStrandedBy().isEmpty();
    if (takesNone || (atSink.hasLive() && atSink.getLive().getAccepted() == 0)) {
      return List.of();
    }
    JobClient job = client.job(atSink.getJob());
    try {
      // The inbox comes first, since an instruction goes from there to a step.
      var keys = new ArrayList<>(job.inbox().toList());
      job.skipped().forEach(keys::add);
      job.steps(Math.max(0, atSink.getLastStep() - STEPS_READ))
          .forEach(step -> keys.addAll(step.getInstructionsList()));
      return keys.stream().map(PastInstruction::getKey).toList();
    } catch (CustodyException e) {
      throw Errors.explain(e)
          .advising(
              "Nothing was sent. The keys of %s are numbers, which a spreadsheet may have changed, and only its history shows that. If they have kept any leading zeros, add --new-numbers",
              atSink.getJob());
    }
  }

  private static Set<String> valuesOf(Stream<String> names) {
    return names.filter(LostZeros::isNumber).map(LostZeros::withoutZeros).collect(toSet());
  }

  private static Stream<String> idsOf(Stream<SinkJob> jobs) {
    return jobs.filter(it -> it.hasHead() || !(it.getReservedBy().isEmpty() || it.getReleased()))
        .map(SinkJob::getJob);
  }
}
