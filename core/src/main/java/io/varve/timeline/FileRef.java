package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonFormat;

/** A range of one object. Several segments may share an object, which is then called a pack. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record FileRef(String key, long offset, long length) {}
