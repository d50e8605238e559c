package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import custody.api.ReplicaInfo;
import custody.lineage.Ed25519;
import custody.lineage.NoteSigner;
import java.security.KeyPair;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;

@Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
class KeyCheckTest {
  private final AtomicLong nanos = new AtomicLong();
  private final KeyCheck check =
      new KeyCheck(
          new Ticker() {
            @Override
            public long read() {
              return nanos.get();
            }
          });
  private final NoteSigner old = newKey();
  private final NoteSigner newer = newKey();

  @Test
  void anOlderKeyThatCannotSignIsNotListed() {
    var lost = new NoteSigner("z01/replica-1", pair().getPrivate(), pair().getPublic());

    assertThat(onceItLists(newer, lost, newer)).containsExactly(newer.verifierKey());
  }

  /** A signer signs under its own lock, so holding that stands for a token that does not answer. */
  @Test
  void aTokenThatHangsIsReportedAndHidesNoNewerKey() {
    synchronized (old) {
      assertThat(describe(old).getSigningProblem()).contains("does not answer");
      assertThat(onceItLists(newer, old, newer)).containsExactly(newer.verifierKey());
    }
    assertThat(onceItLists(old, old, newer)).contains(old.verifierKey(), newer.verifierKey());
  }

  @Test
  void aSlowNewKeyHidesNoOlderOne() {
    var _ = onceItLists(old, old);
    synchronized (newer) {
      ReplicaInfo info = describe(old, newer);

      assertThat(info.getSigningKeysList()).containsExactly(old.verifierKey());
      assertThat(info.getKeysOnTrialList()).containsExactly(newer.verifierKey());
    }
  }

  @Test
  void aTokenThatIsAlwaysSlowIsListedByItsLastTrialUntilThatIsOld() {
    var _ = onceItLists(old, old);
    synchronized (old) {
      assertThat(describe(old).getSigningKeysList()).containsExactly(old.verifierKey());

      nanos.addAndGet(KeyCheck.RESULT_LIFE.toNanos());

      assertThat(describe(old).getSigningProblem()).contains("does not answer");
    }
  }

  /** On a busy machine a sound key's first trial may be late too. */
  private List<String> onceItLists(NoteSigner wanted, NoteSigner... keys) {
    List<String> listed;
    do {
      listed = describe(keys).getSigningKeysList();
    } while (!listed.contains(wanted.verifierKey()));
    return listed;
  }

  private ReplicaInfo describe(NoteSigner... keys) {
    var info = ReplicaInfo.newBuilder();
    check.describe(List.of(keys), info);
    return info.build();
  }

  private static NoteSigner newKey() {
    KeyPair pair = pair();
    return new NoteSigner("z01/replica-1", pair.getPrivate(), pair.getPublic());
  }

  private static KeyPair pair() {
    return Ed25519.generate();
  }
}
