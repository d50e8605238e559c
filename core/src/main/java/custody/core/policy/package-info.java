/**
 * The language of policy rules, and the bounds on what a rule may cost. It holds no zone's state.
 */
@NullMarked
package custody.core.policy;

import org.jspecify.annotations.NullMarked;
