/** Zones that have fallen silent: absences, which allow takeovers, and write-offs. */
@NullMarked
package custody.core.sink.absence;

import org.jspecify.annotations.NullMarked;
