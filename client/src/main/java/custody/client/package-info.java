/** The client library for operators' and auditors' programs. Start at CustodyClient. */
@NullMarked
package custody.client;

import org.jspecify.annotations.NullMarked;
