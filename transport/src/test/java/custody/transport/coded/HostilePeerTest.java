package custody.transport.coded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.api.carrier.Datagram;
import custody.api.carrier.Shard;
import java.util.ArrayDeque;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A peer that has a certificate can end its own link, and can do nothing worse. */
class HostilePeerTest {
  @Test
  void aDamagedDatagramIsTakenOrRefusedByName() {
    int refused = 0;
    for (int seed = 0; seed < 2000; seed++) {
      try {
        exchange(new Random(seed));
      } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(500, 1999);
  }

  @Test
  void itCannotMakeTheReceiverHoldMoreThanItsRoom() {
    var link = new CodedLink(new Crowd(), _ -> {}, () -> {});
    var shard =
        Shard.newBuilder()
            .setMessageBytes(1 << 20)
            .setData(ByteString.copyFrom(new byte[Cut.of(1 << 20, false, 0).sizeOf(0)]));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> {
          for (int piece = 0; piece <= CodedReceiver.ROOM >> 20; piece++) {
            link.receive(
                Datagram.newBuilder()
                    .setSequence(piece + 1)
                    .setShard(shard.setPiece(piece))
                    .build(),
                0);
          }
        })
        .withMessageContaining("no room");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> link.receive(Datagram.newBuilder().setPieces(1L << 40).build(), 0));
  }

  private static void exchange(Random random) throws InvalidProtocolBufferException {
    var toOne = new ArrayDeque<Datagram>();
    var toOther = new ArrayDeque<Datagram>();
    var one = new CodedLink(new Crowd(), toOther::add, () -> {});
    var other = new CodedLink(new Crowd(), toOne::add, () -> {});
    for (long now = 0; now < 500_000; now += 25_000) {
      one.send(new byte[1 + random.nextInt(5000)], now);
      one.flush(now);
      deliver(toOther, other, random, now);
      other.flush(now);
      deliver(toOne, one, random, now);
    }
  }

  private static void deliver(ArrayDeque<Datagram> wire, CodedLink to, Random random, long now)
      throws InvalidProtocolBufferException {
    while (!wire.isEmpty()) {
      byte[] bytes = wire.remove().toByteArray();
      if (random.nextInt(25) == 0) {
        bytes[random.nextInt(Math.min(bytes.length, 30))] = (byte) random.nextInt();
      }
      if (random.nextInt(10) > 0) {
        to.receive(Datagram.parseFrom(bytes), now);
      }
    }
  }
}
