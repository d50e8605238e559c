/** Opens what earlier releases stored, where that needs I/O. */
@NullMarked
package custody.server.migration;

import org.jspecify.annotations.NullMarked;
