/** Identities, the federation file, mutual TLS, and streams that find a site's leader. */
@NullMarked
package custody.transport;

import org.jspecify.annotations.NullMarked;
