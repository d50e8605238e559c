/**
 * Write a {@link custody.client.worker.Job}, and run it in a {@link custody.client.worker.Worker}.
 */
@NullMarked
package custody.client.worker;

import org.jspecify.annotations.NullMarked;
