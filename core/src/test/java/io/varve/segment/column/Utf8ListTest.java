package io.varve.segment.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class Utf8ListTest {
  @Test
  void lengthsCountUtf16UnitsWhereverCharactersCrossWords() {
    List<String> characters = List.of("a", "\0", "é", "日", "\uFFFD", "😀");
    Random random = new Random(1);
    Utf8List list = new Utf8List();
    for (int index = 0; index < 2_000; index++) {
      StringBuilder text = new StringBuilder();
      random.ints(index % 20, 0, characters.size()).mapToObj(characters::get).forEach(text::append);
      list.add(text.toString());
    }

    for (int index = 0; index < list.size(); index++) {
      assertThat(list.utf16Length(index)).isEqualTo(list.get(index).length());
    }
  }
}
