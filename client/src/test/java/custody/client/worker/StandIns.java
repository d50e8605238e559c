package custody.client.worker;

import custody.api.Caller;
import custody.api.Refusal;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.Site;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.api.WorkersGrpc;
import custody.keys.SiteKeys;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Listener;
import custody.transport.Route;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** A scripted zone z01 and a {@link ModelSink}, on loopback with mutual TLS. */
final class StandIns implements AutoCloseable {
  final ModelSink sink = new ModelSink(System::currentTimeMillis);
  final BlockingQueue<WorkerReport> reports = new LinkedBlockingQueue<>();
  final WorkerConfig config;

  /** The next request with a write in it is refused so many times over. */
  final AtomicInteger refusals = new AtomicInteger();

  volatile List<Site> newsAtSink = List.of();

  private final List<Listener> listeners = new ArrayList<>();
  private final List<StreamObserver<WorkerOrders>> streams = new ArrayList<>();
  private final Path home;

  StandIns(Path home) {
    this.home = home;
    List<Site> sites = List.of(create("z01"), create(Caller.SINK));
    Site zone = listen(sites, sites.get(0), WorkersGrpc.getAttachMethod(), this::onReport);
    Site ledger = listen(sites, sites.get(1), SessionGrpc.getOpenMethod(), this::onRequests);
    // This zone repeats no order on a new stream, so a busy machine must not cause one.
    var patient = Map.of("suspect_after_ms", "600000", "step_timeout_ms", "600000");
    config =
        new WorkerConfig(
            home.resolve("z01/worker"), home.resolve("federation.json"), patient, Route.DIRECT);
    FederationFile.write(config.federationFile(), FederationFile.of(List.of(zone, ledger)));
  }

  synchronized void order(WorkerOrders orders) {
    streams.getLast().onNext(orders);
  }

  synchronized void endStream() {
    streams.getLast().onCompleted();
  }

  @Override
  public void close() {
    listeners.forEach(Listener::close);
  }

  private synchronized void onReport(WorkerReport report, StreamObserver<WorkerOrders> out) {
    if (report.getSerializedSize() > 0) {
      if (!streams.contains(out)) {
        streams.add(out);
      }
      reports.add(report);
    } else {
      out.onNext(WorkerOrders.getDefaultInstance());
    }
  }

  private void onRequests(Requests requests, StreamObserver<Replies> out) {
    if (requests.getRequestsCount() == 1 && requests.getRequests(0).hasGetSites()) {
      var reply = Reply.newBuilder().setId(requests.getRequests(0).getId());
      reply.getGetSitesBuilder().addAllSites(newsAtSink);
      out.onNext(Replies.newBuilder().addReplies(reply).build());
      return;
    }
    var refused = Replies.newBuilder();
    for (Request request : requests.getRequestsList()) {
      var reply =
          Reply.newBuilder().setId(request.getId()).setRefusal(Refusal.getDefaultInstance());
      int times = request.getWrite().getWritesCount() == 0 ? 0 : refusals.getAndSet(0);
      refused.addAllReplies(Collections.nCopies(times, reply.build()));
    }
    out.onNext(refused.getRepliesCount() > 0 ? refused.build() : sink.answer(requests));
  }

  private Site create(String name) {
    return SiteKeys.create(home.resolve(name), name, List.of("127.0.0.1:1"));
  }

  /** Returns the site with the address that it really got. */
  private <I, O> Site listen(
      List<Site> sites,
      Site site,
      MethodDescriptor<I, O> method,
      BiConsumer<I, StreamObserver<O>> onMessage) {
    var handler =
        ServerCalls.<I, O>asyncBidiStreamingCall(out -> {
          onMessage.accept(method.parseRequest(InputStream.nullInputStream()), out);
          return new StreamObserver<>() {
            @Override
            public void onNext(I message) {
              onMessage.accept(message, out);
            }

            @Override
            public void onError(Throwable gone) {}

            @Override
            public void onCompleted() {}
          };
        });
    String service = Objects.requireNonNull(method.getServiceName());
    var listener =
        Listener.start(
            "127.0.0.1:0",
            Credentials.load(home.resolve(site.getName()).resolve("replica-1")),
            new Directory(FederationFile.of(sites)),
            List.of(ServerServiceDefinition.builder(service).addMethod(method, handler).build()));
    listeners.add(listener);
    Site.Builder bound = site.toBuilder();
    bound.getReplicasBuilder(0).setAddress("127.0.0.1:" + listener.port());
    return bound.build();
  }
}
