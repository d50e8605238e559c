/** A site's certificate authority and signing keys: making them, and replacing them. */
@NullMarked
package custody.keys;

import org.jspecify.annotations.NullMarked;
