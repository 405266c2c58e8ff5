package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.parse.Lexer;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.segment.column.RowBatchBuilder;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;

/** Binds VALUES as a table, whose rows are a part of the plan. */
record ValuesBinder(Binding binding) {
  Relation bind(SqlCall values) {
    List<List<Expr>> given = values.getOperandList().stream().map(this::row).toList();
    int width = given.getFirst().size();
    if (given.stream().anyMatch(row -> row.size() != width)) {
      throw SqlErrors.invalid("The rows of VALUES must have the same number of columns");
    }
    if (width > SelectBinder.MAX_COLUMNS) {
      throw SqlErrors.pastLimit("number of columns", SelectBinder.MAX_COLUMNS);
    }
    List<List<Expr>> columns =
        IntStream.range(0, width)
            .mapToObj(i ->
                binding.coercion().alternatives(given.stream().map(row -> row.get(i)).toList()))
            .toList();
    List<Expr> models = columns.stream().map(List::getFirst).toList();
    var rows = new RowBatchBuilder(models.stream().map(Expr::type).toList());
    long room = Math.max(Lexer.MAX_LENGTH, binding.statement().query.sql().length());
    long characters = 0;
    for (int row = 0; row < given.size(); row++) {
      for (int column = 0; column < width; column++) {
        Value cell = binding.literals().pin(columns.get(column).get(row));
        characters += cell.text() == null ? 0 : cell.text().length();
        if (characters > room) {
          throw SqlErrors.pastLimit("length of the text in VALUES", Lexer.MAX_LENGTH);
        }
        put(cell, column, rows);
      }
      rows.endRow();
    }
    List<String> names = IntStream.range(0, width).mapToObj(i -> "EXPR$" + i).toList();
    Scan scan = Scan.of(rows.build());
    if (binding.coercion().use() == Coercion.Use.WRITE) {
      binding.slips().noteValues(scan, columns);
    }
    return Relation.of(
        new Operator.Shared(scan), new Scope(List.of(), names, Exprs.references(models)));
  }

  private List<Expr> row(SqlNode row) {
    List<Expr> cells =
        ExprBinder.ofRows(binding, "VALUES", Scope.EMPTY).bindAll(((SqlCall) row).getOperandList());
    if (!cells.stream().allMatch(Exprs::isConstant)) {
      throw SqlErrors.invalid("VALUES takes only constants: use a SELECT");
    }
    return Exprs.map(
        cells, cell -> binding.coercion().clocks().asColumn(Typed.markedIfQuoted(cell)));
  }

  static void put(Value value, int column, RowBatchBuilder rows) {
    if (value.missing()) {
      rows.putNull(column);
      return;
    }
    switch (value.type()) {
      case STRING -> rows.putString(column, Objects.requireNonNull(value.text()));
      case DOUBLE -> rows.putDouble(column, value.asDouble());
      case BOOLEAN -> rows.putBoolean(column, value.bits() != 0);
      case LONG, TIMESTAMP -> rows.putLong(column, value.bits());
    }
  }
}
