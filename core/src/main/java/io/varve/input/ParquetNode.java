package io.varve.input;

import io.varve.base.VarveException;
import io.varve.values.BadValue;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * A field of a Parquet file's schema: a group, or a leaf that has a chunk in each row group.
 *
 * @param firstLeaf the place of its first leaf among the file's
 * @param definition the definition level from which it is not null
 * @param repetition how many repeated fields lead to it, itself included
 * @param declared what an Avro schema in the footer says about a leaf
 */
record ParquetNode(
    SchemaElement element,
    List<ParquetNode> children,
    int firstLeaf,
    int leafCount,
    int definition,
    int repetition,
    @Nullable ConnectType declared) {

  /** The footer lists the tree's fields depth first. */
  static ParquetNode rootOf(List<SchemaElement> schema) {
    Iterator<SchemaElement> rest = schema.iterator();
    ParquetNode root = of(next(rest), rest, 0, 0, 0);
    if (rest.hasNext()) {
      throw notATree();
    }
    return root;
  }

  private static ParquetNode of(
      SchemaElement element,
      Iterator<SchemaElement> rest,
      int firstLeaf,
      int definition,
      int repetition) {
    List<ParquetNode> children = new ArrayList<>();
    int leaves = element.isSetType() && element.getNum_children() == 0 ? 1 : 0;
    while (children.size() < element.getNum_children()) {
      SchemaElement child = next(rest);
      FieldRepetitionType occurs = child.getRepetition_type();
      children.add(
          of(
              child,
              rest,
              firstLeaf + leaves,
              definition + (occurs == FieldRepetitionType.REQUIRED ? 0 : 1),
              repetition + (occurs == FieldRepetitionType.REPEATED ? 1 : 0)));
      leaves += children.getLast().leafCount;
    }
    return new ParquetNode(element, children, firstLeaf, leaves, definition, repetition, null);
  }

  /** The same tree with types for some leaves, by their places. */
  ParquetNode declaring(Map<Integer, ConnectType> types) {
    return new ParquetNode(
        element,
        children.stream().map(child -> child.declaring(types)).toList(),
        firstLeaf,
        leafCount,
        definition,
        repetition,
        isLeaf() ? types.get(firstLeaf) : null);
  }

  private static SchemaElement next(Iterator<SchemaElement> rest) {
    if (!rest.hasNext()) {
      throw notATree();
    }
    return rest.next();
  }

  private static VarveException notATree() {
    return VarveException.badInput("it is damaged: its schema's fields do not form one tree");
  }

  String name() {
    return element.getName();
  }

  Type type() {
    return element.getType();
  }

  /** The bytes of each value, if they are binary and all of one length. Otherwise 0. */
  int fixedBytes() {
    return switch (type()) {
      case FIXED_LEN_BYTE_ARRAY -> Math.max(0, element.getType_length());
      case INT96 -> Long.BYTES + Integer.BYTES;
      case BOOLEAN, INT32, INT64, FLOAT, DOUBLE, BYTE_ARRAY -> 0;
    };
  }

  Stream<ParquetNode> leaves() {
    return isLeaf() ? Stream.of(this) : children.stream().flatMap(ParquetNode::leaves);
  }

  boolean isLeaf() {
    return children.isEmpty() && leafCount == 1;
  }

  boolean isRepeated() {
    return element.getRepetition_type() == FieldRepetitionType.REPEATED;
  }

  boolean isNested() {
    return !isLeaf() || repetition > 0;
  }

  boolean isList() {
    return is(LogicalType._Fields.LIST) || element.getConverted_type() == ConvertedType.LIST;
  }

  /** Old writers annotate a map as its entries are, or annotate only those. */
  boolean isMap() {
    return is(LogicalType._Fields.MAP)
        || element.getConverted_type() == ConvertedType.MAP
        || element.getConverted_type() == ConvertedType.MAP_KEY_VALUE
        || (children.size() == 1
            && children.getFirst().isRepeated()
            && children.getFirst().element.getConverted_type() == ConvertedType.MAP_KEY_VALUE);
  }

  boolean is(LogicalType._Fields annotation) {
    return element.isSetLogicalType() && element.getLogicalType().getSetField() == annotation;
  }

  /** A list's repeated field wraps its element, or in the layouts of old writers is the element. */
  ParquetNode listElement() {
    if (children.size() != 1 || !children.getFirst().isRepeated()) {
      throw new BadValue("a list is not laid out as Parquet prescribes");
    }
    ParquetNode repeated = children.getFirst();
    boolean wraps =
        repeated.children.size() == 1
            && !repeated.children.getFirst().isRepeated()
            && !repeated.name().equals("array")
            && !repeated.name().equals(name() + "_tuple");
    return wraps ? repeated.children.getFirst() : repeated;
  }

  VarveException damaged() {
    return VarveException.badInput(
        "it is damaged: the pages of %s are not those that its footer describes"
            .formatted(BadValue.quote(name())));
  }
}
