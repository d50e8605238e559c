/**
 * Streaming gRPC calls, carried by coded QUIC datagrams in place of HTTP/2. A call's messages are
 * not ordered. QUIC gives mutual TLS and protects each packet.
 */
@NullMarked
package custody.transport.quic;

import org.jspecify.annotations.NullMarked;
