package io.varve;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A package may use those in earlier rows, and none beside or after it. */
final class PackageOrderTest {
  private static final List<Set<String>> ORDER =
      List.of(
          Set.of("base"),
          Set.of("schema", "transport"),
          Set.of("objects", "rpc", "http", "values"),
          Set.of("segment"),
          Set.of("timeline"),
          Set.of("query"),
          Set.of("input"),
          Set.of("cluster", "output"),
          Set.of("meta", "writer", "store", "router", "worker", "client"),
          Set.of("cli"));

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("/test-classes/"))
          .importPackages("io.varve");

  @Test
  void dependenciesPointOneWay() {
    List<String> backwards =
        PRODUCT.stream()
            .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
            .filter(use -> use.getTargetClass().getPackageName().startsWith("io.varve."))
            .filter(use -> !mayUse(top(use.getOriginClass()), top(use.getTargetClass())))
            .map(Dependency::getDescription)
            .toList();

    assertThat(PRODUCT).isNotEmpty();
    assertThat(backwards).isEmpty();
  }

  @Test
  void subpackagesHaveNoCycles() {
    slices().matching("io.varve.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void siblingSubpackagesHaveNoCycles() {
    slices().matching("io.varve.(*).(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  /** Their classes are public only so that the packages beside them can use them. */
  @ParameterizedTest
  @CsvSource({"segment, format", "segment, sort", "query.sql, bind"})
  void innerPartsStayWithinTheirParent(String parent, String part) {
    classes()
        .that()
        .resideInAPackage("io.varve." + parent + "." + part)
        .should()
        .onlyHaveDependentClassesThat()
        .resideInAPackage("io.varve." + parent + "..")
        .check(PRODUCT);
  }

  private static boolean mayUse(String user, String used) {
    return user.equals(used) || row(used) < row(user);
  }

  private static int row(String name) {
    return IntStream.range(0, ORDER.size())
        .filter(row -> ORDER.get(row).contains(name))
        .findAny()
        .orElseThrow(() -> new AssertionError("Give the package " + name + " a place in ORDER"));
  }

  private static String top(JavaClass type) {
    return type.getPackageName().split("\\.", -1)[2];
  }
}
