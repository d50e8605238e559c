package custody.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What each module may depend on. */
class ModuleRulesTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("custody");

  private static final String[] PURE = {"custody.core..", "custody.lineage.."};

  private static final List<String> MODULES =
      List.of(
          "api lineage transport keys core replication server client promises simulator drill cli"
              .split(" "));

  @ParameterizedTest(name = "{0} uses only [{1}]")
  @CsvSource({
    "api,         ''",
    "lineage,     api",
    "core,        api lineage",
    "replication, ''",
    "transport,   api lineage",
    "keys,        api lineage transport",
    "client,      api lineage transport",
    "server,      api lineage transport keys core replication",
    "promises,    ''",
    "simulator,   api lineage core client promises",
    "drill,       api lineage transport keys client promises",
  })
  void aModuleUsesOnlyThoseBelowIt(String module, String allowed) {
    var forbidden = new ArrayList<>(MODULES);
    forbidden.remove(module);
    forbidden.removeAll(List.of(allowed.split(" ")));
    noClasses()
        .that()
        .resideInAPackage(packageOf(module))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            forbidden.stream().map(ModuleRulesTest::packageOf).toArray(String[]::new))
        .allowEmptyShould(true)
        .check(PRODUCT);
  }

  @Test
  void theRulesUseNoSocketsFilesThreadsOrRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(PURE)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            String.join(
                "|",
                "io\\.grpc\\..*",
                "java\\.net\\..*",
                "java\\.nio\\.(channels|file)\\..*",
                "java\\.lang\\.Thread(\\$.*)?",
                "java\\.util\\.Timer",
                "java\\.util\\.concurrent\\..*(Executor|ForkJoin).*",
                "java\\.time\\.(Clock|InstantSource)",
                "java\\..*Random.*"))
        .allowEmptyShould(true)
        .check(PRODUCT);
  }

  @Test
  void theRulesAskForNoTimeChanceOrParallelism() {
    Set<String> impure =
        Set.of(
            "currentTimeMillis",
            "nanoTime",
            "now",
            "random",
            "randomUUID",
            "shuffle",
            "parallel",
            "parallelStream");
    noClasses()
        .that()
        .resideInAnyPackage(PURE)
        .should()
        .accessTargetWhere(
            describe(
                "is one of the JDK's " + impure,
                (JavaAccess<?> access) ->
                    access.getTargetOwner().getName().startsWith("java.")
                        && impure.contains(access.getName())))
        .allowEmptyShould(true)
        .check(PRODUCT);
  }

  private static String packageOf(String module) {
    return "custody." + module + "..";
  }
}
