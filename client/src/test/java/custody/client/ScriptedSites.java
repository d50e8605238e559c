package custody.client;

import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import custody.api.Caller;
import custody.api.GetSitesReply;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.Shards;
import custody.api.Site;
import custody.keys.SiteKeys;
import custody.loopback.Loopback;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Listener;
import custody.transport.Route;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Two zones and a sink of one replica each, over real TLS, that answer as a test tells them. */
final class ScriptedSites implements AutoCloseable {
  interface Script {
    /** Null leaves the request unanswered. */
    Reply.@Nullable Builder answer(Request request);
  }

  final Directory directory;
  final AtomicInteger batches = new AtomicInteger();
  final AtomicReference<Requests> lastBatch = new AtomicReference<>(Requests.getDefaultInstance());
  final Map<String, Caller> callers = new ConcurrentHashMap<>();

  private final Path home;
  private final Map<String, Listener> listeners = new HashMap<>();
  private final List<CustodyClient> clients = new ArrayList<>();

  ScriptedSites(Path home) throws IOException {
    this(home, Shards.ONE);
  }

  ScriptedSites(Path home, Shards shards) throws IOException {
    this(home, shards, List.of());
  }

  /** Each site also lists replicas on these hosts, which never run. */
  ScriptedSites(Path home, Shards shards, List<String> downHosts) throws IOException {
    this.home = home;
    var sites = new ArrayList<Site>();
    for (String name : Iterables.concat(List.of("z01", "z02"), shards.sites())) {
      var own = HostAndPort.fromString(Loopback.freeAddress());
      List<String> addresses =
          Stream.concat(Stream.of(own.getHost()), downHosts.stream())
              .map(host -> host + ":" + own.getPort())
              .toList();
      sites.add(SiteKeys.create(home.resolve(name), name, addresses));
    }
    directory = new Directory(FederationFile.of(sites));
  }

  CustodyClient client(Duration timeout, String... credentials) {
    var loaded =
        List.of(credentials).stream().map(it -> Credentials.load(home.resolve(it))).toList();
    clients.add(new CustodyClient(directory, loaded, _ -> Route.DIRECT, timeout));
    return clients.getLast();
  }

  void stop(String site) {
    var listener = listeners.remove(site);
    if (listener != null) {
      listener.close();
    }
  }

  /** Starts the site, or starts it again. */
  void serve(String site, Script script) {
    stop(site);
    String address = Objects.requireNonNull(directory.site(site)).getReplicas(0).getAddress();
    var credentials = Credentials.load(home.resolve(site).resolve("replica-1"));
    var service = new Service(site, script).bindService();
    listeners.put(site, Listener.start(address, credentials, directory, List.of(service)));
  }

  @Override
  public void close() {
    clients.forEach(CustodyClient::close);
    listeners.values().forEach(Listener::close);
  }

  private final class Service extends SessionGrpc.SessionImplBase {
    private final String site;
    private final Script script;

    Service(String site, Script script) {
      this.site = site;
      this.script = script;
    }

    @Override
    public StreamObserver<Requests> open(StreamObserver<Replies> out) {
      callers.put(site, Listener.caller());
      out.onNext(Replies.getDefaultInstance());
      return new StreamObserver<>() {
        @Override
        public void onNext(Requests requests) {
          // A client asks for news of the sites by itself, at times that no test chooses.
          if (!requests.getRequestsList().stream().allMatch(Request::hasGetSites)) {
            batches.incrementAndGet();
            lastBatch.set(requests);
          }
          var replies = Replies.newBuilder();
          for (Request request : requests.getRequestsList()) {
            var reply =
                request.hasGetSites()
                    ? Reply.newBuilder().setGetSites(GetSitesReply.getDefaultInstance())
                    : script.answer(request);
            if (reply != null) {
              replies.addReplies(reply.setId(request.getId()));
            }
          }
          out.onNext(replies.build());
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
