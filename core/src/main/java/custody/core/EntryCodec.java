package custody.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import custody.core.log.DetachedState;
import custody.core.log.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * An {@link Entry} as the log's bytes, and back, without copying its large states.
 *
 * <p>From format 7 those states are taken out of their commands, and come first. Once decoded, each
 * is a slice of the entry's bytes, which is how {@link Store#putLarge} finds it in the log. The
 * rest is copied, so that no hash or record keeps a whole entry in memory.
 */
public final class EntryCodec {
  private static final int STATES_TAG =
      (Entry.STATES_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** A tag and a length. */
  private static final int MAX_HEADER_BYTES = 10;

  private EntryCodec() {}

  public static ByteString encode(Entry entry) {
    if (!new Format(entry.getFormat()).has(Feature.LARGE_STATES)
        || entry.getSerializedSize() < Store.LEAST_LARGE_BYTES) {
      return entry.toByteString();
    }
    Entry.Builder rest = entry.toBuilder();
    ByteString states = ByteString.copyFrom(detach(entry, rest));
    if (states.isEmpty()) {
      return entry.toByteString();
    }
    ByteString header = new Fields().varint(STATES_TAG).varint(states.size()).toByteString();
    return header.concat(states).concat(rest.build().toByteString());
  }

  private static List<ByteString> detach(Entry entry, Entry.Builder rest) {
    var detached = new ArrayList<ByteString>();
    for (int command = 0; command < entry.getCommandsCount(); command++) {
      List<ByteString> states = Cutting.statesOf(entry.getCommands(command));
      for (int index = 0; index < states.size(); index++) {
        ByteString state = states.get(index);
        if (state.size() >= Store.LEAST_LARGE_BYTES) {
          detached.add(state);
          rest.addDetachedBuilder().setCommand(command).setIndex(index).setBytes(state.size());
          Cutting.setState(rest.getCommandsBuilder(command), index, ByteString.EMPTY);
        }
      }
    }
    return detached;
  }

  public static Entry decode(ByteString bytes) throws IOException {
    CodedInputStream header =
        CodedInputStream.newInstance(
            bytes.substring(0, Math.min(MAX_HEADER_BYTES, bytes.size())).toByteArray());
    if (header.readTag() != STATES_TAG) {
      return Entry.parseFrom(bytes);
    }
    int stateBytes = header.readRawVarint32();
    int next = header.getTotalBytesRead();
    Entry rest = Entry.parseFrom(bytes.substring(next + stateBytes));
    Entry.Builder entry = rest.toBuilder().clearDetached();
    for (DetachedState state : rest.getDetachedList()) {
      ByteString slice = bytes.substring(next, next + state.getBytes());
      Cutting.setState(entry.getCommandsBuilder(state.getCommand()), state.getIndex(), slice);
      next += state.getBytes();
    }
    return entry.build();
  }
}
