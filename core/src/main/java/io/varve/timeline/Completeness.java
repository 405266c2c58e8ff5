package io.varve.timeline;

import io.varve.base.Since;
import java.util.List;

/**
 * That a named snapshot has all events before a time.
 *
 * @param accept the gaps to overlook. A gap's name is a path, and its parent stands for it too. A
 *     snapshot keeps only those that it needed.
 */
@Since(6)
public record Completeness(long through, List<String> accept) {}
