/**
 * The rules of {@code custody deliver}. They use no thread, socket or clock, so the simulator runs
 * them too. Begin at {@link custody.client.deliver.Deliverer}.
 */
@NullMarked
package custody.client.deliver;

import org.jspecify.annotations.NullMarked;
