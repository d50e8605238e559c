package custody.core;

import custody.core.log.ClockAdjustments;
import custody.core.log.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** A host whose clock, commits and barriers wait for the test. */
public final class ScriptedHost implements Host {
  final List<Entry> proposed = new ArrayList<>();
  final Queue<Runnable> barriers = new ArrayDeque<>();
  public long nowMs;
  public double cpuWaitShare;
  public long slewedMs;
  public long suspendedMs;
  public long freeDiskBytes = Host.super.freeDiskBytes();
  public long replicaHeapBytes = Host.super.replicaHeapBytes();

  @Override
  public long freeDiskBytes() {
    return freeDiskBytes;
  }

  @Override
  public long replicaHeapBytes() {
    return replicaHeapBytes;
  }

  @Override
  public double cpuWaitShare() {
    return cpuWaitShare;
  }

  @Override
  public ClockAdjustments clockAdjustments() {
    return ClockAdjustments.newBuilder()
        .setMonotonicMs(nowMs)
        .setSlewedMs(slewedMs)
        .setSuspendedMs(suspendedMs)
        .build();
  }

  @Override
  public long monotonicMs() {
    return nowMs;
  }

  @Override
  public long wallMs() {
    return nowMs;
  }

  @Override
  public void propose(Entry entry) {
    proposed.add(entry);
  }

  @Override
  public void afterBarrier(Runnable action) {
    barriers.add(action);
  }
}
