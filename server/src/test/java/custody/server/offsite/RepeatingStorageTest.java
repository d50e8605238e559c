package custody.server.offsite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import custody.core.offsite.MemoryStorage;
import custody.core.offsite.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

/** A try hangs until the test runs it. */
final class RepeatingStorageTest {
  private final MemoryStorage files = new MemoryStorage();
  private final List<Runnable> tries = new ArrayList<>();

  @Test
  void aCallEndsOnceTheStorageIsBackThoughEarlierTriesHang() throws IOException {
    Storage storage = atThirdTry(() -> tries.getLast().run());

    assertThat(storage.create("a", ByteString.EMPTY)).isTrue();

    files.files().clear();
    tries.forEach(Runnable::run);
    assertThat(files.files()).as("after the others have woken").isEmpty();
  }

  @Test
  void aSlowTryStillCounts() throws IOException {
    assertThat(atThirdTry(() -> tries.getFirst().run()).create("a", ByteString.EMPTY)).isTrue();
  }

  @Test
  void aFailureIsPassedOn() {
    files.failWhen(() -> true);
    Storage storage = atThirdTry(() -> tries.getLast().run());

    assertThatIOException().isThrownBy(() -> storage.read("a")).withMessage("the storage is away");
  }

  @Test
  void aCallThatNobodyAwaitsIsNotRepeated() {
    Storage storage = atThirdTry(() -> tries.getLast().run());
    storage.stopWaiting();

    assertThatIOException().isThrownBy(() -> storage.read("a"));
    assertThat(tries).hasSize(1);
  }

  @Test
  void withNoThreadLeftItSaysWhatToDo() {
    Storage storage =
        atThirdTry(() -> {
          throw new RejectedExecutionException();
        });

    assertThatIOException().isThrownBy(() -> storage.read("a")).withMessageContaining("restart");
  }

  private Storage atThirdTry(Runnable action) {
    return new RepeatingStorage(
        files,
        call -> {
          tries.add(call);
          if (tries.size() == 3) {
            action.run();
          }
        },
        Duration.ZERO);
  }
}
