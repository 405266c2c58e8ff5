package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import java.util.List;

/**
 * That a named snapshot has all events before a time.
 *
 * @param accept the gaps to overlook. A gap's name is a path, and its parent stands for it too. A
 *     snapshot keeps only those that it needed.
 * @param unread whether the request has not waited for the streams to read what Kafka holds
 */
@Since(6)
public record Completeness(
    long through,
    List<String> accept,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unread) {
  public Completeness(long through, List<String> accept) {
    this(through, accept, false);
  }
}
