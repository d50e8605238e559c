package custody.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import custody.replication.proto.Member;
import custody.replication.raft.World.Packet;
import custody.replication.raft.World.Run;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random faults, then calm. {@code -Draft.seeds=N} runs more seeds. */
class RaftSimulationTest {
  private static final int USUAL_SEEDS = 300;
  private static final int STEPS = 10_000;
  private static final int MAX_REPLICAS = 6;

  @ParameterizedTest
  @CsvSource({
    "3, false, false",
    "5, false, false",
    "3, true, false",
    "3, false, true",
    "5, false, true",
    "3, true, true"
  })
  void keepsItsPromisesAndRecovers(int size, boolean changesMembers, boolean suspends) {
    Set<String> seen = runAll(seed -> new Storm(seed, size, changesMembers, suspends));
    assertThat(seen)
        .contains(
            "copy", "fresh entry", "gap", "handover", "ill leader", "read", "wipe", "rollback");
    assertThat(seen).contains("confirmation");
    assertThat(size > 3 || seen.contains("late follower")).isTrue();
    assertThat(size > 3 || seen.contains("commit known first to a follower")).isTrue();
    assertThat(seen.contains("change")).isEqualTo(changesMembers);
    assertThat(seen.contains("loss during a change")).isEqualTo(changesMembers);
    assertThat(seen.containsAll(Set.of("suspension", "return"))).isEqualTo(suspends);
    assertThat(seen.contains("removal")).isEqualTo(changesMembers);
  }

  /** Giving up outdated data is no loss, so it comes on top of the minority's. */
  @ParameterizedTest
  @CsvSource({"3, false, false", "5, false, true", "3, true, true"})
  void keepsThemWhenCopiesDropOldData(int size, boolean changesMembers, boolean suspends) {
    Set<String> seen =
        runAll(seed -> {
          var storm = new Storm(seed, size, changesMembers, suspends);
          storm.world.drops = _ -> storm.random.nextBoolean();
          return storm;
        });
    assertThat(seen).contains("renewal", "copy", "wipe", "rollback");
  }

  @ParameterizedTest
  @CsvSource({"3, false, false", "5, false, true", "3, true, true"})
  void keepsThemBeforeTheSiteIsFinalized(int size, boolean changesMembers, boolean suspends) {
    Set<String> seen =
        runAll(seed -> {
          var storm = new Storm(seed, size, changesMembers, suspends);
          World world = storm.world;
          world.beforeStart = disk -> disk.save(disk.state().toBuilder().setVersion(5).build());
          IntStream.rangeClosed(1, size).mapToObj(world::disk).forEach(world.beforeStart);
          return storm;
        });
    assertThat(seen).contains("copy", "handover", "wipe", "rollback");
  }

