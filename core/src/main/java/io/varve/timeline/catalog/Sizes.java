package io.varve.timeline.catalog;

import io.varve.schema.Column;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.View;
import io.varve.timeline.command.Outcome;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * About how many bytes of a replica's heap the things take whose size users choose. Bounds go by
 * these figures, so they are rules too.
 */
final class Sizes {
  private static final int OBJECT_BYTES = 48;

  private Sizes() {}

  static long of(@Nullable String text) {
    return text == null ? 0 : OBJECT_BYTES + 2L * text.length();
  }

  static long of(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Refused refused -> of(refused.message());
      case Outcome.Each each ->
          each.outcomes().stream().mapToLong(one -> OBJECT_BYTES + of(one)).sum();
      default -> 0;
    };
  }

  static long of(Job job) {
    JobSpec spec = job.spec();
    Job.Figures figures = job.figures();
    return 8L * OBJECT_BYTES
        + of(spec.sql())
        + of(spec.statement())
        + of(spec.requestId())
        + (spec.sources() == null ? 0 : ofTexts(spec.sources()))
        + of(job.error())
        + (job.erasure() == null ? 0 : ofTexts(job.erasure().snapshots()))
        + (figures == null ? 0 : 2 * ofColumns(figures.columns()));
  }

  /** A table's definition, with its streams'. */
  static long of(TableView table) {
    TableSchema schema = table.schema();
    long bytes = ofColumns(schema.columns()) + ofTexts(schema.clusterBy());
    for (Projection projection : schema.projections()) {
      bytes += ofTexts(projection.dimensions()) + ofTexts(projection.measures());
      bytes += projection.clusterBy().isEmpty() ? 0 : ofTexts(projection.clusterBy());
    }
    for (StreamView stream : table.streams()) {
      StreamSpec spec = stream.spec();
      bytes += of(spec.topic()) + ofTexts(spec.consumer().keySet());
      bytes += ofTexts(spec.consumer().values());
    }
    return bytes;
  }

  private static long ofColumns(List<Column> columns) {
    return columns.stream()
        .flatMap(column -> column.names().stream())
        .mapToLong(name -> of(name.text()))
        .sum();
  }

  private static long ofTexts(Collection<String> texts) {
    return texts.stream().mapToLong(Sizes::of).sum();
  }

  static long of(View view) {
    long fields =
        view.inputs().stream()
            .flatMap(input -> input.tablesSoFar().stream())
            .flatMap(holder -> holder.fields().stream())
            .mapToLong(field -> 64 + of(field.name()))
            .sum();
    return of(view.name())
        + of(view.sql())
        + fields
        + view.columnNames().stream().mapToLong(name -> 64 + of(name)).sum();
  }
}
