package io.varve.client;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Loads files into a dimension table, which takes rows in their order, and so one batch at a time.
 * A row that is sent again would undo what has happened to its key since. The same bytes under
 * another path double nothing, and may be meant to do just that.
 */
final class DimensionLoad {
  private final Api api;
  private final String table;
  private final String label;
  private final FileBatches batches;
  private final Output output;
  private long added;
  private long present;
  private long erased;
  private long nextSeq;
  private long lastTakenIn;

  DimensionLoad(Api api, String table, String label, FileBatches batches, Output output) {
    this.api = api;
    this.table = table;
    this.label = label;
    this.batches = batches;
    this.output = output;
  }

  /** Says whether it has loaded any row. */
  boolean run(List<Path> files) {
    try (var progress = new Progress(output, "Loading", FileBatches.size(files))) {
      files.forEach(file -> load(file, progress));
    }
    batches.warnOfGaps(output);
    output.result(
        "Loaded %s into %s, which keeps the last row of each key%s%s"
            .formatted(
                Output.rows(added),
                table,
                present == 0 ? "" : ", and skipped " + Output.rows(present) + " loaded before",
                Output.erased(erased)));
    if (added == 0 && present > 0) {
      output.note(
          "Nothing was loaded. To write a file's rows over later changes, give --as with a new name.");
    }
    return added > 0;
  }

  private void load(Path file, Progress progress) {
    var memory = new TableFiles(api, table);
    var marks = new Marks(api, table, batches);
    var print = TableFiles.Print.of(file);
    String load = "load-" + Disk.digestOf(print.path(), print.contents(), label);
    TableFiles.Answer answer = memory.begin(load, print, false);
    long takenIn =
        answer.obstacle() == null ? answer.commit() : memory.finish(load, print, true).commit();
    if (takenIn < lastTakenIn) {
      // A file before it has changed or is new, and must not win over it.
      answer = memory.begin(load, print, true);
    }
    String producer = load + "-" + (answer.commit() == 0 ? UUID.randomUUID() : answer.commit());
    long sent = answer.obstacle() == null ? marks.nextSeq(producer) : Long.MAX_VALUE;
    nextSeq = 0;
    batches.read(
        file,
        1,
        batches.width(),
        batch -> {
          // The table compares the last batch that it has, which shows whether they are cut alike.
          long dropped =
              nextSeq >= sent - 1
                  ? FileLoad.erasedBy(
                      api.postRows(marks.path(producer, nextSeq), batch.body(), batches.schema()))
                  : 0;
          if (nextSeq++ < sent) {
            present += batch.rows();
          } else {
            added += batch.rows() - dropped;
            erased += dropped;
          }
          progress.advance(batch.fileBytes(), batch.rows());
        });
    lastTakenIn = memory.finish(load, print, true).commit();
  }
}
