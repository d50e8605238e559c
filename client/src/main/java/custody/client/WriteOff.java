package custody.client;

import static custody.client.CustodyClient.await;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import custody.api.GetZoneRequest;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.WriteOffReply;
import custody.api.WriteOffReply.Stage;
import custody.api.WriteOffRequest;
import custody.api.WriteOffWaits;
import custody.api.ZoneInfo;
import custody.transport.Changes;
import io.grpc.Status;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives up a lost zone at every shard of the sink. Each shard decides for itself, so this only asks
 * them all in turn. Its methods block, and throw {@link CustodyException}. It is not thread-safe.
 */
public final class WriteOff {
  /** How long a zone gets to show this client that it runs. */
  private static final Duration LOOK = Duration.ofSeconds(3);

  private static final int JOBS_NAMED = 20;

  private static final String WARNING =
      "Create none of its jobs again until a write-off has listed them";

  private final CustodyClient client;
  private final String zone;
  private final Consumer<String> progress;

  /** The shards that are known to have declared the zone lost. */
  private final Set<String> declared = new TreeSet<>();

  /**
   * The shards that are down, or serve nothing. They are not asked again until the next attempt.
   */
  private final SequencedMap<String, CustodyException> down = new LinkedHashMap<>();

  /** By shard, how many jobs had been added to its list before that was read, if some are news. */
  private final Map<String, Long> added = new LinkedHashMap<>();

  private String reason = "";
  private long jobsToGiveUp;

  WriteOff(CustodyClient client, String zone, Consumer<String> progress) {
    this.client = client;
    this.zone = zone;
    this.progress = progress;
  }

  /** Gives the reason that each shard keeps as it declares the zone lost. */
  public WriteOff because(String why) {
    reason = why;
    return this;
  }

  /**
   * Has {@link #complete} stop waiting for the zones that may yet save jobs, which are then
   * stranded. It fails unless just so many are left, as its last failure said.
   */
  public WriteOff givingUp(long jobs) {
    jobsToGiveUp = jobs;
    return this;
  }

  /** How far one shard has come with a zone's write-off. */
  public static Stage stageIn(SinkInfo shard, String zone) {
    if (shard.getFederation().getZonesList().stream()
        .anyMatch(site -> site.getName().equals(zone) && site.getWrittenOff())) {
      return Stage.FINAL;
    }
    return shard.getDeclaredLostList().stream().anyMatch(lost -> lost.getZone().equals(zone))
        ? Stage.DECLARED_LOST
        : Stage.IN_SERVICE;
  }

  /** What each shard that is up says of itself, by its name. It changes nothing. */
  public Map<String, SinkInfo> shards() {
    return sayingWhatIsDone(this::readShards);
  }

  /**
   * Has every shard declare the zone lost, waits until the write-off is final at all of them, and
   * returns the stranded jobs that still owe. This cannot be undone. If it fails with a refusal, it
   * has changed nothing. After any other failure, call it again: it goes on from where it stopped.
   * While some shards are down, the others declare the zone lost, and then the call fails.
   *
   * @param force skips the checks that the zone has stopped, as a hostile zone needs
   */
  public List<SinkJob> complete(boolean force) {
    return sayingWhatIsDone(() -> {
      if (jobsToGiveUp > 0) {
        giveUp();
      }
      declareLost(force);
      failFor(down);
      awaitFinal();
      return client.sink().stranded(zone).toList();
    });
  }

  /**
   * Tells the shards that the caller has the list which {@link #complete} returned. They then stop
   * reporting the jobs that were added to it after the write-off was final. If there are such jobs,
   * this needs the sink's operator.
   */
  public void noteList() {
    added.forEach((shard, count) -> {
      var note = WriteOffRequest.newBuilder().setZone(zone).setNoted(count);
      await(client.sink().shard(shard).writeOff(note.build()));
    });
  }

  private <T> T sayingWhatIsDone(Supplier<T> steps) {
    try {
      return Operation.run(steps);
    } catch (CustodyException e) {
      down.clear();
      String done =
          declared.isEmpty()
              ? "No shard is known to have declared " + zone + " lost"
              : zone + " is declared lost at " + String.join(", ", declared);
      throw e.adding((e.isRefusal() ? "Nothing was changed" : done) + ". " + WARNING);
    }
  }

  private Map<String, SinkInfo> readShards() {
    var infos = new LinkedHashMap<String, SinkInfo>();
    declared.forEach(_ -> Changes.current().add());
    ask(
        client.directory().shards().sites(),
        ShardClient::info,
        (name, info) -> {
          infos.put(name, info);
          info.getGrownListsList().stream()
              .filter(list -> list.getZone().equals(zone) && list.getAdded() > list.getNoted())
              .forEach(list -> added.put(name, list.getAdded()));
          if (stageIn(info, zone) != Stage.IN_SERVICE) {
            declared.add(name);
            Changes.current().add(); // This goes on with an earlier attempt.
          }
        });
    return infos;
  }

