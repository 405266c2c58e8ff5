package io.varve.input;

import java.util.List;
import java.util.function.Supplier;

/**
 * A field as a header, a schema or a record has it. This is all that a format says about names.
 *
 * @param members asked for only when needed, since a schema may hold itself
 */
record SourceField(String name, Shape shape, Supplier<List<SourceField>> members) {
  enum Shape {
    VALUE,
    /** Also a field that is null throughout, which then has no members. */
    STRUCT,
    LIST_OR_MAP
  }

  static SourceField value(String name) {
    return new SourceField(name, Shape.VALUE, List::of);
  }

  static SourceField struct(String name, Supplier<List<SourceField>> members) {
    return new SourceField(name, Shape.STRUCT, members);
  }

  static List<String> namesOf(List<SourceField> fields) {
    return fields.stream().map(SourceField::name).toList();
  }
}
