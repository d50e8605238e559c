package custody.core.zone;

import custody.core.Key;
import custody.core.Store;
import custody.core.log.RetireJob;
import custody.core.log.RetireWish;
import java.util.function.Consumer;

/** S10: the jobs that are paused until they can be retired, so that every leader knows of them. */
public record RetireWishes(Store store) {
  public void forEach(Consumer<RetireWish> action) {
    store.forEach(Key.of(Keys.RETIRE_WISHES), RetireWish.parser(), (_, it) -> action.accept(it));
  }

  /** The wish for a job's present stay. */
  public static RetireWish of(ZoneJob job, RetireJob retire) {
    return RetireWish.newBuilder().setRetire(retire).setArrival(job.arrival).build();
  }

  void put(ZoneJob job, RetireJob retire) {
    store.put(Key.of(Keys.RETIRE_WISHES, job.id), of(job, retire));
  }

  void remove(String job) {
    store.delete(Key.of(Keys.RETIRE_WISHES, job));
  }
}
