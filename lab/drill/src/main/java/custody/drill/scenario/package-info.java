/** Scenario files: their lines, and reading and checking them. */
@NullMarked
package custody.drill.scenario;

import org.jspecify.annotations.NullMarked;
