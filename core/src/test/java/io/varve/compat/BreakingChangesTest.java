package io.varve.compat;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Freezes a small protocol as version 4, and changes it in each way that a developer might. */
final class BreakingChangesTest {
  private static final String RELEASED =
      """
      package io.varve.fixture;

      import static com.fasterxml.jackson.annotation.JsonInclude.Include.*;
      import com.fasterxml.jackson.annotation.*;
      import io.netty.buffer.ByteBuf;
      import io.varve.base.Since;
      import io.varve.rpc.*;
      import java.util.List;

      class Api {
        static final Method<Poll, Status> POLL =
            new Method<>("poll", Codec.of(Poll::write, Poll::read), Codec.of(Status.class));
        /*calls*/

        enum Mode { HELD, NOW }

        record Status(String name, Mode mode) {}

        record Poll(long after, long until) {
          void write(ByteBuf out) { out.writeByte(1).writeLong(after).writeLong(until); }
          static Poll read(ByteBuf in) { return new Poll(in.skipBytes(1).readLong(), in.readLong()); }
          /*layouts*/
        }

        @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
        sealed interface Command {}
        record Put(List<Column> columns, Span span) implements Command {}
        /*commands*/

        static class SpanPacker {
          long[] numbersOf(Span span) { return new long[] {span.from(), span.to()}; }
        }

        record Column(String title) {}

        @JsonFormat(shape = JsonFormat.Shape.ARRAY)
        record Span(long from, long to) {}
      }
      """;

  private static final Set<String> FROZEN = new TreeSet<>();

  @BeforeAll
  static void freeze(@TempDir Path dir) throws Exception {
    FROZEN.addAll(Fact.linesOf(factsOf(RELEASED, dir)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "poll"             | "ask"                                                   | gone: call poll
          /*calls*/          | static Method<Mode, Mode> M = Method.of("m", Mode.class, Mode.class); | needs @Since(5)
          String name        | String label                                            | gone: field
          String name        | long name                                               | gone: field
          String name        | @JsonProperty("n") String name                          | gone: field
          HELD, NOW          | NOW, HELD                                               | gone: constant
          HELD, NOW          | HELD, NOW, SOON                                         | needs @Since(5)
          SIMPLE_NAME        | CLASS                                                   | gone: type
          /*commands*/       | record Drop() implements Command {}                     | needs @Since(5)
          /*commands*/       | @Since(4) record Drop() implements Command {}           | needs @Since(5)
          String title       | String title, @JsonInclude(NON_NULL) String path        | needs @Since(5)
          String title       | String title, @Since(5) String path                     | NON_NULL
          String title       | String title, @Since(5) @JsonInclude(NON_NULL) int size | NON_DEFAULT
          long from, long to | long to, long from                                      | gone: field
          long from, long to | long from, long to, @Since(5) long step                 | by position
          writeLong(until)   | writeLongLE(until)                                      | gone: layout
          writeLong(until)   | writeLong(until).writeInt(0)                            | gone: layout
          writeByte(1)       | writeByte(2)                                            | gone: layout
          (after).writeLong(until) | (until).writeLong(after)                          | gone: layout
          in.readLong())     | Wire.readVarLong(in))                                   | gone: layout
          span.to()          | span.to() - span.from()                                 | gone: code
          String name        | String name, long uptime                                |
          String name, Mode mode | Mode mode, String name                              |
          HELD, NOW          | HELD, NOW, @Since(5) SOON                               |
          /*commands*/       | @Since(5) record Drop(String what) implements Command {} |
          String title       | String title, @Since(5) @JsonInclude(NON_NULL) String path |
          /*layouts*/        | void write5(ByteBuf out) { out.writeInt(7); }           |
          /*calls*/          | @Since(5) static Method<Mode, Mode> M = Method.of("m", Mode.class, Mode.class); |
          """)
  void aChangeIsReportedIfItWouldBreakAMixedCluster(
      String before, String after, @Nullable String report, @TempDir Path dir) throws Exception {
    assertThat(RELEASED).containsOnlyOnce(before);

    List<String> breaks = Fact.breaks(FROZEN, 4, factsOf(RELEASED.replace(before, after), dir));

    if (report == null) {
      assertThat(breaks).isEmpty();
    } else {
      assertThat(breaks).first().asString().contains(report);
    }
  }

  private static List<Fact> factsOf(String source, Path dir)
      throws IOException, ClassNotFoundException {
    Path file = Files.writeString(dir.resolve("Api.java"), source);
    String classPath = System.getProperty("java.class.path");
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-d",
                    dir.toString(),
                    "-cp",
                    classPath,
                    file.toString()))
        .isZero();
    try (var loader = new URLClassLoader(new URL[] {dir.toUri().toURL()})) {
      Class<?> api = loader.loadClass("io.varve.fixture.Api");
      List<Fact> facts =
          new ArrayList<>(
              Shapes.of(List.of(loader.loadClass(api.getName() + "$Command")), List.of(api)));
      List.of(api.getNestMembers()).forEach(type -> facts.addAll(Layouts.of(type)));
      return facts;
    }
  }
}
