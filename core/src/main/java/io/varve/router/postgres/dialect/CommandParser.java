package io.varve.router.postgres.dialect;

import io.varve.query.sql.parse.DdlParser;
import io.varve.query.sql.parse.SqlErrors;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the statements that concern a session, and tells queries from changes. */
public final class CommandParser {
  private static final Set<String> LISTINGS = Token.words("tables views create columns");
  private static final Set<String> OTHER_DIRECTIONS =
      Token.words("prior first last absolute relative backward -");

  private final Tokens tokens;
  private final TokenReader in;

  private CommandParser(Tokens tokens) {
    this.tokens = tokens;
    this.in = tokens.readerAt(1);
  }

  public static Command parse(Tokens tokens) {
    var parser = new CommandParser(tokens);
    Command command = parser.command();
    boolean readLater =
        command instanceof Command.Query
            || command instanceof Command.Change
            || command instanceof Command.Declare;
    if (!readLater && !parser.in.atEnd()) {
      throw parser.in.unexpected();
    }
    return command;
  }

  private Command command() {
    String first = tokens.get(0).kind() == Token.Kind.WORD ? tokens.get(0).text() : "";
    String upper = first.toUpperCase(Locale.ROOT);
    return switch (first) {
      case "begin" -> {
        skipNoise();
        yield new Command.Begin(upper, modes(""));
      }
      case "start" -> {
        in.expect("transaction");
        yield new Command.Begin("START TRANSACTION", modes(""));
      }
      case "commit", "end", "rollback", "abort" ->
          end(first.equals("commit") || first.equals("end"));
      case "savepoint" -> new Command.Savepoint(in.name());
      case "release" -> new Command.Release(savepoint());
      case "set" -> set();
      case "reset" -> new Command.Reset(in.take("all") ? null : setting(), upper, false);
      case "show" ->
          in.peek().isAny(LISTINGS)
              ? new Command.Query(tokens)
              : new Command.Show(in.take("all") ? null : setting());
      case "declare" -> declare();
      case "fetch", "move" -> fetch(first.equals("move"));
      case "close" -> new Command.Close(nameOrAll());
      case "deallocate" -> {
        in.take("prepare");
        yield new Command.Deallocate(nameOrAll());
      }
      case "discard" -> in.take("all") ? new Command.DiscardAll() : nothing(upper);
      case "unlisten" -> nothing(upper);
      case "insert" -> new Command.Change(tokens, "INSERT");
      case "create", "alter", "drop" ->
          new Command.Change(
              tokens, upper + (in.peek().is("view") || in.peek(2).is("view") ? " VIEW" : " TABLE"));
      case "copy", "listen", "notify", "prepare", "execute", "grant", "revoke", "lock", "do" ->
          throw SqlErrors.unsupported("The statement " + upper);
      default ->
          DdlParser.takes(tokens.text()) && !first.startsWith("desc")
              ? new Command.Change(tokens, upper)
              : new Command.Query(tokens);
    };
  }

  private Command nothing(String tag) {
    var _ = in.next();
    return new Command.Nothing(tag);
  }

  private void skipNoise() {
    var _ = in.take("transaction") || in.take("work");
  }

  private Command end(boolean commits) {
    skipNoise();
    return !commits && in.take("to")
        ? new Command.RollBackTo(savepoint())
        : new Command.End(commits);
  }

  private String savepoint() {
    in.take("savepoint");
    return in.name();
  }

  private @Nullable String nameOrAll() {
    return in.take("all") ? null : in.name();
  }

  private Map<String, String> modes(String prefix) {
    Map<String, String> modes = new LinkedHashMap<>();
    while (!in.atEnd()) {
      if (in.take("isolation", "level")) {
        String level = in.take("serializable") ? "serializable" : in.name() + " " + in.name();
        modes.put(prefix + "transaction_isolation", level);
      } else if (in.take("read", "only")) {
        modes.put(prefix + "transaction_read_only", "on");
      } else if (in.take("read", "write")) {
        modes.put(prefix + "transaction_read_only", "off");
      } else if (!in.take(",") && !in.take("deferrable")) {
        in.expect("not", "deferrable");
      }
    }
    return modes;
  }

  private Command set() {
    if (in.take("session", "characteristics", "as", "transaction")) {
      return new Command.Assign(modes("default_"), false);
    }
    boolean local = !in.take("session") && in.take("local");
    if (in.take("transaction")) {
      return new Command.Assign(modes(""), true);
    }
    String name = setting();
    var _ = in.take("to") || in.take("=");
    return in.take("default") || (name.equals("timezone") && in.take("local"))
        ? new Command.Reset(name, "SET", local)
        : new Command.Assign(Map.of(name, String.join(", ", in.list(this::value))), local);
  }

  private String setting() {
    if (in.take("time", "zone")) {
      return "timezone";
    } else if (in.take("transaction", "isolation", "level")) {
      return "transaction_isolation";
    } else if (in.take("names")) {
      return "client_encoding";
    } else if (in.take("schema")) {
      return "search_path";
    } else if (in.take("session", "authorization")) {
      return "session_authorization";
    }
    return String.join(".", in.dottedName()).toLowerCase(Locale.ROOT);
  }

  private String value() {
    String sign = in.take("-") ? "-" : in.take("+") ? "+" : "";
    if (in.peek().kind() == Token.Kind.SYMBOL || in.peek().kind() == Token.Kind.PARAMETER) {
      throw in.unexpected();
    }
    return sign + in.next().text();
  }

  private Command declare() {
    String name = in.name();
    boolean binary = false;
    while (!in.take("cursor")) {
      if (in.take("binary")) {
        binary = true;
      } else if (in.take("scroll")) {
        throw SqlErrors.unsupported("A cursor that scrolls");
      } else if (!in.take("insensitive") && !in.take("asensitive")) {
        in.expect("no", "scroll");
      }
    }
    boolean held = !in.take("without", "hold") && in.take("with", "hold");
    in.expect("for");
    if (!in.peek().isAny(Token.words("select with values ("))) {
      throw in.unexpected();
    }
    return new Command.Declare(name, binary, held, new Command.Query(tokens.from(in.position())));
  }

  private Command fetch(boolean moves) {
    if (in.peek().isAny(OTHER_DIRECTIONS) && in.peek(1).kind() != Token.Kind.END) {
      throw SqlErrors.unsupported("Moving a cursor other than forward");
    }
    var _ = in.take("next") || in.take("forward");
    int rows = 1;
    if (in.take("all")) {
      rows = Integer.MAX_VALUE;
    } else if (in.peek().kind() == Token.Kind.NUMBER) {
      rows = (int) Double.parseDouble(in.next().text());
    }
    var _ = in.take("from") || in.take("in");
    return new Command.Fetch(in.name(), rows, moves);
  }
}
