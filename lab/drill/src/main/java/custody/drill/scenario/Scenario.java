package custody.drill.scenario;

import com.google.common.collect.Lists;
import custody.api.Shards;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A scenario that has been read and checked.
 *
 * @param setUp the untimed lines after the first
 * @param timed in order of time
 */
public record Scenario(Op.Cluster cluster, JobNames jobs, List<Line> setUp, List<Line> timed) {
  public List<String> zones() {
    return cluster.plan().zoneNames();
  }

  public Shards shards() {
    return cluster.shards();
  }

  public Stream<Line> lines() {
    return Stream.concat(setUp.stream(), timed.stream());
  }

  /** The op on a line of the file, after the first. */
  public Op op(int number) {
    List<Line> part = timed.isEmpty() || number < timed.getFirst().number() ? setUp : timed;
    return part.get(Collections.binarySearch(Lists.transform(part, Line::number), number)).op();
  }

  /** Every op of one type, in order. */
  public <T extends Op> Stream<T> ops(Class<T> type) {
    return lines().map(Line::op).filter(type::isInstance).map(type::cast);
  }

  /** The zones that some line destroys, restores or fences. */
  public Set<String> lostZones() {
    return Stream.concat(
            ops(Op.Disaster.class).map(Op.Disaster::zone), ops(Op.Fence.class).map(Op.Fence::zone))
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Whether zones may rightly sign records that the sink never takes. */
  public boolean mayHaveTakeovers() {
    return !lostZones().isEmpty() || ops(Op.Standby.class).anyMatch(line -> line.afterMs() > 0);
  }
}