  private void declareLost(boolean force) {
    List<String> lacking = List.copyOf(Sets.difference(readShards().keySet(), declared));
    if (lacking.isEmpty()) {
      return;
    }
    // What one shard has declared cannot be undone, so the others must follow.
    boolean isDecided = force || !declared.isEmpty();
    WriteOffReply silence = tryAt(lacking);
    if (!isDecided) {
      requireNoSignOfLife(List.of(zone));
      awaitSilence(lacking, silence);
      requireNoSignOfLife(otherZones());
    }
    var declare =
        WriteOffRequest.newBuilder()
            .setZone(zone)
            .setForce(isDecided)
            .setReason(reason)
            .setNoWait(true);
    ask(lacking, shard -> shard.writeOff(declare.build()), (name, _) -> declared.add(name));
  }

  /** A dry run, so that no shard begins what another would refuse. Returns the longest wait. */
  private WriteOffReply tryAt(List<String> shards) {
    var dryRun =
        WriteOffRequest.newBuilder().setZone(zone).setDryRun(true).setReason(reason).build();
    var replies = new LinkedHashMap<String, WriteOffReply>();
    ask(shards, shard -> shard.writeOff(dryRun), replies::put);
    return Collections.max(replies.values(), Comparator.comparingLong(WriteOffReply::getWaitMs));
  }

  /**
   * The zone's last messages may come late, so it counts as running only if it outlasts the
   * timeout. A new leader starts the silence again, which says nothing of the zone.
   */
  private void awaitSilence(List<String> shards, WriteOffReply first) {
    WriteOffReply last = first;
    while (last.getWaitMs() > 0) {
      progress.accept(
          "Waiting %s s: %s.".formatted(Math.ceilDiv(last.getWaitMs(), 1000), last.getObstacle()));
      var waited = Stopwatch.createStarted();
      Duration patience = client.timeout().plusMillis(last.getWaitMs());
      last =
          Polling.until(
              () -> tryAt(shards),
              left ->
                  left.getWaitMs() == 0
                      || waited.elapsed().plusMillis(left.getWaitMs()).compareTo(patience) > 0,
              patience);
      if (last.getWaitMs() > 0 && !last.getUnheard()) {
        throw refusal(zone + " may be running: " + last.getObstacle());
      }
    }
  }

