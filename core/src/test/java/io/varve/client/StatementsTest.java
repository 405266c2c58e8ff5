package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementsTest {
  @Test
  void onlySemicolonsOutsideQuotesAndCommentsSplit() {
    Statements split =
        Statements.split("SELECT 'a;''b' AS \"c;\" /* ; */;; -- it's; over\nSELECT 2; -- end");
    assertThat(split.all())
        .containsExactly("SELECT 'a;''b' AS \"c;\" /* ; */", "-- it's; over\nSELECT 2");
    assertThat(split.finished()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "SELECT ';", "SELECT 1 /* ;", "SELECT 1 -- ;"})
  void anOpenStatementIsNotFinished(String text) {
    assertThat(Statements.split(text)).isEqualTo(new Statements(List.of(text), false));
  }

  @Test
  void nothingRunsThatIsInsideANestedComment() {
    String opened = "SELECT 1; /* Not yet:\n/* the old rows */ DELETE FROM t WHERE a = 1;\n";

    assertThat(Statements.split(opened + "*/ SELECT /* /* ' */ */ 2;").all())
        .containsExactly("SELECT 1", "SELECT               2");
    assertThat(Statements.split(opened).finished()).as("while the shell waits for lines").isFalse();
  }

  @Test
  void aPathInACommentOpensNoOther() {
    assertThat(Statements.split("/* from in/*.csv */ SELECT 1; /* next */ SELECT 2").all())
        .containsExactly("/* from in/*.csv */ SELECT 1", "/* next */ SELECT 2");
  }

  @Test
  void aPatternOfFilesInACommentChangesNothingThatRuns() {
    assertPathIsIgnored("in/*.csv");
    assertThat(Statements.split("/* from in/*.csv */ SELECT 1;").finished()).isTrue();
  }

  @Test
  @KnownBug(id = "N4803", failsWith = "a block that is commented out")
  void norDoesOneWithoutAnExtension() {
    assertPathIsIgnored("in/*");
  }

  private static void assertPathIsIgnored(String path) {
    String comment = "/* from " + path + " */ ";
    assertThat(Statements.split("/* off " + comment + "DELETE FROM t; */ SELECT 1").all())
        .as("a block that is commented out")
        .containsExactly("SELECT 1");
    assertThat(Statements.split(comment + "SELECT 1; -- strips .*/\nSELECT 2").all()).hasSize(2);
  }

  @Test
  void aCommentEndsAtACarriageReturnAsItDoesOnTheRouter() {
    assertThat(Statements.split("-- one\rSELECT 1; -- two\rSELECT 2").all()).hasSize(2);
    assertThat(Statements.isWrite("-- fix\rDELETE FROM t WHERE a = 1")).isTrue();
  }

  @Test
  void aReplaceIsKnownByItsFirstWord() {
    assertThat(Statements.isWrite("-- fix\n replace INTO t")).isTrue();
    assertThat(Statements.isWrite("DELETE FROM t WHERE a = 1")).isTrue();
    assertThat(Statements.isWrite("update/* all */t SET a = 1")).isTrue();
    assertThat(Statements.isWrite("SELECT REPLACE (a, 'b', 'c')")).isFalse();
  }
}
