package io.varve;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.annotation.Testable;

final class AllRacesTest {
  private static final int RACES = 40;
  private static final Pattern NAMED = Pattern.compile("r(\\d\\d)[_A-Z].*");

  @Test
  void everyRaceHasATestNamedAfterIt() {
    List<Integer> tested =
        new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.ONLY_INCLUDE_TESTS)
                .importPackages("io.varve")
                .stream()
                .filter(type -> !type.isAnnotatedWith(Disabled.class))
                .flatMap(type -> type.getMethods().stream())
                .filter(method ->
                    method.isMetaAnnotatedWith(Testable.class)
                        && !method.isAnnotatedWith(Disabled.class))
                .map(JavaMethod::getName)
                .map(NAMED::matcher)
                .filter(Matcher::matches)
                .map(name -> Integer.valueOf(name.group(1)))
                .toList();

    assertThat(tested).hasSameElementsAs(IntStream.rangeClosed(1, RACES).boxed().toList());
  }
}