  /** This client may reach zones that the sink cannot. One that does not answer shows nothing. */
  private void requireNoSignOfLife(List<String> zones) {
    var get = Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance()).build();
    Maps.toMap(zones, asked -> client.call(asked, get, LOOK).exceptionally(_ -> null))
        .forEach((asked, answer) -> {
          var reply = answer.join();
          if (reply != null && asked.equals(zone)) {
            throw refusal(zone + " is running. Drain it, and stop it first");
          } else if (reply != null && hearsTheZone(reply.getGetZone())) {
            throw refusal(zone + " is running: " + asked + " hears it");
          }
        });
  }

  private boolean hearsTheZone(ZoneInfo other) {
    return other.getLinksList().stream()
        .anyMatch(it -> it.getZone().equals(zone) && !it.getSilent());
  }

  private List<String> otherZones() {
    return client.directory().zones().stream()
        .map(Site::getName)
        .filter(other -> !other.equals(zone) && !client.isWrittenOff(other))
        .toList();
  }

  private void awaitFinal() {
    Map<String, SinkInfo> late = notFinal();
    if (!late.isEmpty()) {
      progress.accept(zone + " is declared lost. Waiting for the other zones to catch up.");
      late = Polling.until(this::notFinal, Map::isEmpty, client.timeout());
    }
    if (!late.isEmpty()) {
      throw CustodyException.unanswered(
          Status.Code.DEADLINE_EXCEEDED,
          "the write-off is not final yet: "
              + late.entrySet().stream()
                  .map(shard -> shard.getKey() + " " + whyNotFinal(shard.getValue()))
                  .collect(joining("; "))
              + offerToGiveUp(late));
    }
  }

  private String offerToGiveUp(Map<String, SinkInfo> late) {
    if (late.values().stream()
        .flatMap(shard -> shard.getDeclaredLostList().stream())
        .allMatch(lost -> lost.getSavingCount() == 0)) {
      return "";
    }
    long count = countLeft(late);
    List<String> first =
        left(late, (shard, lost) -> shard.waitingFor(lost).limit(JOBS_NAMED).toList())
            .flatMap(List::stream)
            .limit(JOBS_NAMED)
            .map(SinkJob::getJob)
            .toList();
    return count == 0
        ? ""
        : ". The jobs that are left are %s%s. `custody takeover %s` gives the reason for each. To strand them even if they could be saved, add --give-up %d"
            .formatted(
                String.join(", ", first),
                count > first.size() ? " and " + (count - first.size()) + " more" : "",
                zone,
                count);
  }

  /** A shard makes all its write-offs final at once, so the jobs of every lost zone count. */
  private <T> Stream<T> left(Map<String, SinkInfo> late, BiFunction<ShardClient, String, T> read) {
    return late.entrySet().stream()
        .flatMap(shard ->
            shard.getValue().getDeclaredLostList().stream()
                .map(lost -> read.apply(client.sink().shard(shard.getKey()), lost.getZone())));
  }

  private long countLeft(Map<String, SinkInfo> late) {
    return left(late, ShardClient::countWaitingFor).mapToLong(it -> it.jobs()).sum();
  }

  private static long stampOf(SinkInfo shard) {
    return shard.getDeclaredLost(0).getStamp();
  }

  /** Each stamp is from before the count, so a shard refuses if a job has joined since. */
  private void giveUp() {
    Map<String, SinkInfo> late = notFinal();
    if (late.values().stream().anyMatch(shard -> stageIn(shard, zone) == Stage.IN_SERVICE)) {
      throw refusal(zone + " is not declared lost yet, so first run this without --give-up");
    }
    late.forEach((shard, info) -> {
      if (stampOf(info) == 0) {
        throw refusal(shard + " runs an earlier release, which cannot give jobs up. Upgrade it");
      }
    });
    long count = countLeft(late);
    if (!late.isEmpty() && count != jobsToGiveUp) {
      throw refusal(
          "%d jobs are left, and not %d. Run this without --give-up to see them"
              .formatted(count, jobsToGiveUp));
    }
    late.forEach((shard, info) -> {
      var giveUp = WriteOffRequest.newBuilder().setZone(zone).setNoWait(true);
      await(client.sink().shard(shard).writeOff(giveUp.setGiveUp(stampOf(info)).build()));
    });
  }

  private Map<String, SinkInfo> notFinal() {
    Map<String, SinkInfo> shards = readShards();
    failFor(down);
    return Maps.filterValues(shards, shard -> stageIn(shard, zone) != Stage.FINAL);
  }

  private static String whyNotFinal(SinkInfo shard) {
    if (!shard.getHalted().isEmpty()) {
      return "has halted";
    } else if (!shard.getAwaiting().isEmpty()) {
      return shard.getAwaiting();
    }
    return shard.getDeclaredLostList().stream()
        .filter(lost -> lost.getWaitingForCount() > 0)
        .map(WriteOffWaits::describe)
        .findFirst()
        .orElse("has yet to log it");
  }

  /** Calls the shards that are up, side by side. It fails if any refuses, or if none answers. */
  private <T> void ask(
      Collection<String> shards,
      Function<ShardClient, CompletableFuture<T>> call,
      BiConsumer<String, T> onAnswer) {
    var failures = new LinkedHashMap<String, CustodyException>();
    Maps.toMap(
            shards.stream().filter(name -> !down.containsKey(name)).toList(),
            name -> call.apply(client.sink().shard(name)))
        .forEach((name, answer) -> {
          try {
            onAnswer.accept(name, await(answer));
          } catch (CustodyException e) {
            (isDown(e) ? down : failures).put(name, e);
          }
        });
    if (!failures.isEmpty() || down.keySet().containsAll(shards)) {
      failures.putAll(down);
      failFor(failures);
    }
  }

  private static boolean isDown(CustodyException failure) {
    return switch (failure.code()) {
      case UNAVAILABLE, RESOURCE_EXHAUSTED, DATA_LOSS -> true;
      default -> !failure.isRefusal();
    };
  }

  /** Throws unless there are no failures. The message names each shard. */
  private static void failFor(SequencedMap<String, CustodyException> failures) {
    if (failures.isEmpty()) {
      return;
    }
    Status.Code code = failures.firstEntry().getValue().code();
    String message =
        failures.entrySet().stream()
            .map(it -> it.getKey() + " is left out: " + it.getValue().getMessage())
            .collect(joining("; "));
    throw failures.values().stream().allMatch(CustodyException::isRefusal)
        ? CustodyException.refused(code, message)
        : CustodyException.unanswered(code, message);
  }

  private static CustodyException refusal(String message) {
    return CustodyException.refused(Status.Code.FAILED_PRECONDITION, message);
  }
}
