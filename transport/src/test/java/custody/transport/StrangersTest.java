package custody.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

class StrangersTest {
  @Test
  void theOldestThatHasShownNoCertificateMakesRoom() throws NoSuchAlgorithmException {
    var known = new EmbeddedChannel();
    known
        .pipeline()
        .addLast(
            new SslHandler(SSLContext.getDefault().createSSLEngine()) {
              @Override
              public Future<Channel> handshakeFuture() {
                return ImmediateEventExecutor.INSTANCE.newSucceededFuture(known);
              }
            });
    List<Channel> sockets =
        List.of(known, new EmbeddedChannel(), new EmbeddedChannel(), new EmbeddedChannel());

    sockets.forEach(new Strangers(2)::add);

    assertThat(sockets).map(Channel::isOpen).containsExactly(true, false, true, true);
  }
}
