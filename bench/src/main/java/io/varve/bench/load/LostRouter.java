package io.varve.bench.load;

import io.varve.bench.check.Receipt;
import java.net.URI;
import java.util.List;

/**
 * A time in which a router failed its health checks.
 *
 * @param out from its last good check until it was put back, or {@code Long.MAX_VALUE}
 * @param lost the queries that were with it then, and never got a response
 * @param resent how many went on to another router, because their connection broke
 */
public record LostRouter(URI router, Span out, List<Receipt> lost, long resent) {}
