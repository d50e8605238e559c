/** Making sites, and changing their replicas and keys. */
@NullMarked
package custody.cli.site;

import org.jspecify.annotations.NullMarked;
