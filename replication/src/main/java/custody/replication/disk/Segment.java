package custody.replication.disk;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import custody.replication.proto.LogRecord;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of consecutive log records, named after its first index, and then zeros.
 *
 * <p>A record is a CRC-32C of all that follows it, the body's length, the number of this file's
 * bytes that had been synced when it was written, and the body. The last is followed by a receipt:
 * a header with no body, written once the sync has ended, which the next batch overwrites.
 */
@SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
final class Segment {
  private static final int HEADER_BYTES = 16;
  private static final int MAX_BODY_BYTES = SegmentLog.MAX_COMMAND_BYTES + 64;

  /** Syncing bytes that a file already has needs no journal commit, so files grow in strides. */
  private static final int STRIDE_BYTES = 256 << 10;

  private static final int BIG_BATCH_BYTES = STRIDE_BYTES / 4;
  private static final int JOINED_BYTES = 16 << 10;

  private record Framed(LogRecord record, long synced, long end) {}

  /** Unlike its name, which a later segment may have too. */
  final long id = ThreadLocalRandom.current().nextLong();

  final Path file;
  private final FileChannel channel;
  private final long first;
  private final List<Long> offsets = Collections.synchronizedList(new ArrayList<>());
  private volatile long end;
  private volatile long allocated;

  /** Zeros would only double the bytes written, if more big batches follow the last one. */
  private long unpaddedUntil;

  Segment(Path directory, long first) throws IOException {
    this.first = first;
    file = file(directory, first);
    channel = FileChannel.open(file, CREATE, READ, WRITE);
    allocated = channel.size();
  }

  static Path file(Path directory, long first) {
    return directory.resolve(String.format(Locale.ROOT, "%020d", first));
  }

  /** Reads every record, and drops a tail that a crash tore. */
  void recover(Consumer<LogRecord> visitor) throws IOException {
    for (Framed next; (next = readAt(end)) != null; end = next.end) {
      if (next.record.getIndex() != last() + 1) {
        throw new CorruptionException(file + " has a misplaced entry at byte " + end);
      }
      offsets.add(end);
      visitor.accept(next.record);
    }
    if (wasSynced(end)) {
      throw new CorruptionException(file + " fails its checksum at byte " + end);
    }
    cut();
  }

  long first() {
    return first;
  }

  long last() {
    return first + offsets.size() - 1;
  }

  long bytes() {
    return end;
  }

  /** The offset after an entry that has been synced. */
  long endOf(long index) {
    // In this order, since an append adds its offset before it moves the end.
    long lastEnd = end;
    return index < last() ? offsets.get((int) (index + 1 - first)) : lastEnd;
  }

  /** One thread at a time may change a segment, while others read it. */
  void appendAndSync(List<LogRecord> records) throws IOException {
    long synced = end;
    for (LogRecord record : records) {
      if (record.getSerializedSize() <= JOINED_BYTES) {
        BufferIo.write(channel, frameJoined(record, synced), end);
      } else {
        writePieces(frame(encode(record), synced), end);
      }
      offsets.add(end);
      end = end + HEADER_BYTES + record.getSerializedSize();
    }
    if (end - synced >= BIG_BATCH_BYTES) {
      unpaddedUntil = end + STRIDE_BYTES;
    }
    if (end + HEADER_BYTES > allocated) {
      int ahead = end < unpaddedUntil ? HEADER_BYTES : STRIDE_BYTES;
      BufferIo.write(channel, ByteBuffer.allocate(ahead), end);
      allocated = end + ahead;
    }
    channel.force(false);
    writeReceipt();
  }

  /** It needs no sync: without it, damage to the last batch is only taken for a tear. */
  private void writeReceipt() throws IOException {
    BufferIo.write(channel, receipt(end), end);
    allocated = Math.max(allocated, end + HEADER_BYTES);
  }

  private static ByteBuffer receipt(long offset) throws IOException {
    return frameJoined(LogRecord.getDefaultInstance(), offset);
  }

  /** A small record is copied, since that costs less than a call for each of its pieces. */
  private static ByteBuffer frameJoined(LogRecord record, long synced) throws IOException {
    int length = record.getSerializedSize();
    var framed = ByteBuffer.allocate(HEADER_BYTES + length).putInt(4, length).putLong(8, synced);
    var out = CodedOutputStream.newInstance(framed.array(), HEADER_BYTES, length);
    writeHead(record, out);
    out.writeRawBytes(record.getCommand());
    var crc = new CRC32C();
    crc.update(framed.array(), 4, framed.capacity() - 4);
    return framed.putInt(0, (int) crc.getValue());
  }

  private static ByteString frame(ByteString body, long synced) {
    var header = ByteBuffer.allocate(HEADER_BYTES).putInt(4, body.size()).putLong(8, synced);
    header.putInt(0, checksum(unsafeWrap(header.array()).concat(body)));
    return unsafeWrap(header.array()).concat(body);
  }

  /** In a finished segment that was not recovered, this first walks the headers up to the entry. */
  LogRecord read(long index) throws IOException {
    while (last() < index) {
      offsets.add(end);
      end = end + HEADER_BYTES + lengthAt(end);
    }
    Framed framed = readAt(offsets.get((int) (index - first)));
    if (framed == null || framed.record.getIndex() != index) {
      throw new CorruptionException(file + " fails its checksum at entry " + index);
    }
    return framed.record;
  }

