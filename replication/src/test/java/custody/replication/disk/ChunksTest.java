package custody.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.replication.proto.LogRecord;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunksTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 100, Chunks.BYTES - 8, Chunks.BYTES, 2 * Chunks.BYTES + 1, 4 << 20})
  void theBytesAreTheMessagesAndNoArrayIsBig(int size) {
    byte[] command = new byte[size];
    new Random(size).nextBytes(command);
    var record =
        LogRecord.newBuilder().setIndex(9).setCommand(ByteString.copyFrom(command)).build();

    ByteString encoded = Chunks.encode(record);

    assertThat(encoded.toByteArray()).isEqualTo(record.toByteArray());
    assertThat(encoded.asReadOnlyByteBufferList())
        .allMatch(chunk -> chunk.capacity() <= Chunks.BYTES);
  }
}
