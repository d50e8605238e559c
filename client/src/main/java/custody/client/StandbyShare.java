package custody.client;

import static custody.client.CustodyClient.await;

import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.api.ReplayCopyReply;
import custody.api.ReplayCopyRequest;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.TakeoverPreview;
import custody.api.Versions;
import custody.api.WorkerInfo;
import custody.api.ZoneInfo;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The jobs that one standby would take over. It judges whether that zone could run them. */
final class StandbyShare {
  /** A replay must end within the worker's {@code step_timeout_ms}. */
  private static final int MOST_STEPS = 64;

  private static final int MOST_INPUT_BYTES = 512 << 10;

  private record Copy(SinkJob job, long step) {}

  private static final class Kind {
    long bytes;
    long paidJobs;
    final Set<Integer> versions = new TreeSet<>();
    final List<Copy> sample = new ArrayList<>();
  }

  private final CustodyClient client;
  private final String standby;
  private final int sampleSize;
  private final Map<String, Kind> kinds = new TreeMap<>();
  private final List<String> problems = new ArrayList<>();
  private final Set<String> lockedOut = new TreeSet<>();
  private long jobs;
  private long replayedJobs;
  private long replayedSteps;

  StandbyShare(CustodyClient client, String standby, int sampleSize) {
    this.client = client;
    this.standby = standby;
    this.sampleSize = sampleSize;
  }

  void add(SinkJob job, TakeoverPreview.Job copy) {
    jobs++;
    if (!copy.getLocksOut().isEmpty()) {
      lockedOut.add(copy.getLocksOut());
    }
    Kind kind = kinds.computeIfAbsent(job.getHead().getKind(), _ -> new Kind());
    kind.bytes += copy.getFootprintBytes();
    Versions.neededAfter(job.getVersions(), copy.getStep()).forEach(kind.versions::add);
    // Each job that has a hash in the ledger is as likely as any other to be in the sample.
    if (job.getLastStep() > 0) {
      long place = ThreadLocalRandom.current().nextLong(++kind.paidJobs);
      if (kind.sample.size() < sampleSize) {
        kind.sample.add(new Copy(job, copy.getStep()));
      } else if (place < sampleSize) {
        kind.sample.set((int) place, new Copy(job, copy.getStep()));
      }
    }
  }

  /** Takes the reason why the standby could not be asked, if it could not. */
  TakeoverForecast.Share judge(@Nullable String unasked) {
    long neededBytes = kinds.values().stream().mapToLong(kind -> kind.bytes).sum();
    long freeBytes = -1;
    if (unasked != null) {
      problems.add(unasked);
    } else {
      try {
        ZoneInfo zone = await(client.zone(standby).info());
        freeBytes = freeBytes(zone.getWorkersList());
        kinds.forEach((name, kind) -> check(name, kind, zone));
        if (problems.isEmpty()) {
          checkRoom("these jobs", neededBytes, freeBytes);
        }
        if (zone.hasSpare() && jobs > zone.getSpare().getJobs()) {
          problems.add(
              "%s has room on its replicas for %d more jobs, and would get %d"
                  .formatted(standby, zone.getSpare().getJobs(), jobs));
        }
      } catch (CustodyException e) {
        if (e.code() == Status.Code.PERMISSION_DENIED) {
          throw CustodyException.refused(
              e.code(),
              e.getMessage()
                  + ". Replays need the sink's operator, so ask for a sample of 0 to check the rest");
        }
        problems.add(standby + " cannot be asked: " + e.getMessage());
      }
    }
    lockedOut.forEach(it -> problems.add("%s would lock out the sender %s".formatted(standby, it)));
    return new TakeoverForecast.Share(
        standby, jobs, neededBytes, freeBytes, replayedJobs, replayedSteps, List.copyOf(problems));
  }

  private void check(String name, Kind kind, ZoneInfo zone) {
    List<WorkerInfo> workers =
        zone.getWorkersList().stream().filter(it -> it.getKindsList().contains(name)).toList();
    Set<Integer> lacking = new TreeSet<>(kind.versions);
    Versions.ofKind(name, zone.getCodeList()).forEach(code -> lacking.remove(code.getVersion()));
    if (workers.isEmpty()) {
      problems.add("%s has no worker with the code of %s".formatted(standby, name));
    } else if (!lacking.isEmpty()) {
      problems.add(
          "%s does not accept version %d of %s"
              .formatted(standby, lacking.iterator().next(), name));
    } else {
      checkRoom("the jobs of " + name, kind.bytes, freeBytes(workers));
      kind.sample.stream()
          .map(this::replay)
          .flatMap(Optional::stream)
          .findFirst()
          .ifPresent(problems::add);
    }
  }

  private void checkRoom(String what, long neededBytes, long freeBytes) {
    if (freeBytes >= 0 && neededBytes > freeBytes) {
      problems.add(
          "%s has %d MiB free on its workers for %s, and would need %d MiB"
              .formatted(standby, freeBytes >> 20, what, Math.ceilDiv(neededBytes, 1 << 20)));
    }
  }

  /** A worker that names no room takes any number of jobs. */
  private static long freeBytes(List<WorkerInfo> workers) {
    return workers.stream().anyMatch(it -> it.getRoomBytes() == 0)
        ? -1
        : workers.stream()
            .mapToLong(it -> Math.max(0, it.getRoomBytes() - it.getUsedBytes()))
            .sum();
  }

  /** Returns what went wrong. */
  private Optional<String> replay(Copy copy) {
    String job = copy.job().getJob();
    ShardClient shard = client.sink().shard(client.directory().shards().siteOf(job));
    try {
      ReplayCopyReply replayed = await(client.call(standby, request(copy, shard))).getReplayCopy();
      ByteString paid =
          replayed.getStep() == 0
              ? ByteString.EMPTY
              : await(shard.somePayments(job, replayed.getStep() - 1, 1)).stream()
                  .map(Payment::getStateHash)
                  .findFirst()
                  .orElse(ByteString.EMPTY);
      if (paid.isEmpty()) {
        return Optional.empty(); // A step in doubt has no hash, so it shows nothing either way.
      } else if (!HexFormat.of().formatHex(paid.toByteArray()).equals(replayed.getStateHash())) {
        return Optional.of(
            "in %s, step %d of %s leaves another state than the ledger has. Check that zone's jars"
                .formatted(standby, replayed.getStep(), job));
      }
      replayedJobs++;
      replayedSteps += replayed.getStep() - replayed.getFromStep();
      return Optional.empty();
    } catch (CustodyException e) {
      if (e.code() == Status.Code.PERMISSION_DENIED) {
        throw e;
      }
      // A job that has moved or ended meanwhile has no copy.
      return e.code() == Status.Code.NOT_FOUND
          ? Optional.empty()
          : Optional.of("%s could not replay %s: %s".formatted(standby, job, e.getMessage()));
    }
  }

  private static Request request(Copy copy, ShardClient shard) {
    SinkJob job = copy.job();
    var replay =
        ReplayCopyRequest.newBuilder()
            .setJob(job.getJob())
            .setVersions(job.getVersions())
            .setTag(job.getTag())
            .setLastStep(Math.min(job.getLastStep(), copy.step() + MOST_STEPS));
    if (job.hasLive()) {
      int bytes = 0;
      for (Payment paid : await(shard.somePayments(job.getJob(), copy.step(), MOST_STEPS))) {
        if (!paid.hasInput() || bytes > MOST_INPUT_BYTES) {
          break;
        }
        replay.addInputs(paid.getInput());
        bytes += paid.getInput().getSerializedSize();
      }
    }
    return Request.newBuilder().setReplayCopy(replay).build();
  }
}
