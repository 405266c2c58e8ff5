package io.varve.timeline.catalog;

import io.varve.timeline.FilePrints;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Puts the files that clients read into their table's memory. A load's rows come batch by batch, so
 * it names its file before the first and after the last.
 */
record UploadRules(State state) {
  private static final int MAX_LOAD_CHARS = 200;

  Outcome take(Command.TakeFiles command) {
    TableView table = state.table(command.table());
    TakenFiles.Upload upload = command.upload();
    String load = upload.load();
    if (load == null) {
      ReplaceLock lock = state.locks.find(upload.lock());
      // Its commit says what has become of a lock that is not there.
      if (lock != null && lock.job() == 0 && lock.table().equals(table.name())) {
        memory().remember(command.files(), 0, table.id(), upload, true);
      }
      return state.done();
    }
    if (command.files().size() != 1 || upload.lock() != 0 || load.length() > MAX_LOAD_CHARS) {
      throw Refusal.invalid("A load has one file, no lock, and a producer's name");
    }
    return load(command, load, table);
  }

  private Outcome load(Command.TakeFiles command, String load, TableView table) {
    if (table.schema().keyed() && !command.upload().finished()) {
      forgetOverwritten(command, load, table);
    }
    if (command.exclusive() && !command.upload().finished() && !table.schema().keyed()) {
      HeirRules.requireNotBeingCopied(state, table.name(), command.files());
    }
    LongSet contents = command.files().contents();
    contents.add(FilePrints.Print.underMoreFolders(contents.iterator().nextLong()));
    List<TakenFiles> known = memory().of(table.id());
    List<TakenFiles> same =
        known.stream().filter(each -> each.finished() && each.files().hasAnyOf(contents)).toList();
    for (TakenFiles taken : same) {
      // Its producers keep a second run of the same load from adding a batch twice.
      if (load.equals(taken.load())
          && (command.upload().finished()
              || (!table.schema().keyed() && lastBatchOf(load, table) > 0))) {
        return new Outcome.Done(taken.commit());
      }
    }
    for (TakenFiles taken : same) {
      if ((command.exclusive() && !table.schema().keyed()) || load.equals(taken.load())) {
        throw Refusal.conflict(taken.taker() + " has given the table a file with the same bytes");
      }
    }
    for (TakenFiles begun : known) {
      if (!begun.finished() && load.equals(begun.load())) {
        if (!command.upload().finished()) {
          memory().put(begun.with(command.files()));
          return new Outcome.Done(begun.commit());
        }
        memory().forget(begun.commit(), table.id());
      }
    }
    memory().remember(command.files(), 0, table.id(), command.upload(), false);
    return state.done();
  }

  /**
   * A dimension table's file may go back to what it once held, and an emptied table may be filled
   * again. Neither is a repeat.
   */
  private void forgetOverwritten(Command.TakeFiles command, String load, TableView table) {
    boolean empty = table.buckets().isEmpty() && table.inbox().appends().isEmpty();
    LongSet path = LongSet.of(command.files().stream().findFirst().orElseThrow().path());
    for (TakenFiles taken : memory().of(table.id())) {
      boolean repeated = command.exclusive() && load.equals(taken.load());
      if (empty || (!repeated && taken.files().hasAnyOf(path))) {
        memory().forget(taken.commit(), table.id());
      }
    }
  }

  /** The last commit that may have brought rows of some appended files. */
  long lastRowsOf(TakenFiles taken, TableView table) {
    String load = taken.load();
    long lastBatch = load == null ? 0 : lastBatchOf(load, table);
    return lastBatch > 0 || !taken.finished() ? lastBatch : taken.commit();
  }

  private long lastBatchOf(String load, TableView table) {
    return state.book(table.name()).lastCommitOfProducers(load);
  }

  private TakenFileRules memory() {
    return new TakenFileRules(state);
  }
}
