package io.spinecut.bench;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.spinecut.query.Query;
import org.junit.jupiter.api.Test;

/** It stands in this module, which depends on all the others. */
class LayoutTest {
  private static final JavaClasses PROJECT =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.spinecut");

  @Test
  void noPackagesDependOnEachOther() {
    assertThat(PROJECT.contain(Query.class)).as("other modules are seen").isTrue();
    slices().matching("io.spinecut.(**)").should().beFreeOfCycles().check(PROJECT);
  }
}
