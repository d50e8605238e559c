/** Identities, keys on disk, mutual TLS, and streams that find a site's leader. */
@NullMarked
package custody.transport;

import org.jspecify.annotations.NullMarked;
