package custody.server.http;

import static custody.server.http.HttpListener.BODY_BYTES;
import static io.grpc.Status.Code.INTERNAL;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.RESOURCE_EXHAUSTED;
import static io.grpc.Status.Code.UNAVAILABLE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import custody.transport.Origin;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection's calls, one at a time. It goes on reading while a call waits, since only a read
 * shows that the caller has hung up.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a socket to close.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** To begin a request, to send it, and to read its answer. */
  private static final int PATIENCE_SECONDS = 30;

  /** Smaller answers are always sent: the limit on connections bounds them. */
  private static final int SMALL_ANSWER_BYTES = 16 << 10;

  /** A body may take this much longer than {@link Origin#LEAST_PATIENCE} to arrive. */
  private static final int SLOWEST_BYTES_PER_SECOND = 32 << 10;

  private record Shares(Budget.Share slot, Budget.Share body, Budget.Share answer) {}

  private final HttpListener listener;
  private final Channel channel;
  private final Origin origin;
  private final Queue<HttpObject> pipelined = new ArrayDeque<>();
  private @Nullable Shares shares;
  private @Nullable HttpRequest head;
  private ByteString body = ByteString.EMPTY;
  private @Nullable Response refusal;
  private boolean answering;

  /** When the connection began, or an answer left with no request pipelined behind it. */
  private long sinceNanos = System.nanoTime();

  /** Set on the replica's loop, when a call may be a late copy. It ends with that call's answer. */
  private volatile boolean isDoubted;

  private @Nullable Thread call;
  private @Nullable Future<?> deadline;

  HttpConnection(HttpListener listener, Channel channel) {
    this.listener = listener;
    this.channel = channel;
    // A caller may pipeline, so each of its requests may be as old as the connection.
    this.origin = new Origin(channel.id(), System.nanoTime(), () -> isDoubted = true);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    awaitCaller();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
    if (answering) {
      pipelined.add(ReferenceCountUtil.retain(part));
      channel.config().setAutoRead(false);
    } else {
      take(part);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    stopAwaitingCaller();
    if (call != null) {
      call.interrupt();
    }
    if (shares != null) {
      shares.slot().release();
      shares.body().release();
      shares.answer().release();
    }
    pipelined.forEach(ReferenceCountUtil::release);
    pipelined.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing an HTTP connection", cause);
    channel.close();
  }

  private void take(HttpObject part) throws SSLPeerUnverifiedException {
    if (part instanceof HttpRequest request) {
      head = request;
      awaitCaller();
      if (shares == null) {
        admit();
      }
    }
    if (part.decoderResult().isFailure()) {
      String why = "this is not HTTP/1.1, or its headers are over 16 KiB";
      send(Response.error(INVALID_ARGUMENT, why).with("Connection", "close").encode());
      return;
    }
    if (part instanceof HttpContent content && refusal == null) {
      append(content);
    }
    if (part instanceof LastHttpContent) {
      finish();
    }
  }

  private void admit() throws SSLPeerUnverifiedException {
    SSLSession session = session();
    String caller =
        session == null
            ? ((InetSocketAddress) channel.remoteAddress()).getHostString()
            : session.getPeerPrincipal().getName();
    shares =
        new Shares(
            listener.connections.new Share(caller),
            listener.bodies.new Share(caller),
            listener.unreadAnswers.new Share(caller));
    if (!shares.slot().take(1)) {
      refuse(
          Response.error(RESOURCE_EXHAUSTED, "this caller has too many connections: try again")
              .with("Connection", "close"));
    }
  }

  private void append(HttpContent content) {
    int bytes = content.content().readableBytes();
    if (body.size() + bytes > BODY_BYTES) {
      refuse(
          Response.error(
                  INVALID_ARGUMENT, "a body may be 8 MiB, and a job's state 4 MiB: send less")
              .withStatus(413));
    } else if (requireNonNull(shares).body().take(bytes)) {
      body = body.concat(ByteString.copyFrom(content.content().nioBuffer()));
    } else {
      refuse(Response.error(RESOURCE_EXHAUSTED, "too many large requests at once: try again"));
    }
  }

  /** The rest of the body is skipped first: a caller who is still sending would get a reset. */
  private void refuse(Response why) {
    refusal = why;
    body = ByteString.EMPTY;
    requireNonNull(shares).body().release();
  }

  private void finish() {
    if (refusal != null) {
      send(refusal.encode());
      return;
    }
    HttpRequest request = requireNonNull(head);
    ByteString whole = body;
    SSLSession session = session();
    Duration inTime = Origin.LEAST_PATIENCE.plusSeconds(whole.size() / SLOWEST_BYTES_PER_SECOND);
    Origin from = System.nanoTime() - sinceNanos < inTime.toNanos() ? origin : origin.asStale();
    answering = true;
    stopAwaitingCaller();
    call =
        Thread.startVirtualThread(() -> {
          try {
            Response response = answer(request, whole, session, from);
            FullHttpResponse answer =
                (isDoubted ? response.with("Connection", "close") : response).encode();
            channel.eventLoop().execute(() -> send(answer));
          } catch (InterruptedException _) {
            // The caller has hung up.
          }
        });
  }

  private Response answer(
      HttpRequest request, ByteString whole, @Nullable SSLSession session, Origin from)
      throws InterruptedException {
    try {
      URI uri = new URI(request.uri());
      return listener.handler.answer(
          new HttpCall(request.method().name(), uri, request.headers(), whole, session, from));
    } catch (URISyntaxException e) {
      return Response.error(INVALID_ARGUMENT, "the path is malformed: " + e.getReason());
    } catch (IOException | RuntimeException e) {
      LOG.error("An HTTP request failed", e);
      return Response.error(INTERNAL, "the server failed to answer: see its log");
    }
  }

  private void send(FullHttpResponse answer) {
    if (!channel.isActive()) {
      return;
    }
    if (pipelined.isEmpty()) {
      sinceNanos = System.nanoTime();
    }
    answering = true;
    call = null;
    refusal = null;
    body = ByteString.EMPTY;
    Shares own = requireNonNull(shares);
    own.body().release();
    int bytes = Math.min(answer.content().readableBytes(), BODY_BYTES);
    boolean fits = bytes <= SMALL_ANSWER_BYTES || own.answer().take(bytes);
    awaitCaller();
    channel
        .writeAndFlush(
            fits
                ? answer
                : Response.error(UNAVAILABLE, "too many large answers are unread: repeat the call")
                    .encode())
        // Later, so that a long run of refusals does not recurse.
        .addListener(_ -> channel.eventLoop().execute(this::next));
  }

  private void next() {
    if (!channel.isActive() || isDoubted) {
      return;
    }
    requireNonNull(shares).answer().release();
    answering = false;
    awaitCaller();
    while (!answering && !pipelined.isEmpty()) {
      HttpObject part = pipelined.remove();
      try {
        take(part);
      } catch (SSLPeerUnverifiedException e) {
        channel.pipeline().fireExceptionCaught(e);
      } finally {
        ReferenceCountUtil.release(part);
      }
    }
    channel.config().setAutoRead(pipelined.isEmpty());
  }

  private @Nullable SSLSession session() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls == null ? null : tls.engine().getSession();
  }

  private void awaitCaller() {
    stopAwaitingCaller();
    deadline = channel.eventLoop().schedule(() -> channel.close(), PATIENCE_SECONDS, SECONDS);
  }

  private void stopAwaitingCaller() {
    if (deadline != null) {
      deadline.cancel(false);
    }
  }
}
