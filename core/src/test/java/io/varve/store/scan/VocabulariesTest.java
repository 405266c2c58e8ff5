package io.varve.store.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VirtualLoop;
import io.varve.query.exec.kernel.Vocabulary;
import io.varve.segment.column.Dictionary;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class VocabulariesTest {
  private final VirtualLoop clock = new VirtualLoop();
  private final Vocabularies vocabularies = new Vocabularies(clock, 1 << 20);

  @Test
  void aColumnWithTooManyStringsRestsAndLeavesItsRoomToOthers() {
    Vocabulary few = vocabularies.of(1, 1);
    Vocabulary many = vocabularies.of(1, 2);

    assertThatThrownBy(() -> add(many, 100_000)).isInstanceOf(Vocabulary.Full.class);
    add(few, 2_000);

    clock.run(Vocabularies.REST.dividedBy(2).toMillis());
    assertThat(vocabularies.of(1, 2)).isNull();
    assertThat(vocabularies.of(1, 1)).isSameAs(few);
    clock.run(Vocabularies.REST.dividedBy(2).toMillis());
    assertThat(vocabularies.of(1, 2).id()).isNotIn(few.id(), many.id());
    assertThat(vocabularies.of(1, 1)).isSameAs(few);
  }

  @Test
  void aDictionaryThatTwoColumnsShareIsTranslatedForOneAtATime() {
    Dictionary shared = Dictionary.of("yes", "no");
    vocabularies.of(1, 1).translate(shared)[0] = 7;

    assertThat(vocabularies.of(1, 1).translationOf(shared)).containsExactly(7, 0);
    assertThat(vocabularies.of(2, 1).translationOf(shared)).isNull();
    assertThat(vocabularies.of(2, 1).translate(shared)).containsExactly(0, 0);
  }

  @Test
  void threadsAgreeOnEveryId() {
    Vocabulary words = vocabularies.of(1, 1);
    IntStream.range(0, 40_000)
        .parallel()
        .forEach(i -> assertThat(words.text(words.idOf("w" + i % 999))).isEqualTo("w" + i % 999));
    assertThat(words.size()).isEqualTo(1_000);
  }

  private static void add(Vocabulary vocabulary, int strings) {
    IntStream.range(0, strings).forEach(i -> vocabulary.idOf("word " + i));
  }
}
