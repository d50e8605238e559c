package custody.cli;

import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.primitives.Primitives;
import com.google.protobuf.ByteString;
import com.google.protobuf.Internal;
import com.google.protobuf.Message;
import custody.api.Calls;
import custody.api.MoveRequest;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.loopback.Loopback;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import picocli.CommandLine;

/**
 * A refusal, and exit code 2, mean that nothing changed. Each operation of the client and each
 * command that changes a site is refused from its first call on, then from its second, and so on.
 */
class RefusalsTest {
  /** Few operations end by themselves on empty replies. */
  private static final int MOST_CALLS = 12;

  private static final int CALLS_FROM_A_CHANGE = 4;

  static final List<String> CHANGING =
      List.of(
          "abort j",
          "clocks accept",
          "code drop loan 1",
          "delivery dismiss j 1 --reason=r",
          "delivery end",
          "delivery set --to=https://127.0.0.1:1/",
          "drain z01",
          "drain cancel z01 d",
          "drain pace z01 d --per-minute=1",
          "drain pause z01 d",
          "drain reopen z01",
          "drain resume z01 d",
          "federation announce z01",
          "federation excuse z02 --accept-risk",
          "federation write-off z02 --accept-risk --force",
          "job create j --zone=z01 --kind=loan",
          "job import FILE --count=1 --zone=z01 --kind=loan",
          "job pause j",
          "job resume j",
          "job retire j --zone=z01",
          "job retry j",
          "job send j --key=k --body=b",
          "job skip j 1 --reason=r",
          "job upgrade loan j --to=2",
          "keys rotate-signing z01",
          "keys rotate-tls z01",
          "ledger archive --older-than=1d",
          "ledger backup",
          "ledger release j 1 --reason=r",
          "ledger settle j 1 --reason=r",
          "move j --to=z02",
          "policy set z01 --enter=true",
          "replica apply z01",
          "sender allow z01/gateway --all-jobs",
          "sender withdraw z01/gateway",
          "standby clear z01",
          "standby set z01 --in=z02",
          "takeover z01",
          "zone close z01",
          "zone open z01",
          "zone recover z01 --accept-risk --declare-restored");

  /** They ask no site, or need real records. NoWithoutProofTest has the evidence's gaps. */
  private static final String OTHER_READING =
      "audit,completion,console,keys list,ledger check-backup,ledger check-database,"
          + "lineage departures,lineage export,lineage show,lineage visits,lineage where,scenario,"
          + "simulate,verify";

  /** They run processes, or change only files, storage or single replicas. */
  private static final String ELSEWHERE =
      "deliver,demo,down,drill,federation add,federation refresh,federation targets,init,"
          + "keys add-signing,keys issue,keys renew-tls,keys sign,ledger init-archive,"
          + "ledger init-offsite,ledger recover,node,replica found,replica readdress,"
          + "replica remove,replica vouch,sink,up,worker";

  /** Empty replies would stop them before their first change. */
  static final List<String> CHANGING_FULL_SITES =
      List.of(
          "code accept",
          "drain undo z01 d",
          "finalize z01 sink",
          "keys revoke-old-tls z01",
          "replica add z01 " + Loopback.freeAddress(),
          "takeover undo z01");

  private static final List<Function<CustodyClient, Object>> PARTS_OF_THE_CLIENT =
      List.of(
          client -> client,
          client -> client.job("j"),
          client -> client.zone("z01"),
          CustodyClient::sink,
          client -> client.sink().shards().getFirst(),
          client -> client.sink().shards().getFirst().delivery(),
          client -> client.sink().takeover("z01", _ -> {}),
          client -> client.sink().writeOff("z02", _ -> {}));

  /** They make no call of their own, or only calls that single replicas answer. */
  private static final Set<String> NO_OPERATIONS =
      Set.of("keepMarksIn", "call", "exchange", "connect", "close", "replica", "vouch");

  @TempDir Path home;
  @AutoClose ScriptedFederation sites;

  @BeforeEach
  void start() throws IOException {
    sites = new ScriptedFederation(home);
  }

  private Reply usualAnswer(String site, Request request) {
    return sites.areReplicasReady
        ? sites.fullAnswer(site, request)
        : sites.calmAnswer(site, request);
  }

  /** The sites take so many calls, and then refuse all, as when a job has ended or moved. */
  private final class Turn implements ScriptedFederation.Script {
    private final List<Request> taken = new ArrayList<>();
    private final int calls;
    private final boolean losesLastReply;
    private final Refusal.Code code;
    private boolean hasRefused;

    Turn(int calls, boolean losesLastReply, Refusal.Code code) {
      this.calls = calls;
      this.losesLastReply = losesLastReply;
      this.code = code;
    }

    @Override
    public synchronized Reply answer(String site, Request request) {
      Request content = Calls.contentOf(request);
      // A zone knows the repeat of a create or a move, whatever has happened since.
      boolean isKnown = (request.hasCreateJob() || request.hasMove()) && taken.contains(content);
      if (request.hasGetSites() || isKnown) {
        return usualAnswer(site, request);
      } else if (taken.size() == calls) {
        hasRefused = true;
        return Reply.newBuilder()
            .setRefusal(Refusal.newBuilder().setCode(code).setMessage("no"))
            .build();
      }
      taken.add(content);
      Reply.Builder reply = usualAnswer(site, request).toBuilder();
      if (request.hasOrderTakeover()) {
        reply.getOrderTakeoverBuilder().getAbsenceBuilder().setZone("z01");
      }
      return losesLastReply && taken.size() == calls ? ScriptedFederation.LOST : reply.build();
    }

    synchronized List<Request> changes() {
      return taken.stream().filter(Calls::changes).toList();
    }

    synchronized boolean hasRefused() {
      return hasRefused;
    }
  }

