/** Seeded generators of large scenarios. */
@NullMarked
package custody.drill.generate;

import org.jspecify.annotations.NullMarked;
