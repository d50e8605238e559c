/** Addresses for the tests of modules that cannot depend on the drill. */
@NullMarked
package custody.loopback;

import org.jspecify.annotations.NullMarked;