  /** The attempt says whether it was refused. Returns whether any attempt changed something. */
  private boolean refuseAtEachCall(Refusal.Code code, Callable<Boolean> attempt) throws Exception {
    int turnsWithChanges = 0;
    for (int calls = 0; calls <= MOST_CALLS && turnsWithChanges < CALLS_FROM_A_CHANGE; calls++) {
      var turn = new Turn(calls, /* losesLastReply= */ false, code);
      check(turn, attempt);
      if (!turn.changes().isEmpty()) {
        turnsWithChanges++;
        check(new Turn(calls, /* losesLastReply= */ true, code), attempt);
      }
      if (!turn.hasRefused()) {
        break;
      }
    }
    return turnsWithChanges > 0;
  }

  private void check(Turn turn, Callable<Boolean> attempt) throws Exception {
    sites.script = turn;
    Map<Path, String> before = files();
    if (attempt.call()) {
      assertThat(turn.changes()).as("what was changed before a refusal").isEmpty();
      assertThat(files()).isEqualTo(before);
    }
  }

  private Map<Path, String> files() throws IOException {
    var texts = new HashMap<Path, String>();
    try (Stream<Path> paths = Files.walk(home)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        texts.put(file, Files.readString(file));
      }
    }
    texts.values().removeIf(String::isEmpty);
    return texts;
  }

  @ParameterizedTest
  @FieldSource("CHANGING")
  void aCommandThatExitsWith2HasChangedNothing(String command) throws Exception {
    Path file = Files.writeString(home.resolve("jobs.csv"), "job\nj\n");
    String line = command.replace("FILE", file.toString()) + " --timeout=30s";

    boolean hasChanged =
        refuseAtEachCall(
            Refusal.Code.INVALID_ARGUMENT, () -> sites.run(line).exitCode() == Exit.BAD_INPUT);

    assertThat(hasChanged).as("it got as far as a change").isTrue();
  }

  @ParameterizedTest
  @FieldSource("CHANGING_FULL_SITES")
  void norHasOneThatNeedsFullSites(String command, @TempDir Path rotated) throws Exception {
    sites.close();
    home = rotated;
    sites = new ScriptedFederation(home, it -> ScriptedFederation.rotateTls(it.resolve("z01")));
    sites.areReplicasReady = true;
    Map<Path, String> before = files();

    boolean hasChanged =
        refuseAtEachCall(
            Refusal.Code.INVALID_ARGUMENT, () -> sites.run(command).exitCode() == Exit.BAD_INPUT);

    assertThat(hasChanged || !files().equals(before)).as("it got as far as a change").isTrue();
  }

  @Test
  void everyCommandIsListed() {
    assertThat(names(Main.withEveryCommand()))
        .allMatch(name ->
            List.of(String.join(",", OTHER_READING, ELSEWHERE).split(",")).contains(name)
                || Stream.of(CHANGING, CHANGING_FULL_SITES, UnknownAnswersTest.READING)
                    .flatMap(List::stream)
                    .anyMatch(it -> (it + " ").startsWith(name + " ")));
  }

  static Stream<String> names(CommandLine outer) {
    return outer.getSubcommands().values().stream()
        .flatMap(command ->
            command.getSubcommands().isEmpty()
                ? Stream.of(command.getCommandSpec().qualifiedName().replace("custody ", ""))
                : names(command));
  }

  @Test
  void anOperationThatIsRefusedHasChangedNothing() throws Exception {
    var changing = new ArrayList<String>();
    for (Function<CustodyClient, Object> part : PARTS_OF_THE_CLIENT) {
      for (Method method : operationsOf(part)) {
        try {
          if (refuseAtEachCall(Refusal.Code.FAILED_PRECONDITION, () -> isRefused(part, method))) {
            changing.add(method.getName());
          }
        } catch (AssertionError e) {
          throw new AssertionError(method.toString(), e);
        }
      }
    }

    assertThat(changing)
        .contains(
            "send", "resume", "skip", "upgrade", "move", "retire", "order", "complete", "setSite");
  }

  private List<Method> operationsOf(Function<CustodyClient, Object> part) {
    try (CustodyClient client = sites.client(Duration.ZERO)) {
      return Stream.of(part.apply(client).getClass().getDeclaredMethods())
          .filter(
              it -> Modifier.isPublic(it.getModifiers()) && !Modifier.isStatic(it.getModifiers()))
          .filter(it -> !NO_OPERATIONS.contains(it.getName()))
          .toList();
    }
  }

  private boolean isRefused(Function<CustodyClient, Object> part, Method method) throws Exception {
    Object[] arguments = Stream.of(method.getParameterTypes()).map(this::example).toArray();
    try (CustodyClient client = sites.client(Duration.ofSeconds(30))) {
      if (method.invoke(part.apply(client), arguments) instanceof CompletableFuture<?> result) {
        var _ = await(result);
      }
      return false;
    } catch (InvocationTargetException | RuntimeException e) {
      return Throwables.getRootCause(e) instanceof CustodyException it && it.isRefusal();
    }
  }

  private Object example(Class<?> type) {
    if (type == MoveRequest.class) {
      return MoveRequest.newBuilder().setJob("j").setTo("z02").setRequestId("mine").build();
    } else if (Message.class.isAssignableFrom(type)) {
      return Internal.getDefaultInstance(type.asSubclass(Message.class));
    }
    Consumer<String> progress = _ -> {};
    return Stream.of(
            "z01",
            2,
            1L,
            true,
            ByteString.EMPTY,
            List.of(),
            Map.of(),
            Instant.EPOCH,
            Duration.ZERO,
            progress)
        .filter(Primitives.wrap(type)::isInstance)
        .findFirst()
        .orElseThrow();
  }
}
