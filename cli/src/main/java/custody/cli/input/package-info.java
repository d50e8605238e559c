/** Reads what people type, and the files that their spreadsheets save. */
@NullMarked
package custody.cli.input;

import org.jspecify.annotations.NullMarked;
