package io.varve.client;

import io.varve.base.VarveException;
import java.io.IOException;
import java.util.Arrays;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.Parser;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** The interactive prompt, with line editing and a history. */
public record SqlShell(SqlRunner runner, Output output) {
  private static final String HELP =
      """
      End a statement with ; to run it. Ctrl-C cancels it, and Ctrl-D leaves.
        \\d               list the tables
        \\d TABLE         list a table's columns
        \\format FORMAT   table, csv, json or ndjson
        \\set KEY VALUE   set a context key, such as: \\set sqlTimeZone Europe/Berlin
        \\q               leave\
      """;

  public void run() {
    try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
      terminal.handle(Terminal.Signal.INT, _ -> runner.cancel());
      LineReader lines =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .parser(SqlShell::requireWhole)
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .variable(LineReader.SECONDARY_PROMPT_PATTERN, "   ... ")
              .variable(LineReader.HISTORY_FILE, Disk.stateFile("sql-history"))
              .build();
      output.note("Type \\? for help.");
      for (String text = read(lines); !text.matches("\\\\q|(quit|exit);?"); text = read(lines)) {
        obey(text);
      }
    } catch (IOException e) {
      throw VarveException.badInput("Cannot use the terminal: " + e);
    }
  }

  private static ParsedLine requireWhole(String text, int cursor, Parser.ParseContext context) {
    if (context == Parser.ParseContext.ACCEPT_LINE
        && !text.strip().matches("\\\\.*|quit|exit")
        && !Statements.split(text).finished()) {
      throw new EOFError(-1, cursor, "no semicolon yet");
    }
    return new DefaultParser().escapeChars(null).parse(text, cursor, Parser.ParseContext.COMPLETE);
  }

  private static String read(LineReader lines) {
    try {
      return lines.readLine("varve> ").strip();
    } catch (UserInterruptException _) {
      return "";
    } catch (EndOfFileException _) {
      return "\\q";
    }
  }

  private void obey(String text) {
    try {
      if (text.contains("\uFFFD")) {
        output.note(
            "Error: the terminal sent bytes that its locale cannot decode. Set LC_ALL to match");
      } else if (text.startsWith("\\")) {
        command(text.replaceFirst(";$", "").split("\\s+", 3));
      } else {
        runner.runAll(text);
      }
    } catch (VarveException failure) {
      output.note("Error: " + failure.getMessage());
    }
  }

  private void command(String[] words) {
    switch (words[0] + " " + (words.length - 1)) {
      case "\\d 0" ->
          runner.runAll(
              "SELECT TABLE_NAME FROM INFORMATION_SCHEMA.TABLES WHERE TABLE_SCHEMA = 'druid' ORDER BY 1");
      case "\\d 1" ->
          runner.runAll(
              "SELECT COLUMN_NAME, DATA_TYPE FROM INFORMATION_SCHEMA.COLUMNS WHERE TABLE_NAME = '"
                  + words[1].replace("'", "''")
                  + "' ORDER BY ORDINAL_POSITION");
      case "\\format 1" ->
          Arrays.stream(SqlRunner.Format.values())
              .filter(format -> format.name().equalsIgnoreCase(words[1]))
              .findAny()
              .ifPresentOrElse(runner::use, () -> output.note(HELP));
      case "\\set 2" -> runner.set(words[1], words[2]);
      default -> output.note(HELP);
    }
  }
}
