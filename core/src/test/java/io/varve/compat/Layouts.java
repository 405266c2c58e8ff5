package io.varve.compat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds the facts of hand-packed bytes in a class's code: the reads and writes of each method, in
 * order, and the version of any format. It cannot see that a value has changed its meaning.
 */
final class Layouts {
  private static final Pattern PACKING =
      Pattern.compile(
          ".*/(ByteBuf|Wire|Codec)\\.(read|write|skip)([A-Z].*)?|.*/(ByteSink|Cursor)\\.(add|set|pack|next).*");

  private Layouts() {}

  static List<Fact> of(Class<?> type) {
    String name = type.getName().replace("io.varve.", "");
    ClassModel model = parse(type);
    List<Fact> facts = new ArrayList<>();
    model.methods().stream()
        .flatMap(method -> method.code().stream())
        .filter(code ->
            code.elementStream()
                .anyMatch(step -> step instanceof InvokeInstruction call && packs(call)))
        .forEach(code -> facts.add(new Fact("layout " + name + " " + stepsOf(code))));
    if (name.matches(".*(Packer|PackedList|PackedCodec)(\\$.*)?")) {
      facts.add(new Fact("code " + name + " " + hashOf(model)));
    }
    for (FieldModel field : model.fields()) {
      if (field.fieldName().equalsString("VERSION")) {
        field
            .findAttribute(Attributes.constantValue())
            .ifPresent(value ->
                facts.add(new Fact("format " + name + " " + value.constant().constantValue())));
      }
    }
    return facts;
  }

  /** For classes that pack by plain arithmetic, in which any change may be one of the layout. */
  private static int hashOf(ClassModel model) {
    return model.methods().stream()
        .flatMap(method -> method.code().stream())
        .flatMap(CodeModel::elementStream)
        .map(step ->
            switch (step) {
              case InvokeInstruction call -> call.name().stringValue();
              case ConstantInstruction constant -> constant.constantValue().toString();
              case Instruction other -> other.opcode().name();
              default -> "";
            })
        .collect(Collectors.joining())
        .hashCode();
  }

  private static boolean packs(InvokeInstruction call) {
    return PACKING
        .matcher(call.owner().asInternalName() + "." + call.name().stringValue())
        .matches();
  }

  /** Each step names what it is given, if that is a field, a constant or a call's result. */
  private static String stepsOf(CodeModel code) {
    List<String> steps = new ArrayList<>();
    String given = "";
    for (CodeElement step : code) {
      given =
          switch (step) {
            case InvokeInstruction call
                when packs(call) || call.type().stringValue().matches(".*/ByteBuf;.*\\).*") -> {
              steps.add(call.name().stringValue() + "(" + given + ")");
              yield "";
            }
            case InvokeInstruction call -> call.name().stringValue();
            case FieldInstruction field when field.opcode() == Opcode.GETFIELD ->
                field.name().stringValue();
            case ConstantInstruction constant
                when constant.constantValue() instanceof Number number ->
                number.toString();
            case Instruction _ -> "";
            default -> given;
          };
    }
    return String.join(" ", steps);
  }

  private static ClassModel parse(Class<?> type) {
    String file = "/" + type.getName().replace('.', '/') + ".class";
    try (InputStream in = Objects.requireNonNull(type.getResourceAsStream(file))) {
      return ClassFile.of().parse(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
