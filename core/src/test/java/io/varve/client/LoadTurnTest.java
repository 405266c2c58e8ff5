package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class LoadTurnTest {
  /** The owners of one producer's batches. */
  private static final class Table implements LoadTurn.Producers {
    final List<String> owners = new ArrayList<>(List.of("first"));
    int filesAhead;

    /** Each time that it is asked, one file has given the turn back and the next has taken it. */
    @Override
    public long nextSeq(String producer) {
      if (filesAhead > 0) {
        owners.add(owners.getLast());
        if (--filesAhead > 0) {
          owners.add("file " + filesAhead);
        }
      }
      return owners.size();
    }

    @Override
    public boolean claim(String producer, long seq, String owner) {
      if (seq == owners.size()) {
        owners.add(owner);
      }
      return owners.get((int) seq).equals(owner);
    }
  }

  private final Table table = new Table();

  private LoadTurn turnOf(String file) {
    return new LoadTurn(table, "turn", List.of(file), Duration.ofMillis(300));
  }

  @Test
  void aFileWaitsForAsLongAsTheTurnMovesOn() {
    table.filesAhead = 8;

    assertThat(turnOf("last").take()).isTrue();
    assertThat(table.owners).hasSize(17).endsWith("last");
  }

  @Test
  void aLoadThatMayBePausedKeepsItsTurn() {
    assertThat(turnOf("its grown copy").take()).isFalse();
    assertThat(turnOf("first").take()).isTrue();
  }

  @Test
  @KnownBug(id = "N1608", failsWith = "beside a killed load")
  void aFileThatSharesOnlyItsFirstRowIsLoaded() {
    assertThat(turnOf("unrelated").take()).as("its turn beside a killed load").isTrue();
  }
}
