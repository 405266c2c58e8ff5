package io.varve.input;

import io.netty.buffer.ByteBuf;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.values.BadValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What a request says that its rows are. */
public enum RowKind {
  /** The table's {@code expr} and {@code where} apply to them. */
  EVENTS,
  /** They come back from a table, and are kept as they are. */
  STORED;

  /** The version of the protocol from which nodes heed it. */
  public static final int SINCE = 5;

  /** For a request that another node will read. An older one would not heed it. */
  public static @Nullable RowKind toPassOn(@Nullable String spelled, int finalizedProtocol) {
    if (spelled != null && finalizedProtocol < SINCE) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "'rows' is new in this release, and stays off until `varve finalize-upgrade`. Until then, give the rows or their folder __varve_export: true for stored rows, and false for events");
    }
    return parse(spelled);
  }

  public static void write(@Nullable RowKind kind, ByteBuf out) {
    out.writeByte(kind == null ? -1 : kind == EVENTS ? 0 : 1);
  }

  public static @Nullable RowKind read(ByteBuf in) {
    int code = in.readByte();
    return code < 0 ? null : code == 0 ? EVENTS : STORED;
  }

  /** Null for a request that does not say. */
  public static @Nullable RowKind parse(@Nullable String spelled) {
    return switch (spelled) {
      case null -> null;
      case "events" -> EVENTS;
      case "stored" -> STORED;
      default ->
          throw VarveException.badInput(
              "'rows' must be events or stored, not " + BadValue.quote(spelled));
    };
  }

  public String spelling() {
    return name().toLowerCase(Locale.ROOT);
  }
}
