/** A replica's HTTPS port: the API as JSON, metrics and health checks. */
@NullMarked
package custody.server.http;

import org.jspecify.annotations.NullMarked;
