package custody.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PassTest {
  @Test
  void aTicketAdmitsOnceAndTheKeyAlways() {
    var pass = new Pass();
    String ticket = pass.issueTicket();
    assertThat(pass.admits("")).isFalse();
    assertThat(pass.admits(new Pass().key())).isFalse();
    assertThat(pass.admits(ticket)).isTrue();
    assertThat(pass.admits(ticket)).isFalse();
    assertThat(pass.admits(pass.key())).isTrue();
    assertThat(pass.admits(pass.key())).isTrue();
  }
}
