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
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Fetches the ids or keys with which {@link Respellings} compares those of a file. */
final class NamesInUse {
  /** A job's whole history could take hours to read. */
  private static final int STEPS_READ = 10_000;

  private static final int HISTORIES_AT_ONCE = 16;
  private static final Pattern WHOLE = Pattern.compile("\\+?\\d+");

  @Option(
      names = "--new-numbers",
      description = "Take a number or a date as new, even if one in use is only written otherwise.")
  boolean areNew;

  void checkIds(CustodyClient client, Path file, Stream<Name> ids) {
    List<Name> values =
        areNew ? List.of() : ids.filter(it -> CellValue.of(it.text()) != null).toList();
    if (values.isEmpty()) {
      return;
    }
    // A whole number has one spelling that begins with neither a plus nor a zero.
    boolean areWhole = values.stream().allMatch(it -> WHOLE.matcher(it.text()).matches());
    List<String> listed =
        (areWhole ? "+0" : "+-0123456789")
            .chars()
            .mapToObj(Character::toString)
            .flatMap(first -> idsOf(client.sink().headsPast(first)))
            .toList();
    List<String> own = values.stream().map(Name::text).toList();
    Set<String> unlisted =
        new HashSet<>(
            Sets.intersection(
                valuesOf(
                    Stream.concat(
                        listed.stream(),
                        own.stream().filter(it -> "+0".indexOf(it.charAt(0)) >= 0))),
                valuesOf(own.stream())));
    own.stream().filter(it -> Character.isLetter(it.charAt(0))).forEach(unlisted::add);
    Stream<String> found =
        Lists.partition(List.copyOf(unlisted), Limits.PAGE_ITEMS).stream()
            .flatMap(page -> idsOf(await(client.sink().heads(page)).stream()));
    var respellings = new Respellings();
    respellings.check(values, Stream.concat(listed.stream(), found));
    respellings.throwIfAny(file.toString());
  }

  /** Whether only its job's history shows that the key is safe to send. */
  boolean doubts(String key) {
    return !Spelling.isOne(key) || (!areNew && CellValue.of(key) != null);
  }

  /** Takes each job's keys that it {@link #doubts}. */
  void checkKeys(CustodyClient client, String source, ListMultimap<String, Name> byJob) {
    var respellings = new Respellings();
    for (List<String> page : Iterables.partition(byJob.keySet(), Limits.PAGE_ITEMS)) {
      await(client.sink().heads(page)).stream()
          .gather(
              Gatherers.mapConcurrent(
                  HISTORIES_AT_ONCE, it -> Map.entry(it.getJob(), keysOf(client, it))))
          .forEach(
              taken -> respellings.check(byJob.get(taken.getKey()), taken.getValue().stream()));
    }
    respellings.throwIfAny(source);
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
              "Nothing was sent. Some keys of %s are numbers or dates, or have a detached accent or an invisible character, and only its history shows whether it has them in another spelling. For numbers and dates that no tool has rewritten, add --new-numbers",
              atSink.getJob());
    }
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
