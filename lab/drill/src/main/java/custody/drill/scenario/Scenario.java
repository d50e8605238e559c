package custody.drill.scenario;

import com.google.common.collect.Lists;
import custody.api.Shards;
import java.util.Collections;
import java.util.List;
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
}
