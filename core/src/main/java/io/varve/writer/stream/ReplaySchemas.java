package io.varve.writer.stream;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.RejectedRecord;
import io.varve.input.RecordReader;
import io.varve.input.WriterSchema;
import io.varve.schema.TableSchema;
import io.varve.timeline.FormerSource;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Gives rejected records the schemas of the source that each came from. Its methods block. */
final class ReplaySchemas {
  private static final String ADVICE =
      "It is from before the stream's topic, format or registry changed. If the present registry has its schema under the same id, replay with ?ignoreMoves=true";

  private final RecordReader trial;
  private final StreamView stream;
  private final List<FormerSource> former;
  private final Function<StreamSpec, UnaryOperator<List<SourceRecord>>> resolverFor;
  private final Map<StreamSpec, UnaryOperator<List<SourceRecord>>> resolvers = new HashMap<>();

  /** {@code former} has the oldest first. */
  ReplaySchemas(
      TableSchema table,
      StreamView stream,
      List<FormerSource> former,
      Function<StreamSpec, UnaryOperator<List<SourceRecord>>> resolverFor) {
    trial = new RecordReader(table);
    this.stream = stream;
    this.former = former;
    this.resolverFor = resolverFor;
  }

  List<SourceRecord> resolve(List<RejectedRecord> records) {
    List<SourceRecord> resolved = new ArrayList<>();
    while (resolved.size() < records.size()) {
      List<RejectedRecord> rest = records.subList(resolved.size(), records.size());
      FormerSource source = sourceOf(rest.getFirst());
      List<SourceRecord> run =
          rest.stream()
              .takeWhile(each -> Objects.equals(sourceOf(each), source))
              .map(ReplaySchemas::asRead)
              .toList();
      resolved.addAll(
          source == null || source.decodesLike(stream.spec())
              ? by(stream.spec(), run)
              : byFormer(source, run));
    }
    return resolved;
  }

  /** A former registry may have been the wrong one, which only the user can know. */
  RejectedRecord explained(RejectedRecord again) {
    FormerSource source = sourceOf(again);
    return source == null
            || source.spec().registry() == null
            || source.decodesLike(stream.spec())
            || again.reason().endsWith(ADVICE)
        ? again
        : again.because(again.reason() + ". " + ADVICE);
  }

  private @Nullable FormerSource sourceOf(RejectedRecord record) {
    return former.stream().filter(each -> record.commit() < each.until()).findFirst().orElse(null);
  }

  private List<SourceRecord> by(StreamSpec spec, List<SourceRecord> records) {
    return resolvers.computeIfAbsent(spec, resolverFor).apply(records);
  }

  /** Where the topic is the same, a change corrects a format or registry that did not fit. */
  private List<SourceRecord> byFormer(FormerSource source, List<SourceRecord> records) {
    List<SourceRecord> found;
    try {
      found = by(source.spec(), records);
    } catch (VarveException failure) {
      if (failure.code() != ErrorCode.UNAVAILABLE) {
        throw failure;
      }
      return records.stream().map(record -> heldBack(record, failure.getMessage())).toList();
    }
    boolean sameTopic = source.topicId() != null && source.topicId().equals(stream.topicId());
    Predicate<SourceRecord> fits =
        record -> isOf(source, record) && !(sameTopic && contradictsItsSchema(record));
    List<SourceRecord> misfits = new ArrayList<>();
    for (int i = 0; i < records.size(); i++) {
      if (!fits.test(found.get(i))) {
        misfits.add(
            sameTopic ? records.get(i) : heldBack(records.get(i), "Its schema was not found."));
      }
    }
    Iterator<SourceRecord> others = by(stream.spec(), misfits).iterator();
    return found.stream().map(record -> fits.test(record) ? record : others.next()).toList();
  }

  private boolean contradictsItsSchema(SourceRecord record) {
    return record.schema() != null && trial.contradicts(record.value(), record.schema());
  }

  private static boolean isOf(FormerSource source, SourceRecord record) {
    return source.spec().registry() == null
        ? WriterSchema.idOf(record.value()) < 0
        : record.schema() != null;
  }

  private static SourceRecord heldBack(SourceRecord record, @Nullable String why) {
    return record.problem() != null ? record : record.with(null, why + " " + ADVICE);
  }

  /** A record that was not kept whole stays rejected, for the same reason. */
  private static SourceRecord asRead(RejectedRecord record) {
    String problem = record.value().length == record.size() ? null : record.reason();
    return new SourceRecord(
        record.partition(),
        record.offset(),
        LogPosition.NO_EPOCH,
        record.offset(),
        Objects.requireNonNullElse(record.timestamp(), SourceRecord.UNTRACED),
        record.value(),
        record.size(),
        null,
        problem);
  }
}
