package custody.drill.record;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import custody.drill.DrillException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** A gzipped file of protobuf messages, each after its length as a varint. */
public final class MessageFile<M extends MessageLite> implements AutoCloseable {
  private static final int BUFFER_BYTES = 32 << 10;

  private final Path path;
  private final OutputStream out;

  private MessageFile(Path path) throws IOException {
    this.path = path;
    this.out = new BufferedOutputStream(gzip(path), BUFFER_BYTES);
  }

  public static <M extends MessageLite> MessageFile<M> create(Path path) {
    try {
      return new MessageFile<>(path);
    } catch (IOException e) {
      throw cannotWrite(path, e);
    }
  }

  /** A new file that is compressed for speed. */
  public static OutputStream gzip(Path path) throws IOException {
    return new GZIPOutputStream(Files.newOutputStream(path), BUFFER_BYTES) {
      {
        def.setLevel(Deflater.BEST_SPEED);
      }
    };
  }

  /** Thread-safe. */
  public void append(M message) {
    // Encoding into an array is the faster way, and needs no lock.
    int size = message.getSerializedSize();
    byte[] bytes = new byte[CodedOutputStream.computeUInt32SizeNoTag(size) + size];
    try {
      CodedOutputStream.newInstance(bytes).writeMessageNoTag(message);
      synchronized (this) {
        out.write(bytes);
      }
    } catch (IOException e) {
      throw cannotWrite(path, e);
    }
  }

  @Override
  public synchronized void close() {
    try {
      out.close();
    } catch (IOException e) {
      throw cannotWrite(path, e);
    }
  }

  /** The file's messages, read as they are needed. The caller closes the stream. */
  public static <M> Stream<M> read(Path path, Parser<M> parser) {
    try {
      InputStream in =
          new BufferedInputStream(
              new GZIPInputStream(Files.newInputStream(path), BUFFER_BYTES), BUFFER_BYTES);
      return Streams.stream(new Reader<>(path, in, parser)).onClose(() -> close(path, in));
    } catch (IOException e) {
      throw cannotRead(path, e);
    }
  }

  private static final class Reader<M> extends AbstractIterator<M> {
    private final Path path;
    private final InputStream in;
    private final Parser<M> parser;

    Reader(Path path, InputStream in, Parser<M> parser) {
      this.path = path;
      this.in = in;
      this.parser = parser;
    }

    @Override
    protected @Nullable M computeNext() {
      try {
        int first = in.read();
        if (first < 0) {
          return endOfData();
        }
        // parseDelimitedFrom would allocate a buffer of 4 KiB for each message.
        int size = CodedInputStream.readRawVarint32(first, in);
        byte[] bytes = in.readNBytes(Math.max(0, size));
        if (bytes.length != size) {
          throw new EOFException("it ends within a message");
        }
        return parser.parseFrom(bytes);
      } catch (IOException e) {
        throw cannotRead(path, e);
      }
    }
  }

  private static void close(Path path, Closeable in) {
    try {
      in.close();
    } catch (IOException e) {
      throw cannotRead(path, e);
    }
  }

  private static DrillException cannotWrite(Path path, IOException e) {
    return new DrillException("Cannot write " + path + " (" + e + "). Check the disk.", e);
  }

  private static DrillException cannotRead(Path path, IOException e) {
    return new DrillException(
        "Cannot read " + path + " (" + e + "). Name the directory of a drill that finished.", e);
  }
}
