/** Tables and progress bars for people; JSON and CSV for programs. */
@NullMarked
package custody.cli.output;

import org.jspecify.annotations.NullMarked;
