package io.varve.timeline.catalog;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.Packing;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import io.varve.timeline.index.PackedCodec;
import io.varve.timeline.index.Packer;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * The part of the {@link State} that says which objects are still needed. See {@link FileRules}.
 */
final class FileBook {
  /** The holder of segments that only wait for their grace to pass. */
  static final long NO_HOLDER = -1;

  /** The holder of segments whose holders are to be found anew. No lock has this commit. */
  static final long IN_REVIEW = 0;

  /** The {@link Hidden#leftAt} of files that were never in the timeline. */
  static final long NEVER_VISIBLE = 1;

  private static final Order<ObjectKeys.Upload, References> REFERENCES =
      new Order<>(
          References::upload,
          (file, key) ->
              file.session() != key.session()
                  ? Long.compare(file.session(), key.session())
                  : Long.compare(file.number(), key.number()),
          ReferencesPacker.INSTANCE);
  private static final Order<Place, Hidden> HIDDEN =
      new Order<>(
          Hidden::place,
          (hidden, key) ->
              hidden.place().holder() != key.holder()
                  ? Long.compare(hidden.place().holder(), key.holder())
                  : Long.compare(hidden.place().number(), key.number()));

  /** How many segments name an object. At zero it is condemned. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonDeserialize(using = ReferencesReader.class)
  record References(long session, long number, int count) {
    ObjectKeys.Upload upload() {
      return new ObjectKeys.Upload(session, number);
    }
  }

  private enum ReferencesPacker implements Packer<References> {
    INSTANCE;

    @Override
    public boolean settled(References file) {
      return true;
    }

    @Override
    public long[] numbersOf(References file) {
      return new long[] {file.session(), file.number(), file.count()};
    }

    @Override
    public References valueOf(long[] numbers, byte[] extra) {
      return new References(numbers[0], numbers[1], (int) numbers[2]);
    }

    @Override
    public long fingerprintOf(References file) {
      long upload = HashCommon.murmurHash3(HashCommon.murmurHash3(file.session()) + file.number());
      return HashCommon.murmurHash3(upload + file.count());
    }
  }

  /** All the references, as a snapshot holds them. */
  @JsonDeserialize(using = AllReferencesReader.class)
  record AllReferences(
      @JsonValue @JsonSerialize(using = PackedCodec.RepackingWriter.class)
          Index<ObjectKeys.Upload, References> index) {}

  static final class AllReferencesReader extends ValueDeserializer<AllReferences> {
    @Override
    public AllReferences deserialize(JsonParser from, DeserializationContext context) {
      return new AllReferences(
          Index.ofParts(
              REFERENCES,
              PackedCodec.read(from, context, ReferencesPacker.INSTANCE, References.class)));
    }
  }

  /** Reads the array that Jackson writes. */
  static final class ReferencesReader extends ValueDeserializer<References> {
    @Override
    public References deserialize(JsonParser from, DeserializationContext context) {
      var counted =
          new References(
              Packing.nextLong(from), Packing.nextLong(from), (int) Packing.nextLong(from));
      Packing.endArray(from, context);
      return counted;
    }
  }

  /** One segment's reference to an object. A job's request has the job's id, negated, as origin. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Use(long origin, long session, long number) {}

  /** A place in the queue of one holder, which is a lock's or a backup's commit, or a pin. */
  record Place(long holder, long number) {}

  /**
   * Segments that the catalog let go of at a commit, and at a time on the lease clock.
   *
   * @param leftAt the commit at which they left the timeline, if undo kept them after that, or 0
   */
  record Hidden(Place place, long commit, long at, List<Use> uses, long leftAt) {
    Hidden with(Place other, long time, List<Use> some) {
      return new Hidden(other, commit, time, some, leftAt);
    }
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Doomed(long place, long at, long session, long number) {}

  /** A session's uploads with lower numbers can no longer be committed. */
  record Floor(long session, long number) {}

  /** A past timeline whose files must stay. */
  record Hold(long commit, long nextOrigin) {
    boolean needs(Hidden hidden, Use use) {
      return use.origin() < nextOrigin && commit < hidden.commit();
    }
  }

  /**
   * A named snapshot's timeline, which also stays for a while after its name was deleted.
   *
   * @param endedIn the commit that deleted the name, or 0
   * @param endedAt the lease clock then
   */
  record Pin(long commit, long nextOrigin, long endedIn, long endedAt) {
    /** Turns a pin's commit into its holder, and back. A backup may have the same commit. */
    static long flip(long number) {
      return NO_HOLDER - 1 - number;
    }

    boolean needs(Hidden hidden, Use use) {
      return use.origin() < nextOrigin
          && commit < (hidden.leftAt() == 0 ? hidden.commit() : hidden.leftAt());
    }
  }

  Index<Long, Pin> pins = Index.empty(Order.byLong(Pin::commit));
  Index<ObjectKeys.Upload, References> references = Index.empty(REFERENCES);
  Index<Place, Hidden> hidden = Index.empty(HIDDEN);
  Index<Long, Doomed> condemned = Index.empty(Order.byLong(Doomed::place));
  Index<Long, Floor> floors = Index.empty(Order.byLong(Floor::session));
  Index<Long, Hold> backups = Index.empty(Order.byLong(Hold::commit));

  /** Numbers the hidden and the condemned. */
  long nextPlace = 1;

  long deletedThrough;

  /** The latest commit some of whose hidden segments have been let go. */
  long sweptThrough;

  /** The commit of the latest final erasure, or 0. */
  long erasedIn;

  void become(FileBook other) {
    references = other.references;
    hidden = other.hidden;
    condemned = other.condemned;
    floors = other.floors;
    backups = other.backups;
    pins = other.pins;
    nextPlace = other.nextPlace;
    deletedThrough = other.deletedThrough;
    sweptThrough = other.sweptThrough;
    erasedIn = other.erasedIn;
  }
}