  private static Set<String> runAll(IntFunction<Storm> storms) {
    IntStream seeds = IntStream.range(0, Integer.getInteger("raft.seeds", USUAL_SEEDS)).parallel();
    Set<String> seen = ConcurrentHashMap.newKeySet();
    seeds.forEach(seed -> {
      try {
        seen.addAll(storms.apply(seed).run());
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    });
    return seen;
  }

  private static final class Storm {
    private final World world;
    private final Random random;
    private final boolean changesMembers;
    private final boolean suspends;
    private final int replicas;
    private final int minority;
    private final int calmness;
    private final int ill;
    private final Map<Integer, MemoryStore> backups = new HashMap<>();

    /** Those that have lost data, and have not caught up with a floor since. */
    private final Set<Integer> lost = new HashSet<>();

    Storm(long seed, int size, boolean changesMembers, boolean suspends) {
      // Far too hasty a leader must still be safe.
      world = new World(seed, size, suspends ? 5 + (int) (seed % 12) : Integer.MAX_VALUE);
      this.suspends = suspends;
      random = world.random;
      world.syncsLag = true;
      this.changesMembers = changesMembers;
      replicas = changesMembers ? MAX_REPLICAS : size;
      minority = size / 2;
      ill = (int) (seed % (2L * size));
      calmness = 15 << random.nextInt(5);
    }

    Set<String> run() {
      world.write();
      for (int step = 0; step < STEPS; step++) {
        int number = 1 + random.nextInt(replicas);
        Run run = world.find(number);
        if (run == null) {
          if (random.nextInt(10) == 0) {
            world.start(number);
          }
        } else if (random.nextInt(calmness) == 0) {
          disturb(run);
        } else {
          work(run);
        }
        lost.removeIf(this::hasRecovered);
      }
      recover();
      if (suspends) {
        outliveADeathAndAPowerCut();
      }
      return world.seen;
    }

    private boolean hasRecovered(int number) {
      Run run = world.find(number);
      return run != null && run.raft.waitingFor().isEmpty();
    }

    private void work(Run run) {
      switch (random.nextInt(20)) {
        case 0, 1 -> run.raft.tick();
        case 2 -> {
          run.behind = random.nextInt(4) == 0;
          run.swamped = run.behind && run.appliedIndex() % 2 == 0;
        }
        case 3 -> {
          run.raft.onStall(run.number == ill ? 4 : 0);
          deliver();
        }
        case 8 -> run.sync();
        case 4 -> run.propose();
        case 5 -> run.read(() -> world.seen.add("read"));
        case 6 -> run.link(any(world.runs()));
        case 7 -> run.finishCopy();
        case 9 -> run.confirm(() -> world.seen.add("confirmation"));
        case 10 -> run.ring();
        default -> deliver();
      }
    }

    /** Mostly in order; sometimes late, twice or never. */
    private void deliver() {
      List<Packet> packets = world.packets;
      if (!packets.isEmpty()) {
        int at = random.nextInt(4) == 0 ? random.nextInt(packets.size()) : packets.size() / 8;
        int fate = random.nextInt(30);
        Packet packet = fate == 0 ? packets.get(at) : packets.remove(at);
        if (fate != 1) {
          world.deliver(packet);
        }
      }
    }

    private void disturb(Run run) {
      int number = run.number;
      // One that is no member would never catch up, and so would use up the minority for good.
      boolean mayLose =
          lost.contains(number)
              || (lost.size() < minority && Entries.all(world.membership()).contains(run.self));
      switch (random.nextInt(14)) {
        case 0 -> world.crash(number);
        case 1 -> {
          if (mayLose) {
            lose(number, new MemoryStore(false), "wipe");
          }
        }
        case 2 -> {
          MemoryStore backup = backups.get(number);
          if (mayLose && backup != null) {
            lose(number, backup.durablePart(), "rollback");
          }
        }
        case 3 -> backups.put(number, run.disk.durablePart());
        case 4 -> world.isolate(number);
        case 5 -> {
          long links = random.nextLong();
          world.cut = p -> (links >> (p.from().number * 7 + p.to().number) & 1) == 1;
        }
        case 6, 7 -> world.heal();
        case 8 -> run.compact();
        case 9 -> run.raft.onHungUp(any(world.runs()).self);
        case 10 -> IntStream.range(0, 2 * run.raft.timeoutTicks()).forEach(_ -> run.raft.tick());
        case 11 -> {
          if (run.leads()) {
            run.raft.retire();
            world.settle();
            world.crash(number);
          }
        }
        case 12 -> world.pass(random.nextInt(4));
        default -> changeMembers();
      }
    }

    private void lose(int number, MemoryStore disk, String how) {
      world.replaceDisk(number, disk);
      lost.add(number);
      world.seen.add(how);
      if (world.membership().getLearnersCount() > 0) {
        world.seen.add("loss during a change");
      }
    }

    /** Keeps one founder, since a replica with an empty disk knows only them. */
    private void changeMembers() {
      Set<Member> target = World.members(IntStream.rangeClosed(1, replicas));
      int size = 3 + random.nextInt(3);
      while (target.size() > size) {
        target.remove(any(target.stream().skip(1).toList()));
      }
      for (Run run : world.runs()) {
        if (changesMembers && run.leads()) {
          var done = new CompletableFuture<Void>();
          run.raft.changeMembers(target, done);
          var _ = done.thenRun(() -> world.seen.add("change"));
          // Stops part of the way through, where the next faults find it.
          world.runs().forEach(run::link);
          run.raft.tick();
          IntStream.range(0, random.nextInt(60)).forEach(_ -> deliver());
        }
      }
    }

    private void recover() {
      world.heal();
      world.runs().forEach(run -> run.swamped = false);
      // An operator hands out the newest description, for those that know no present member.
      world.listed = Set.copyOf(Entries.all(world.membership()));
      IntStream.rangeClosed(1, replicas).filter(n -> world.find(n) == null).forEach(world::start);
      world.pass(4 * World.ELECTION_TICKS);
      world.write();
      world.await(
          "every voter has caught up",
          () ->
              world.awaitLeader().raft.voters().stream()
                  .map(voter -> world.run(voter.getNumber()))
                  .allMatch(run ->
                      run.appliedIndex() == world.committed.size() && hasRecovered(run.number)));
    }

    private void outliveADeathAndAPowerCut() {
      // A hasty leader may yet suspend one that has just copied the rows, and it could not stand
      // in.
      world.pass(4 * World.ELECTION_TICKS);
      assertThat(world.membership().getSuspendedList()).as("the suspended, in calm").isEmpty();
      Member dead = any(world.membership().getVotersList());
      world.crash(dead.getNumber());
      world.await("it is suspended", () -> world.membership().getSuspendedList().contains(dead));
      world.pass(World.ELECTION_TICKS);
      List<Run> survivors = world.runs();
      survivors.forEach(run -> world.crash(run.number));
      survivors.forEach(run -> world.start(run.number));
      world.write();
    }

    private <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
