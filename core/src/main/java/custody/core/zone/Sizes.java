package custody.core.zone;

import custody.core.Key;
import custody.core.Store;
import custody.core.log.JobSize;
import custody.core.log.NoteSizes;
import java.util.function.ObjLongConsumer;

/** The room that jobs take, where their stored states do not show it. Only new leaders read it. */
public record Sizes(Store store) {
  public void forEach(ObjLongConsumer<String> visitor) {
    store.forEach(
        Key.of(Keys.SIZES),
        JobSize.parser(),
        (_, size) -> visitor.accept(size.getJob(), size.getFootprintBytes()));
  }

  void note(NoteSizes command) {
    for (JobSize size : command.getSizesList()) {
      if (size.getFootprintBytes() == 0) {
        store.delete(Key.of(Keys.SIZES, size.getJob()));
      } else {
        store.put(Key.of(Keys.SIZES, size.getJob()), size);
      }
    }
  }
}
