package io.varve.query.exec.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.segment.column.Utf8List;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LikePatternTest {
  private static final List<String> LETTERS = List.of("a", "b", "`", "\0", "é", "本", "😀");

  private final Random random = new Random(1);

  @Test
  void bytesMatchAsARegularExpressionDoes() {
    Utf8List texts = new Utf8List();
    for (int i = 0; i < 300; i++) {
      texts.add(letters(30));
    }
    for (int round = 0; round < 1000; round++) {
      String source =
          wildcard() + letters(4) + wildcard() + (round % 2 == 0 ? "" : letters(2) + wildcard());
      LikePattern pattern = new LikePattern(source, null, () -> {});
      String regex = source.replace("_", ".").replace("%", ".*");
      for (int i = 0; i < texts.size(); i++) {
        assertThat(pattern.matches(texts, i))
            .as("%s LIKE %s", texts.get(i), source)
            .isEqualTo(texts.get(i).matches(regex));
      }
    }
  }

  private String wildcard() {
    return List.of("%", "%", "%", "_", "").get(random.nextInt(5));
  }

  private String letters(int most) {
    StringBuilder text = new StringBuilder();
    for (int left = random.nextInt(most + 1); left > 0; left--) {
      text.append(LETTERS.get(random.nextInt(LETTERS.size())));
    }
    return text.toString();
  }
}
