package custody.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.core.log.Entry;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class EntryCodecTest {
  private static final ByteString SALT = ByteString.copyFromUtf8("sixteen bytes...");

  @Test
  void anEntryComesOutAsItWentIn() throws IOException {
    for (int bytes : new int[] {0, 100, 4095, 4096, 3_000_000}) {
      Entry entry = entry(7, bytes);
      ByteString encoded = EntryCodec.encode(entry);

      assertThat(EntryCodec.decode(encoded).equals(entry)).isTrue();
      assertThat(EntryCodec.decode(ByteString.copyFrom(encoded.toByteArray())).equals(entry))
          .isTrue();
    }
  }

  @Test
  void anUnfinalizedSiteLogsWhatTheReleaseBeforeCanRead() {
    Entry entry = entry(6, 70_000);

    assertThat(EntryCodec.encode(entry)).isEqualTo(entry.toByteString());
  }

  @Test
  void onlyLargeStatesShareTheBytesOfTheEntry() throws IOException {
    byte[] logged = EntryCodec.encode(entry(7, 70_000)).toByteArray();
    Entry decoded = EntryCodec.decode(UnsafeByteOperations.unsafeWrap(logged));

    Arrays.fill(logged, (byte) 0);

    assertThat(decoded.getCommandsList())
        .flatMap(Cutting::statesOf)
        .hasSize(7)
        .allMatch(state -> (state.byteAt(0) == 0) == (state.size() == 70_000));
    assertThat(decoded.getCommands(0).getCreate().getSalt()).isEqualTo(SALT);
  }

  private static Entry entry(int format, int bytes) {
    var entry = Entry.newBuilder().setFormat(format).setTimeMs(1);
    entry.addCommandsBuilder().getCreateBuilder().setSalt(SALT).setState(state("a", bytes));
    entry.addCommandsBuilder().setReclaim("job");
    entry.addCommandsBuilder().getCheckpointBuilder().setState(state("b", bytes));
    entry.addCommandsBuilder().getPieceBuilder().setBytes(state("c", bytes));
    var seals = entry.addCommandsBuilder().getSealBuilder();
    seals.addCheckpointsBuilder().setState(SALT);
    seals.addCheckpointsBuilder().setState(state("d", bytes));
    var envelopes = entry.addCommandsBuilder().getReceiveBuilder().getEnvelopesBuilder();
    envelopes.addParcelsBuilder().setState(state("e", bytes));
    envelopes.addParcelsBuilder().setState(state("f", bytes));
    return entry.build();
  }

  private static ByteString state(String letter, int bytes) {
    return ByteString.copyFromUtf8(letter.repeat(bytes));
  }
}
