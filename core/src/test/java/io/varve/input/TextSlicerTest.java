package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** However a file is sliced, it reads as it does whole. */
class TextSlicerTest {
  private static final String[] CELLS = {
    "a", "", "5\" nail", "\"\"", "\"x\ny\"", "\"\"\"\r\n,\"\"\"", "\"é\r\"", "it\"s\""
  };

  @ParameterizedTest
  @CsvSource({"',', LF", "', ', CRLF", "';', CR"})
  void csvIsCutOnlyBetweenRows(String separator, String ends) throws IOException {
    String end = ends.replace("CR", "\r").replace("LF", "\n");
    Random random = new Random(1);
    StringBuilder text = new StringBuilder("ts" + separator + "name" + end);
    for (int row = 0; row < 30_000; row++) {
      text.append(row).append(separator).append(CELLS[random.nextInt(CELLS.length)]).append(end);
    }

    assertThat(sliced(text.toString())).isEqualTo(Inputs.csv(text.toString()));
    String bad = text + "now" + separator + "a";
    assertThatThrownBy(() -> sliced(bad))
        .hasMessage(catchThrowable(() -> Inputs.csv(bad)).getMessage());
  }

  private static List<List<Object>> sliced(String csv) throws IOException {
    var text = new BufferedInputStream(new ByteArrayInputStream(csv.getBytes(UTF_8)));
    var request = new InputLayout.Request(Inputs.SCHEMA, Provenance.UNSAID, null, false);
    TextInput input = TextInput.ofCsv(text, request, Partitions.NONE);
    TextSlicer slicer = new TextSlicer(text, input.csv(), 7, BatchReader.MAX_ROW_BYTES);
    RowAssembler row = new RowAssembler(Inputs.SCHEMA, TimeWindow.ANY);
    for (TextSlicer.Slice slice = slicer.next(); slice != null; slice = slicer.next()) {
      assertThat(slice.text()).hasSizeLessThan(200);
      input.read(
          new ByteArrayInputStream(slice.text()),
          slice.firstLine(),
          BatchReader.MAX_ROW_BYTES,
          row);
      row.discard();
    }
    return Inputs.cells(row.finish());
  }
}
