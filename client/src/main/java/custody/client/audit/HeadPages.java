package custody.client.audit;

import com.google.common.collect.AbstractIterator;
import custody.api.Limits;
import custody.api.SinkJob;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts jobs into pages whose lineages all fit in the heap together, however long they are. */
final class HeadPages extends AbstractIterator<List<SinkJob>> {
  static final int IN_FLIGHT = 16;

  /** About twice what a record takes, with its proof. */
  private static final int BYTES_PER_RECORD = 8 << 10;

  private final long mostRecords = Runtime.getRuntime().maxMemory() / IN_FLIGHT / BYTES_PER_RECORD;
  private final Iterator<SinkJob> jobs;

  HeadPages(Iterator<SinkJob> jobs) {
    this.jobs = jobs;
  }

  @Override
  protected @Nullable List<SinkJob> computeNext() {
    var page = new ArrayList<SinkJob>();
    long records = 0;
    while (jobs.hasNext() && page.size() < Limits.PAGE_ITEMS && records <= mostRecords) {
      page.add(jobs.next());
      records += page.getLast().getHead().getPosition() + 1;
    }
    return page.isEmpty() ? endOfData() : page;
  }
}