  void truncateFrom(long index) throws IOException {
    if (index <= last()) {
      List<Long> dropped = offsets.subList((int) (index - first), offsets.size());
      end = dropped.getFirst();
      dropped.clear();
      cut();
    }
  }

  void close() throws IOException {
    channel.close();
  }

  void delete() throws IOException {
    close();
    Durable.delete(file);
  }

  private void cut() throws IOException {
    channel.truncate(end);
    channel.force(true);
    allocated = end;
    if (end > 0) {
      writeReceipt();
    }
  }

  /**
   * Whether a later record or a receipt shows that the bad one here had been whole: damage, not a
   * tear. Any number of headers may be damaged too, so one is looked for at every byte.
   */
  private boolean wasSynced(long bad) throws IOException {
    for (long at = bad + extentOf(bad); at + HEADER_BYTES <= allocated; ) {
      long from = at;
      var window = ByteBuffer.wrap(read(from, (int) Math.min(BufferIo.BYTES, allocated - from)));
      while (at + HEADER_BYTES <= from + window.limit()) {
        long synced = window.getLong((int) (at - from) + 8);
        if (synced == at && at > bad && isReceipt(at)) {
          return true;
        }
        Framed later = synced > 0 && synced <= at ? readAt(at) : null;
        if (later != null && later.synced > bad) {
          return true;
        }
        at = later == null ? at + 1 : later.end;
      }
    }
    return false;
  }

  private boolean isReceipt(long offset) throws IOException {
    return ByteBuffer.wrap(read(offset, HEADER_BYTES)).equals(receipt(offset));
  }

  /**
   * How far the bad record reaches, if its header and its body agree on that; otherwise 0. Its
   * command must not be searched, since a job's state may hold what looks like a record.
   */
  private int extentOf(long bad) throws IOException {
    long room = allocated - bad - HEADER_BYTES;
    int length = room < 0 ? 0 : ByteBuffer.wrap(read(bad, HEADER_BYTES)).getInt(4);
    if (length <= 0 || length > MAX_BODY_BYTES) {
      return 0;
    }
    try {
      byte[] body = Arrays.copyOf(read(bad + HEADER_BYTES, (int) Math.min(length, room)), length);
      return LogRecord.parseFrom(body).getUnknownFields().asMap().isEmpty()
          ? HEADER_BYTES + length
          : 0;
    } catch (InvalidProtocolBufferException _) {
      return 0;
    }
  }

  private @Nullable Framed readAt(long offset) throws IOException {
    int length = lengthAt(offset);
    if (length == 0) {
      return null;
    }
    ByteBuffer bytes = ByteBuffer.wrap(read(offset, HEADER_BYTES + length));
    ByteString framed = unsafeWrap(bytes.array());
    if (bytes.getInt(0) != checksum(framed)) {
      return null;
    }
    CodedInputStream body = framed.substring(HEADER_BYTES).newCodedInput();
    body.enableAliasing(true);
    return new Framed(LogRecord.parseFrom(body), bytes.getLong(8), offset + bytes.capacity());
  }

  /** The length that the header here claims, or 0 if it cannot be true. */
  private int lengthAt(long offset) throws IOException {
    long room = Math.min(allocated - offset - HEADER_BYTES, MAX_BODY_BYTES);
    int length = room > 0 ? ByteBuffer.wrap(read(offset, HEADER_BYTES)).getInt(4) : 0;
    return length > 0 && length <= room ? length : 0;
  }

  private byte[] read(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    try {
      BufferIo.read(channel, ByteBuffer.wrap(bytes), offset);
    } catch (EOFException _) {
      throw new CorruptionException(file + " has been cut short");
    } catch (IOException e) {
      throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
    }
    return bytes;
  }

  /** The usual bytes, of which the command's are not copied. */
  private static ByteString encode(LogRecord record) throws IOException {
    ByteString.Output head = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(head, Long.SIZE);
    writeHead(record, out);
    out.flush();
    return head.toByteString().concat(record.getCommand());
  }

  /**
   * Writes all of a record but its command's bytes. Those must come last, since the rows find a
   * large value by counting back from its entry's end.
   */
  private static void writeHead(LogRecord record, CodedOutputStream out) throws IOException {
    if (record.hasCommand()) {
      record.toBuilder().clearCommand().build().writeTo(out);
      out.writeTag(LogRecord.COMMAND_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      out.writeUInt32NoTag(record.getCommand().size());
    } else {
      record.writeTo(out);
    }
  }

  private void writePieces(ByteString bytes, long offset) throws IOException {
    long at = offset;
    for (ByteBuffer piece : bytes.asReadOnlyByteBufferList()) {
      int length = piece.remaining();
      BufferIo.write(channel, piece, at);
      at += length;
    }
  }

  private static int checksum(ByteString framed) {
    var crc = new CRC32C();
    framed.substring(4).asReadOnlyByteBufferList().forEach(crc::update);
    return (int) crc.getValue();
  }
}
