package custody.transport;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Counts for one measurement. */
public final class Diag {
  private static final Map<String, AtomicLong> COUNTS = new ConcurrentHashMap<>();

  static {
    if (Boolean.getBoolean("diag")) {
      Thread.ofPlatform().daemon().name("diag").start(Diag::print);
    }
  }

  private static void print() {
    while (true) {
      java.util.concurrent.locks.LockSupport.parkNanos(3_000_000_000L);
      var line = new StringBuilder("DIAG ").append(System.currentTimeMillis());
      COUNTS.forEach((k, v) -> {
        long n = v.getAndSet(0);
        if (n > 0) line.append(' ').append(k).append('=').append(n);
      });
      System.err.println(line);
    }
  }

  static final boolean CALM = Boolean.getBoolean("calm");
  public static volatile double slowdown = 1;

  public static long stretch(long time) {
    return CALM ? (long) (time * Math.clamp(slowdown / 3, 1, 5)) : time;
  }

  public static boolean isStarved() {
    return CALM && slowdown > 4;
  }

  public static void count(String name) {
    count(name, 1);
  }

  public static void count(String name, long n) {
    AtomicLong c = COUNTS.get(name);
    if (c == null) {
      COUNTS.putIfAbsent(name, new AtomicLong());
      c = COUNTS.get(name);
    }
    c.addAndGet(n);
  }

  public static void sent(MessageLite m) {
    if (m instanceof custody.api.PeerCall c) {
      count(c.hasPing() ? "m.ping" : c.hasFence() ? "m.fence" : c.hasRelay() ? "m.relay" : c.hasWitness() ? "m.witness" : c.getSerializedSize() == 0 ? "m.beat" : "m.env");
    } else if (m instanceof custody.api.Requests r) {
      for (var q : r.getRequestsList()) {
        count(q.hasWrite() ? "m.write" : !q.hasAdvance() ? "m.req" : q.getAdvance().getFence() ? "m.sfence" : q.getAdvance().getBundlesCount() > 0 ? "m.adv" : "m.sprobe");
        if (q.hasWrite()) count("writes", q.getWrite().getWritesCount());
      }
      if (r.getRequestsCount() == 0) count("m.sbeat");
    } else {
      count("m.other");
    }
  }
}
