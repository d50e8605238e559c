package custody.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.OffsiteInfo;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BackupCommandTest {
  @Test
  void aTryThatFailsAfterTheRequestEndsTheWait() {
    assertThatThrownBy(() -> backUp(log(1, 0), log(1, 0), log(1, 1)))
        .hasMessageContaining("no space");
  }

  @Test
  void anEarlierFailureDoesNot() {
    assertThat(backUp(log(1, 5), log(1, 5), log(2, 5)).getBackup()).isEqualTo(2);
  }

  private static OffsiteInfo backUp(OffsiteInfo... answers) {
    Iterator<OffsiteInfo> next = List.of(answers).iterator();
    return BackupCommand.backUp("sink", _ -> next.next());
  }

  private static OffsiteInfo log(int backup, int failures) {
    return OffsiteInfo.newBuilder()
        .setBackup(backup)
        .setFailedBackups(failures)
        .setUpkeepProblem(failures == 0 ? "" : "no space")
        .build();
  }
}
