package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Requests;
import org.junit.jupiter.api.Test;

class ClientStreamsTest {
  private final ClientStreams streams = new ClientStreams();

  private static Requests from(long client, long stream) {
    return Requests.newBuilder().setClient(client).setStream(stream).build();
  }

  @Test
  void aStreamIsAbandonedOnceItsClientHasSpokenOnALaterOne() {
    long first = streams.now();
    long second = streams.now();

    assertThat(streams.isAbandoned(from(7, 1), first)).isFalse();
    assertThat(streams.isAbandoned(from(7, 2), second)).isFalse();
    assertThat(streams.isAbandoned(from(7, 1), first)).isTrue();
    assertThat(streams.isAbandoned(from(8, 1), first)).isFalse();
    assertThat(streams.isAbandoned(from(7, 2), second)).isFalse();
  }

  @Test
  void aClientThatMayHaveBeenForgottenMustDialAgain() {
    long first = streams.now();
    assertThat(streams.isAbandoned(from(-1, 2), streams.now())).isFalse();
    for (int other = 1; other <= ClientStreams.MAX_CLIENTS; other++) {
      assertThat(streams.isAbandoned(from(other, 1), streams.now())).isFalse();
    }

    assertThat(streams.isAbandoned(from(-1, 1), first)).isTrue();
    assertThat(streams.isAbandoned(from(-1, 3), streams.now())).isFalse();
  }
}
