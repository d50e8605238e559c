package custody.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import custody.replication.disk.Durable;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Replicas in this JVM, on real sockets and disks, with links that can be cut. */
final class Group implements AutoCloseable {
  static final Duration ELECTION_TIMEOUT = Duration.ofMillis(500);

  static final Retention BRIEF = new Retention(1 << 10, Duration.ofMillis(200), Duration.ofDays(1));

  record Node(int number, Replica replica, Notebook book, Server server, EventLoop loop) {
    String waitingFor() {
      return replica.status().waitingFor();
    }

    void read(Runnable answer) {
      replica.afterBarrier(book.leadingTerm, answer);
    }

    void propose(String entry) {
      replica.propose(book.leadingTerm, ByteString.copyFromUtf8(entry));
    }
  }

  final Network network = new Network();
  final List<Throwable> failures = new CopyOnWriteArrayList<>();

  /** The notes that a leader has been seen to commit. */
  final List<String> committed = new ArrayList<>();

  /** Who each call is taken to come from. */
  volatile IntPredicate callers = _ -> true;

  /** Of the replicas that start from now on. */
  String owner = "a root key";

  /** Likewise. */
  Retention retention;

  /** Likewise. */
  int newestFormat = 5;

  /** Likewise: where they keep their notes. The property runs any test with large values. */
  char table = Boolean.getBoolean("notes.large") ? Database.LARGE_VALUES : 'n';

  private final Path root;
  private final Map<Integer, Node> running = new ConcurrentSkipListMap<>();
  private final int size;

  Group(Path root, int size) throws IOException {
    this(root, size, Retention.DEFAULT);
  }

  /** Makes directories as {@code init} does, and starts nothing. */
  Group(Path root, int size, Retention retention) throws IOException {
    this.root = root;
    this.size = size;
    this.retention = retention;
    for (int number = 1; number <= size; number++) {
      Files.createFile(Files.createDirectories(directory(number)).resolve("founding"));
    }
  }

