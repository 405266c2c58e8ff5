package io.varve.input;

import io.varve.base.VarveException;
import io.varve.values.BadValue;
import java.util.List;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/** An Avro schema, whose records are read straight into columns. */
public final class AvroSchema extends WriterSchema {
  private final Schema schema;

  /**
   * Throws {@code BAD_INPUT} if the schema is not valid.
   *
   * @param referred the schemas that define its named types, each after those that it needs
   */
  public AvroSchema(String text, List<String> referred) {
    schema = parse(text, referred);
  }

  static Schema parse(String text, List<String> referred) {
    try {
      Schema.Parser parser =
          new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
      referred.forEach(parser::parse);
      return parser.parse(text);
    } catch (RuntimeException invalid) {
      throw VarveException.badInput(
          "it is not valid Avro: " + BadValue.quote(String.valueOf(invalid.getMessage())));
    } catch (StackOverflowError _) {
      // Avro's parser follows references to later types by recursion.
      throw VarveException.badInput("its Avro types refer to each other too deeply");
    }
  }

  @Override
  void read(byte[] record, RowAssembler row, MisspelledKeys keys) {
    new AvroRecord(record, row, keys).read(schema);
  }
}
