package custody.transport;

import static java.util.Comparator.comparing;
import static java.util.function.BinaryOperator.maxBy;
import static java.util.stream.Collectors.toMap;

import custody.api.CarrierInfo;
import custody.api.ReplicaInfo;
import custody.transport.coded.CodedLink;
import custody.transport.quic.Udp;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** What carries a dialer's streams, for the operator. Thread-safe. */
public final class Carriers {
  private static final Comparator<CarrierInfo> WORSE =
      comparing(CarrierInfo::getWhyGrpc)
          .thenComparingDouble(link -> -link.getMbitPerSecond())
          .thenComparingDouble(CarrierInfo::getLoss);

  private final UdpPeers udp;
  private final Map<Attempt<?, ?>, String> sites = new ConcurrentHashMap<>();
  private final LongAdder quicMessages = new LongAdder();
  private final LongAdder grpcMessages = new LongAdder();

  Carriers(UdpPeers udp) {
    this.udp = udp;
  }

  public void describe(ReplicaInfo.Builder replica) {
    Map<String, CarrierInfo> bySite =
        sites.entrySet().stream()
            .map(open -> describe(open.getKey(), open.getValue()))
            .collect(toMap(CarrierInfo::getSite, it -> it, maxBy(WORSE), TreeMap::new));
    replica
        .addAllCarriers(bySite.values())
        .setUdpBufferBytes(Udp.grantedBytes())
        .setQuicMessages(quicMessages.sum())
        .setGrpcMessages(grpcMessages.sum());
  }

  void add(Attempt<?, ?> stream, String site) {
    sites.put(stream, site);
  }

  void remove(Attempt<?, ?> stream) {
    sites.remove(stream);
  }

  void countMessage(Attempt<?, ?> stream) {
    (stream.isGrpc() ? grpcMessages : quicMessages).increment();
  }

  private CarrierInfo describe(Attempt<?, ?> stream, String site) {
    var info = CarrierInfo.newBuilder().setSite(site);
    CodedLink.Health health = stream.health();
    if (health == null) {
      return info.setWhyGrpc(stream.isGrpc() ? udp.whyNot(site) : "").build();
    }
    return info.setRoundTripMs(health.roundTripUs() / 1000.0)
        .setLoss(health.loss())
        .setMbitPerSecond(health.mbitPerSecond())
        .build();
  }
}
