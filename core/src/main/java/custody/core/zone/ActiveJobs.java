package custody.core.zone;

import static java.util.Objects.requireNonNull;

import java.util.AbstractCollection;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * The active jobs by slot, by id, and in the order that they were added. A job keeps its slot until
 * it is removed.
 *
 * <p>All of this is in a few arrays. A linked map would add an object for each job, and a chain
 * through them all that the collector must follow with one thread.
 */
final class ActiveJobs extends AbstractCollection<ZoneJob> {
  private static final int NONE = -1;

  /** So that nobody can choose ids that collide. No result or order depends on it. */
  private final long seed;

  // By slot. A free slot's next is the next free one.
  private @Nullable ZoneJob[] jobs = new ZoneJob[16];
  private int[] next = new int[jobs.length];
  private int[] previous = new int[jobs.length];

  /** Open addressing with linear probing. An entry is 0, or an id's hash above its slot plus 1. */
  private long[] index = new long[32];

  private int first = NONE;
  private int last = NONE;
  private int firstFree = NONE;
  private int slots;
  private int size;
  private int changes;

  ActiveJobs(long seed) {
    this.seed = seed;
  }

  @Override
  public int size() {
    return size;
  }

  /** Every slot in use is below this. */
  int slots() {
    return slots;
  }

  @Nullable ZoneJob at(int slot) {
    return jobs[slot];
  }

  @Nullable ZoneJob get(String id) {
    int hash = hash(id);
    for (int place = wrap(hash); index[place] != 0; place = wrap(place + 1)) {
      if (hashIn(index[place]) == hash) {
        ZoneJob job = requireNonNull(jobs[slotIn(index[place])]);
        if (job.id.equals(id)) {
          return job;
        }
      }
    }
    return null;
  }

  /** No job with its id may be here. */
  void insert(ZoneJob job) {
    int slot = takeSlot();
    job.slot = slot;
    jobs[slot] = job;
    link(last, slot);
    link(slot, NONE);
    if (++size > index.length / 4 * 3) {
      long[] old = index;
      index = new long[2 * old.length];
      for (long entry : old) {
        if (entry != 0) {
          enter(entry);
        }
      }
    }
    enter(((long) hash(job.id) << Integer.SIZE) | (slot + 1L));
    changes++;
  }

  /** The job must be here. */
  void delete(ZoneJob job) {
    int place = wrap(hash(job.id));
    while (slotIn(index[place]) != job.slot) {
      place = wrap(place + 1);
    }
    closeGap(place);
    link(previous[job.slot], next[job.slot]);
    jobs[job.slot] = null;
    next[job.slot] = firstFree;
    firstFree = job.slot;
    size--;
    changes++;
  }

  @Override
  public Iterator<ZoneJob> iterator() {
    return new Iterator<>() {
      private final int changesSeen = changes;
      private int slot = first;

      @Override
      public boolean hasNext() {
        return slot != NONE;
      }

      @Override
      public ZoneJob next() {
        if (changes != changesSeen) {
          throw new ConcurrentModificationException();
        } else if (slot == NONE) {
          throw new NoSuchElementException();
        }
        ZoneJob job = requireNonNull(jobs[slot]);
        slot = next[slot];
        return job;
      }
    };
  }

  private int takeSlot() {
    if (firstFree != NONE) {
      int slot = firstFree;
      firstFree = next[slot];
      return slot;
    }
    if (slots == jobs.length) {
      jobs = Arrays.copyOf(jobs, slots + slots / 2);
      next = Arrays.copyOf(next, jobs.length);
      previous = Arrays.copyOf(previous, jobs.length);
    }
    return slots++;
  }

  /** Makes two slots neighbours in the order. Either may be none. */
  private void link(int before, int after) {
    if (before == NONE) {
      first = after;
    } else {
      next[before] = after;
    }
    if (after == NONE) {
      last = before;
    } else {
      previous[after] = before;
    }
  }

  private void enter(long entry) {
    int place = wrap(hashIn(entry));
    while (index[place] != 0) {
      place = wrap(place + 1);
    }
    index[place] = entry;
  }

  /** Empties a place, and moves back the entries that a search would otherwise not reach. */
  private void closeGap(int emptied) {
    int gap = emptied;
    for (int place = wrap(gap + 1); index[place] != 0; place = wrap(place + 1)) {
      int probes = wrap(place - hashIn(index[place]));
      if (probes >= wrap(place - gap)) {
        index[gap] = index[place];
        gap = place;
      }
    }
    index[gap] = 0;
  }

  private int wrap(int place) {
    return place & (index.length - 1);
  }

  private static int hashIn(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  private static int slotIn(long entry) {
    return (int) entry - 1;
  }

  private int hash(String id) {
    long hash = seed;
    for (int i = 0; i < id.length(); i++) {
      hash = (hash ^ id.charAt(i)) * 0x9e3779b97f4a7c15L;
      hash ^= hash >>> Integer.SIZE;
    }
    return (int) hash;
  }
}
