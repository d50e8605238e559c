package custody.transport.quic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithSize;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import custody.api.Replies;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.carrier.Datagram;
import custody.api.carrier.Frame;
import custody.transport.RelayedDatagrams;
import custody.transport.coded.CodedLink;
import custody.transport.coded.Crowd;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/**
 * Each of the carrier's parsers takes its input or refuses it by name, and harms no other link. A
 * seeded run is part of the tests; JAZZER_FUZZ=1 adds one guided by coverage.
 */
class CarrierFuzzTest {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
  private static final long[] NUMBERS = {
    0, 0, 1, 1, 1, 2, 3, 8, 8, 16, 255, 256, 1 << 20, Integer.MAX_VALUE, Long.MAX_VALUE, -1
  };
  private static final List<String> TEXTS =
      List.of(SessionGrpc.getOpenMethod().getFullMethodName(), "", "a", "a-bin", "A \u00e9");

  @Property(tries = 3000, seed = "1")
  void seeded(@ForAll long seed) throws Exception {
    var random = new Random(seed);
    datagrams(
        Stream.generate(() -> fill(Datagram.newBuilder(), random).build())
            .limit(8)
            .map(Datagram.class::cast)
            .toList());
    frames(
        Stream.generate(() -> fill(Frame.newBuilder(), random).build())
            .limit(8)
            .map(Frame.class::cast)
            .toList());
    var bytes = new byte[random.nextInt(30)];
    random.nextBytes(bytes);
    packet(
        random.nextBoolean() ? bytes : Unpooled.buffer(40).writeInt(1).writeBytes(bytes).array());
  }

  @Tag("fuzzing")
  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @FuzzTest(maxDuration = "2m")
  void guided(
      @NotNull @WithSize(max = 12) List<@NotNull Datagram> datagrams,
      @NotNull @WithSize(max = 12) List<@NotNull Frame> frames,
      byte @NotNull [] packet)
      throws Exception {
    datagrams(datagrams);
    frames(frames);
    packet(packet);
  }

  /** From a peer with a certificate, to a link that has messages of its own under way. */
  private static void datagrams(List<Datagram> datagrams) {
    var crowd = new Crowd();
    var link = new CodedLink(crowd, _ -> {}, () -> {});
    long now = 0;
    try {
      for (Datagram datagram : datagrams) {
        link.send(new byte[now % 120_000 == 0 ? 20_000 : 100], now);
        link.flush(now);
        link.receive(datagram, now += 60_000);
        var _ = link.take();
        link.flush(now);
      }
    } catch (IllegalArgumentException refused) {
      assertThat(refused.getStackTrace()[0].getMethodName()).isEqualTo("require");
    }
    link.close();

    var other = new CodedLink(crowd, _ -> {}, () -> {});
    var sent = new ArrayList<Datagram>();
    var sender = new CodedLink(crowd, sent::add, () -> {});
    sender.send(new byte[] {7}, now);
    sender.flush(now);
    assertThat(sent).hasSizeBetween(2, 101);
    other.receive(sent.getFirst(), now);
    assertThat(other.take()).containsExactly(7);
  }

  /** To a connection that serves a method, and has made a call. */
  private static void frames(List<Frame> frames) throws Exception {
    SSLSession session = SSLContext.getDefault().createSSLEngine().getSession();
    Runnable read =
        () -> {
          var connection = new QuicConnection(new EmbeddedChannel(), () -> session, echo());
          var peer =
              new QuicPeer(
                  Nobody.DIALER,
                  new Patience(),
                  _ -> {},
                  CompletableFuture::new,
                  () -> requireNonNull(null));
          var call = new MadeCall<>(peer, SessionGrpc.getOpenMethod(), Runnable::run);
          call.request(2);
          connection.open(call);
          try {
            frames.forEach(connection::onFrame);
          } catch (IllegalArgumentException | StatusRuntimeException refused) {
            assertThat(refused).message().isNotBlank();
          }
          connection.close();
          assertThat(connection.madeCalls()).isEmpty();
        };
    Udp.LOOP.submit(read).sync();
  }

  /** From anybody, to the handlers that come before QUIC's own. */
  private static void packet(byte[] bytes) {
    var socket = new EmbeddedChannel();
    socket.pipeline().addLast(new Stripes(Udp.sockets(ByteBufAllocator.DEFAULT)), new Inbox());
    socket.pipeline().addLast(new RelayedDatagrams(ADDRESS), new DelayedAcks());
    ByteBuf content = Unpooled.copiedBuffer(bytes);
    socket.writeInbound(new DatagramPacket(content, ADDRESS, ADDRESS));
    socket.finishAndReleaseAll();
    assertThat(content.refCnt()).isEqualTo(bytes.length == 0 ? 1 : 0);
  }

  private static Methods echo() {
    var service =
        ServerServiceDefinition.builder(SessionGrpc.SERVICE_NAME)
            .addMethod(
                SessionGrpc.getOpenMethod(),
                (call, _) -> {
                  call.request(2);
                  return new ServerCall.Listener<>() {
                    @Override
                    public void onMessage(Requests message) {
                      call.sendMessage(Replies.getDefaultInstance());
                    }
                  };
                });
    var methods = new Methods();
    methods.add(List.of(service.build()));
    return methods;
  }

  private static Message.Builder fill(Message.Builder message, Random random) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      for (int i = random.nextInt(3); i > 0; i--) {
        long number = NUMBERS[random.nextInt(NUMBERS.length)];
        Object value =
            switch (field.getJavaType()) {
              case INT -> (int) number;
              case LONG -> number;
              case BOOLEAN -> random.nextBoolean();
              case STRING -> TEXTS.get(random.nextInt(TEXTS.size()));
              case BYTE_STRING -> ByteString.copyFrom(new byte[(int) (number & 31)]);
              default -> fill(message.newBuilderForField(field), random).build();
            };
        var _ =
            field.isRepeated()
                ? message.addRepeatedField(field, value)
                : message.setField(field, value);
      }
    }
    return message;
  }

  private static final class Nobody {
    static final QuicDialer DIALER =
        new QuicDialer(ByteBufAllocator.DEFAULT, List.of(), new Methods(), _ -> {});
  }
}
