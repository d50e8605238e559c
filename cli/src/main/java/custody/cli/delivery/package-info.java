/** {@code custody deliver}, which posts payments to a bank, and the commands that steer it. */
@NullMarked
package custody.cli.delivery;

import org.jspecify.annotations.NullMarked;
