/** What an auditor asks of a live federation: lineages, whole audits and departures. */
@NullMarked
package custody.client.audit;

import org.jspecify.annotations.NullMarked;
