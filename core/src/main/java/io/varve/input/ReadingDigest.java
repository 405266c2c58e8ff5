package io.varve.input;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Stands for the way in which a table makes rows of events. A command that does so itself sends it
 * with its batches, whose columns alone do not show that. A new plain column leaves it as it is.
 */
public final class ReadingDigest {
  public static final String HEADER = "X-Varve-Read-By";

  private ReadingDigest() {}

  public static String of(TableSchema table) {
    Transform transform = Objects.requireNonNullElse(table.transform(), Transform.NONE);
    Stream<String> columns =
        Stream.concat(table.liveColumns().stream(), transform.unstored().stream())
            .filter(column -> !placeOf(column).equals(column.name()))
            .map(column -> column.name() + " " + placeOf(column));
    Stream<String> rest =
        Stream.of(
            table.time().field() + " " + table.time().format() + " " + table.time().path(),
            "where " + transform.where());
    Stream<String> derived = transform.derived().stream().map(it -> it.column() + " " + it.sql());
    return Long.toHexString(
        Digests.of(
            Stream.of(columns, rest, derived)
                .flatMap(each -> each)
                .sorted()
                .toArray(String[]::new)));
  }

  private static String placeOf(Column column) {
    InputField input = Objects.requireNonNullElse(column.input(), InputField.PLAIN);
    return Objects.requireNonNullElse(input.path(), column.field());
  }

  public static VarveException outdated(String table) {
    return new VarveException(
        ErrorCode.CONFLICT,
        "Table %s was swapped or changed since the command began, and reads its input in another way. This batch was not stored"
            .formatted(table));
  }
}
