package io.varve.meta;

import io.varve.base.Mappers;
import io.varve.cluster.node.Identity;
import io.varve.cluster.node.UpgradeMarks;
import io.varve.meta.log.LogStateMachine;
import io.varve.timeline.Job;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the catalog on the log. What it decides goes to the feed first, and then to the askers. */
final class CatalogMachine implements LogStateMachine {
  private final Beginnings beginnings;
  private final Feed feed;
  private final Proposer proposer;
  private final Agreement agreement;
  private final Identity node;
  private volatile Catalog catalog = new Catalog();
  private List<Job> searched = List.of();
  private long erasure;

  CatalogMachine(
      Beginnings beginnings, Feed feed, Proposer proposer, Agreement agreement, Identity node) {
    this.node = node;
    this.beginnings = beginnings;
    this.feed = feed;
    this.proposer = proposer;
    this.agreement = agreement;
  }

  @Override
  public @Nullable Change begin(long incarnation) {
    CatalogImage beginning = beginnings.read(incarnation);
    return beginning == null ? null : adopt(beginning);
  }

  @Override
  public Change load(InputStream in) throws IOException {
    return adopt(CatalogImage.readFrom(in));
  }

  private Change adopt(CatalogImage image) {
    catalog = new Catalog(image);
    return new Change(
        image.timeline().commit(),
        () -> {
          node.protocols().raiseTo(image.protocol());
          feed.reset(image);
        });
  }

  @Override
  public Change apply(byte[] bytes) {
    if (bytes.length == 0) {
      return new Change(catalog.image().timeline().commit(), () -> {});
    }
    LogEntry entry = LogEntry.decode(bytes);
    if (entry == null) {
      throw new IllegalStateException(agreement.refuseLaterRules(catalog.timeline().commit()));
    }
    List<Command> commands = entry.commands().stream().map(CatalogMachine::decode).toList();
    if (commands.isEmpty()) {
      return new Change(
          catalog.image().timeline().commit(), () -> proposer.answer(entry.token(), List.of()));
    }
    CatalogImage before = catalog.image();
    Catalog.Applied applied = catalog.apply(entry.rules(), entry.wallMillis(), commands);
    CatalogImage image = catalog.image();
    String objection = UpgradeMarks.objectionTo(image.protocol());
    if (objection != null) {
      node.refuse(objection);
      throw new IllegalStateException(agreement.refuseLaterRules(before.timeline().commit()));
    }
    List<Outcome> outcomes = applied.outcomes();
    return new Change(
        applied.timeline().commit(),
        () -> {
          node.protocols().raiseTo(image.protocol());
          feed.publish(image, applied.delta());
          proposer.answer(entry.token(), outcomes);
          agreement.applied(before, image);
        });
  }

  /** The state after the latest entry, acknowledged or not. */
  CatalogImage applied() {
    return catalog.image();
  }

  static Command decode(byte[] command) {
    return Mappers.BINARY.readValue(command, Command.class);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Few entries change a job.
  public long erasure() {
    List<Job> jobs = catalog.timeline().jobs();
    if (jobs != searched) {
      searched = jobs;
      erasure = jobs.stream().filter(Job::purging).mapToLong(Job::commit).max().orElse(0);
    }
    return erasure;
  }

  @Override
  public boolean lacksFilesOf(List<byte[]> entries) {
    return new NamedUploads(beginnings.objects()).anyMissing(entries, applied());
  }

  @Override
  public Image image() {
    return catalog.image()::writeTo;
  }
}
