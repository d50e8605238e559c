/**
 * Messages over datagrams, with enough parity that a lost one costs no round trip. It has no
 * sockets, threads or clocks. Times are in microseconds, and rates in bytes a microsecond.
 */
@NullMarked
package custody.transport.coded;

import org.jspecify.annotations.NullMarked;
