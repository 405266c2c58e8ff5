package io.varve.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Tenant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class SharesTest {
  private static final int CAPACITY = 1 << 20;
  private static final Grant WRITER = new Grant("writer", Access.WRITE, null);

  private final Shares shares = new Shares(CAPACITY);

  private static Grant tenant(int number) {
    return new Grant("t" + number, Access.TENANT, new Tenant("t" + number, Map.of()));
  }

  private void fill(Grant grant) {
    for (int size = CAPACITY / 16; size > 0; ) {
      size /= shares.open(grant).growTo(size) ? 1 : 2;
    }
  }

  @Test
  void greedyCallersLeaveRoomForTheNext() {
    fill(WRITER);
    for (int i = 0; i < 10; i++) {
      fill(tenant(i));
    }
    assertThat(shares.open(tenant(10)).growTo(1_000)).isTrue();
  }

  @Test
  void aWritersOnlyBatchMayBeTheWholeBudget() {
    assertThat(shares.open(WRITER).growTo(CAPACITY)).isTrue();
  }

  @Test
  void withoutTokensTheOnlyCallerHasAll() {
    fill(Tokens.ANYBODY);
    assertThat(shares.held()).isEqualTo(CAPACITY);
  }

  @Test
  void atMostOneHoldingLiesOutsideTheBudgetAndAllComesBack() {
    var random = new Random(1);
    List<Shares.Holding> open = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      Shares.Holding holding = shares.open(i % 5 == 0 ? WRITER : tenant(random.nextInt(4)));
      int size = 1 + random.nextInt(CAPACITY >> random.nextInt(8));
      if (random.nextBoolean() ? holding.take(size) : holding.growTo(size)) {
        open.add(holding);
      } else if (!open.isEmpty()) {
        open.remove(random.nextInt(open.size())).close();
      }
      assertThat(shares.held()).isLessThanOrEqualTo(2L * CAPACITY);
    }
    open.forEach(Shares.Holding::close);
    assertThat(shares.held()).isZero();
    assertThat(shares.open(tenant(0)).take(2L * CAPACITY)).isTrue();
    assertThat(shares.open(tenant(1)).take(2L * CAPACITY)).isFalse();
  }
}
