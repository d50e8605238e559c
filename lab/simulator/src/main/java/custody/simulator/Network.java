package custody.simulator;

import com.google.protobuf.Message;
import custody.core.term.SendQueue;
import custody.core.term.UplinkQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The links between sites. They delay, lose, repeat and reorder, and can be cut one way. */
final class Network {
  /** How badly every link behaves. A straggler is held for up to {@code stragglerMs}. */
  record Weather(int lossPercent, int repeatPercent, int stragglerPercent, int stragglerMs) {
    static final Weather CLEAR = new Weather(0, 0, 0, 1);
  }

  private static final int DEFAULT_DELAY_MS = 10;

  private record Way(String from, String to) {
    static Way uplinkOf(String from) {
      return new Way(from, "");
    }
  }

  private final Timeline time;
  private final Dice dice;
  private final Trace trace;
  private final Map<Way, Integer> delaysMs = new HashMap<>();
  private final Map<Way, Integer> bytesPerSecond = new HashMap<>();
  private final Map<Way, Double> busyUntilMs = new HashMap<>();
  private final Map<Way, Double> aheadUntilMs = new HashMap<>();
  private final Set<Way> cuts = new HashSet<>();
  private final Set<String> fullThreads = new HashSet<>();
  private final List<Tap> taps = new ArrayList<>();
  private final Map<Predicate<Packet>, Integer> queuesMs = new LinkedHashMap<>();
  private Weather weather = Weather.CLEAR;

  Network(Timeline time, Dice dice, Trace trace) {
    this.time = time;
    this.dice = dice;
    this.trace = trace;
  }

  void setRoundTrip(String one, String other, int roundTripMs) {
    delaysMs.put(new Way(one, other), roundTripMs / 2);
    delaysMs.put(new Way(other, one), roundTripMs / 2);
  }

  /** Makes envelopes cross one after another, at this rate. States that go ahead yield to them. */
  void setRate(String from, String to, int rate) {
    bytesPerSecond.put(new Way(from, to), rate);
  }

  /** The same, through one queue for all of the site's routes. */
  void setUplinkRate(String from, int rate) {
    bytesPerSecond.put(Way.uplinkOf(from), rate);
  }

  /** As if the site's own thread held its routes to their rates. */
  void fillThreadOf(String site) {
    fullThreads.add(site);
  }

  UplinkQueue uplinkQueue(String from) {
    return new UplinkQueue(sendQueue(Way.uplinkOf(from)), fullThreads.contains(from));
  }

  SendQueue sendQueue(String from, String to) {
    Integer uplinkRate = bytesPerSecond.get(Way.uplinkOf(from));
    return uplinkRate == null ? sendQueue(new Way(from, to)) : new SendQueue(0, uplinkRate);
  }

  private SendQueue sendQueue(Way way) {
    int rate = bytesPerSecond.getOrDefault(way, 0);
    return new SendQueue((long) (queuedMs(way) * rate / 1000), rate);
  }

  /** How long a state that went ahead now would wait. */
  double aheadQueuedMs(String from, String to) {
    return Math.max(0, aheadUntilMs.getOrDefault(narrowest(from, to), 0.0) - time.nowMs());
  }

  private Way narrowest(String from, String to) {
    return bytesPerSecond.containsKey(Way.uplinkOf(from)) ? Way.uplinkOf(from) : new Way(from, to);
  }

  private double queuedMs(Way way) {
    return Math.max(0, busyUntilMs.getOrDefault(way, 0.0) - time.nowMs());
  }

  void setWeather(Weather next) {
    weather = next;
  }

  void cutOneWay(String from, String to) {
    trace.note("cut %s -> %s", from, to);
    cuts.add(new Way(from, to));
  }

  void cut(String one, String other) {
    cutOneWay(one, other);
    cutOneWay(other, one);
  }

  void heal(String one, String other) {
    trace.note("heal %s <-> %s", one, other);
    cuts.remove(new Way(one, other));
    cuts.remove(new Way(other, one));
  }

  /** Ends every fault. Stragglers that are on their way still arrive. */
  void heal() {
    trace.note("heal every link");
    cuts.clear();
    taps.clear();
    queuesMs.clear();
    weather = Weather.CLEAR;
  }

  /** Keeps back the packets that match. */
  Tap hold(Predicate<Packet> which) {
    return tap(which, true);
  }

  /** Makes the packets that match take longer, so that others overtake them. */
  void delay(Predicate<Packet> which, int ms) {
    queuesMs.put(which, ms);
  }

  /** Copies the packets that match. */
  Tap record(Predicate<Packet> which) {
    return tap(which, false);
  }

  private Tap tap(Predicate<Packet> which, boolean holds) {
    var tap = new Tap(which, holds);
    taps.add(tap);
    return tap;
  }

  void send(String from, String to, Message body, Runnable arrival) {
    var packet = new Packet(from, to, body, arrival);
    var way = new Way(from, to);
    boolean held = false;
    for (Tap tap : taps) {
      held |= tap.offer(packet);
    }
    if (held || cuts.contains(way) || drops()) {
      return;
    }
    int delayMs = delaysMs.getOrDefault(way, DEFAULT_DELAY_MS);
    way = narrowest(from, to);
    Integer rate = bytesPerSecond.get(way);
    if (rate != null && (packet.isEnvelope() || packet.isAhead())) {
      double crossingMs = 1e3 * body.getSerializedSize() / rate;
      aheadUntilMs.put(way, time.nowMs() + aheadQueuedMs(from, to) + crossingMs);
      if (packet.isEnvelope()) {
        busyUntilMs.put(way, time.nowMs() + queuedMs(way) + crossingMs);
      }
      delayMs += (int) (packet.isEnvelope() ? queuedMs(way) : aheadQueuedMs(from, to));
    }
    for (var queue : queuesMs.entrySet()) {
      delayMs += queue.getKey().test(packet) ? queue.getValue() : 0;
    }
    deliver(packet, delayMs + (dice.percent(weather.stragglerPercent()) ? straggle() : 0));
    if (dice.percent(weather.repeatPercent())) {
      deliver(packet, delayMs + straggle());
    }
  }

  boolean drops() {
    return dice.percent(weather.lossPercent());
  }

  private int straggle() {
    return dice.spread(1, weather.stragglerMs());
  }

  private void deliver(Packet packet, int delayMs) {
    time.after(
        delayMs,
        () -> {
          trace.message(packet.from(), packet.to(), packet.body());
          packet.arrival().run();
        });
  }

  /** A script's hand on some packets. */
  final class Tap {
    private final Predicate<Packet> which;
    private final boolean holds;
    private final List<Packet> packets = new ArrayList<>();

    private Tap(Predicate<Packet> which, boolean holds) {
      this.which = which;
      this.holds = holds;
    }

    private boolean offer(Packet packet) {
      return which.test(packet) && packets.add(packet) && holds;
    }

    List<Packet> packets() {
      return List.copyOf(packets);
    }

    /** Takes no more packets. Those that it held are lost, unless they are delivered. */
    void remove() {
      taps.remove(this);
    }

    /** Takes no more packets, and delivers all that it has. It may be done again. */
    void deliver() {
      remove();
      packets.forEach(packet -> Network.this.deliver(packet, 0));
    }
  }
}
