/**
 * Runs the real zones, workers and sink on one thread, in simulated time, and checks the promises
 * at every step. All that happens follows from one seed.
 */
@NullMarked
package custody.simulator;

import org.jspecify.annotations.NullMarked;
