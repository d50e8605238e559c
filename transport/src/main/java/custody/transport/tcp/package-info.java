/**
 * The second carrier between sites: big messages that nobody waits for, over plain TLS and TCP. It
 * works beside a coded link, whose clock paces it, and which takes whatever TCP cannot carry in
 * time. journal/tcp-carrier.md says why.
 */
@NullMarked
package custody.transport.tcp;

import org.jspecify.annotations.NullMarked;
