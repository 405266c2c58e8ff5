package io.varve.router.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Tenant;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CompoundPermitsTest {
  @Test
  void aGreedyTenantLeavesTheOtherPlacesFree() {
    CompoundPermits permits = new CompoundPermits();
    Tenant greedy = new Tenant("greedy", Map.of());
    Tenant other = new Tenant("other", Map.of());
    for (int i = 0; i < CompoundPermits.MAX_OF_TENANT; i++) {
      permits.acquire(greedy);
    }
    assertThatThrownBy(() -> permits.acquire(greedy)).hasMessageContaining("Too many");

    permits.acquire(other);
    permits.release(greedy);
    permits.acquire(greedy);
    for (int i = CompoundPermits.MAX_OF_TENANT + 1; i < CompoundPermits.MAX; i++) {
      permits.acquire(null);
    }
    assertThatThrownBy(() -> permits.acquire(other)).hasMessageContaining("Too many");
  }
}
