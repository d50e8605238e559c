package custody.transport.quic;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.slf4j.LoggerFactory;

/** The classic BPF program by which Linux chooses among a port's sockets. It needs no privilege. */
final class SocketChooser {
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_REUSEPORT_CBPF = 51;
  private static final int PROGRAM_BYTES = 16;
  private static final int INSTRUCTION_BYTES = 8;
  private static final RawUnixChannelOption ATTACH =
      new RawUnixChannelOption("chooser", SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, PROGRAM_BYTES);

  private static final int LOAD_LENGTH = 0x80;
  private static final int SUBTRACT = 0x14;
  private static final int COPY_TO_INDEX = 0x07;
  private static final int LOAD_AT_INDEX = 0x40;
  private static final int DIVIDE = 0x34;
  private static final int MODULO = 0x94;
  private static final int RETURN = 0x16;

  private SocketChooser() {}

  /** Has the number in each packet's last four bytes choose its socket. */
  static void attach(Channel socket, int sockets, int packetsPerStripe) {
    int[][] instructions = {
      {LOAD_LENGTH, 0},
      {SUBTRACT, Integer.BYTES},
      {COPY_TO_INDEX, 0},
      {LOAD_AT_INDEX, 0},
      {DIVIDE, packetsPerStripe},
      {MODULO, sockets},
      {RETURN, 0}
    };
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment code = arena.allocate((long) instructions.length * INSTRUCTION_BYTES, 8);
      ByteBuffer filters = code.asByteBuffer().order(ByteOrder.nativeOrder());
      for (int[] instruction : instructions) {
        filters.putShort((short) instruction[0]).putShort((short) 0).putInt(instruction[1]);
      }
      ByteBuffer program = ByteBuffer.allocate(PROGRAM_BYTES).order(ByteOrder.nativeOrder());
      program.putShort(0, (short) instructions.length).putLong(Long.BYTES, code.address());
      socket.config().setOption(ATTACH, program);
    } catch (ChannelException e) {
      // The kernel then chooses by address, so each peer has one socket's buffer.
      LoggerFactory.getLogger(SocketChooser.class).debug("Cannot stripe UDP: {}", e.toString());
    }
  }
}