  static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("gave up waiting until " + what).isNegative();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
    }
  }

  /** Checks the condition over several election timeouts. */
  static void holds(String what, BooleanSupplier condition) {
    for (int i = 0; i < 250; i++) {
      assertThat(condition.getAsBoolean()).as(what).isTrue();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  Path directory(int number) {
    return root.resolve("replica-" + number);
  }

  Map<Integer, String> addresses(int... numbers) {
    var addresses = new TreeMap<Integer, String>();
    IntStream.of(numbers).forEach(number -> addresses.put(number, network.address(number)));
    return addresses;
  }

  Group startAll() throws IOException {
    for (int number = 1; number <= size; number++) {
      start(number);
    }
    return this;
  }

  Node start(int number) throws IOException {
    return start(number, addresses(IntStream.rangeClosed(1, size).toArray()));
  }

  Node start(int number, Map<Integer, String> members) throws IOException {
    EventLoop loop = TrustingPeers.newThread();
    var peers =
        new TrustingPeers(
            loop,
            address -> network.port(number, address, Network.Kind.FRAMES),
            address -> network.port(number, address, Network.Kind.CALLS),
            caller -> callers.test(caller));
    var book = new Notebook(table);
    book.newestFormat = newestFormat;
    var config =
        new ReplicaConfig(
            number,
            members,
            directory(number),
            owner,
            peers,
            loop,
            loop,
            ELECTION_TIMEOUT,
            8 << 20,
            /* purge= */ true,
            failures::add);
    Replica replica = Replicas.open(config, book, retention);
    Server server =
        NettyServerBuilder.forAddress(TrustingPeers.at(0))
            .directExecutor()
            .addService(replica.service())
            .build()
            .start();
    network.serve(number, peers.listen(0, replica), server.getPort());
    var node = new Node(number, replica, book, server, loop);
    running.put(number, node);
    replica.start();
    return node;
  }

  /** Stops a replica without letting it say goodbye. */
  void crash(int number) {
    network.isolate(number);
    stop(number);
    network.rejoin(number);
  }

  void stop(int number) {
    Node node = requireNonNull(running.remove(number));
    node.replica.close();
    network.unserve(number);
    node.server.shutdownNow();
    node.loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  void wipe(int number) throws IOException {
    Durable.delete(directory(number));
  }

  /** Keeps a copy of a stopped replica's disk. */
  void backUp(int number) throws IOException {
    Path from = directory(number);
    try (var files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, root.resolve("backup-" + number).resolve(from.relativize(file)));
      }
    }
  }

  void rollBack(int number) throws IOException {
    wipe(number);
    Files.move(root.resolve("backup-" + number), directory(number));
  }

  Node node(int number) {
    return requireNonNull(running.get(number));
  }

  List<Node> nodes() {
    return List.copyOf(running.values());
  }

  boolean hasLeader() {
    return nodes().stream().anyMatch(node -> node.book.leadingTerm != 0);
  }

  /** Waits for a leader that is not cut off. */
  Node leader() {
    var found = new ArrayList<Node>();
    await(
        "there is a leader",
        () ->
            found.addAll(
                nodes().stream()
                    .filter(node -> node.book.leadingTerm != 0 && node.replica.status().leading())
                    .filter(node -> !network.isIsolated(node.number))
                    .toList()));
    return found.getFirst();
  }

  List<Node> followers() {
    Node leader = leader();
    return nodes().stream().filter(node -> node.number != leader.number).toList();
  }

  /** Commits new notes one by one, proposing again only what a change of leader has lost. */
  void write(int count, int paddingBytes) {
    for (int i = 0; i < count; i++) {
      writeNote(ByteString.copyFromUtf8(" ".repeat(paddingBytes)));
    }
  }

  /** Commits a note with a text after it, and then padding that cannot be compressed. */
  void write(String text, int paddingBytes) {
    byte[] padding = new byte[paddingBytes];
    new Random(committed.size()).nextBytes(padding);
    writeNote(ByteString.copyFromUtf8(" " + text).concat(ByteString.copyFrom(padding)));
  }

  void strike(int number) {
    commit(
        ByteString.copyFromUtf8("strike-" + number),
        book -> book.notes.get(number).equals(Notebook.STRUCK));
    committed.set(number, Notebook.STRUCK);
  }

  private void writeNote(ByteString rest) {
    commitNote("note-" + committed.size(), rest);
  }

  void commitNote(String note, ByteString rest) {
    commit(ByteString.copyFromUtf8(note).concat(rest), book -> book.notes.contains(note));
    committed.add(note);
  }

  private void commit(ByteString entry, Predicate<Notebook> isApplied) {
    for (Node leader = leader(); !isApplied.test(leader.book); leader = leader()) {
      Node asked = leader;
      long term = asked.book.leadingTerm;
      asked.replica.propose(term, entry);
      await(
          "the entry is decided",
          () ->
              isApplied.test(asked.book)
                  || asked.book.leadingTerm != term
                  || !asked.replica.status().leading());
    }
  }

  void write(int count) {
    write(count, 0);
  }

  /** Asks each leader in turn, as a host does. */
  void changeMembers(Map<Integer, String> members) {
    await(
        "the members have changed",
        () -> leader().replica.changeMembers(members).handle((_, e) -> e == null).join());
  }

  /** Waits until every running replica has exactly the committed notes, and may serve. */
  void awaitAgreement() {
    for (Node node : nodes()) {
      await(
          "replica " + node.number + " has caught up",
          () -> node.book.notes.size() >= committed.size() && node.waitingFor().isEmpty());
      assertThat(node.book.notes).isEqualTo(committed);
    }
  }

  @Override
  public void close() throws IOException {
    nodes().forEach(node -> network.isolate(node.number));
    nodes().parallelStream().forEach(node -> stop(node.number));
    network.close();
    assertThat(failures).isEmpty();
  }
}
