package io.varve.timeline.command;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * A partition's rows below an offset were shown while their table had only its first columns. They
 * are read again with just those, since a later one might get their records rejected.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record OlderColumns(long below, int count) {}
