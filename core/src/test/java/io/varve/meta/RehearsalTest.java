package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void theCatalogAcceptsEveryStep() {
    assertThatNoException().isThrownBy(CatalogWarmUp::run);
  }
}
