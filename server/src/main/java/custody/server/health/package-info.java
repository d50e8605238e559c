/** Whether a site is well, for {@code custody status}, the alerts and the console alike. */
@NullMarked
package custody.server.health;

import org.jspecify.annotations.NullMarked;
