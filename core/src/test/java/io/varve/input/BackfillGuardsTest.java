package io.varve.input;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

final class BackfillGuardsTest {
  @Test
  void aDamagedIntervalIsNotSaidToHaveRowsThatTheFilterWouldDrop() {
    LongSupplier damaged =
        () -> {
          throw new VarveException(ErrorCode.DAMAGED, "An object is damaged");
        };
    var guards = new BackfillGuards("t", Interval.ALL, damaged, BackfillGuards.Advice.COMMAND);

    assertThatThrownBy(() -> guards.requireNoneFiltered(damaged))
        .hasMessageContainingAll("cannot be read to check that", "--rows: events");
  }
}
