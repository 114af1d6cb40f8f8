package dev.piton.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.piton.systemtests.harness.Distribution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Maven's dependencies are transitive, so they allow more than the architecture does. */
class ModuleDependencyTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.piton");

  @ParameterizedTest
  @CsvSource({
    "model, ''",
    "io, ''",
    "api, model",
    "query, model api",
    "merge, model api query",
    "search, io model api query",
    "client, model api",
    "pack, io model",
    "bucket, io",
    "s3, bucket",
    "consensus, io",
    "config, io model",
    "security, io model api config",
    "store, io bucket model api pack query consensus",
    "cache, io model api query",
    "mount, model api",
    "workspace, model api query merge",
    "git, model api query",
    "remote, model api query merge git",
    "server, io bucket model api remote query merge search client consensus store cache security config",
    "cluster, io model api client security config",
    "cli, io bucket model api query merge client consensus store cache security config server workspace mount git cluster",
    "mcp, model api query client cli.framework",
    "sim, io model api query client cache workspace git cluster security config cli.framework",
  })
  void moduleUsesOnlyAllowedModules(String module, String allowedModules) {
    String[] allowedPackages = getPackages(module + " " + allowedModules);
    noClasses()
        .that()
        .resideInAPackage(getPackage(module))
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.piton..").and(not(resideInAnyPackage(allowedPackages))))
        .check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource({
    "com.alipay.., consensus.jraft",
    "software.amazon.., s3",
    "picocli.., cli sim.command",
    "io.modelcontextprotocol.., mcp",
    "org.eclipse.jetty.server.., server"
  })
  void libraryStaysBehindItsModule(String libraryPackage, String modules) {
    noClasses()
        .that()
        .resideOutsideOfPackages(getPackages(modules))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(libraryPackage)
        .check(CLASSES);
  }

  /** A defect in the product must not be able to hide itself in the model that checks it. */
  @Test
  void checkerAndWorkloadUseNoProductClass() {
    noClasses()
        .that(
            resideInAnyPackage(
                    getPackages(
                        "sim.trace sim.generate sim.history sim.order sim.check sim.report sim.html"))
                .or(resideInAPackage("dev.piton.sim")))
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.piton..").and(not(resideInAPackage(getPackage("sim")))))
        .check(CLASSES);
  }

  /** Query code changes freely, and replicas of two releases must apply an entry alike. */
  @Test
  void replicatedStateUsesNoQueryCode() {
    noClasses()
        .that(resideInAnyPackage(getPackages("store.entry store.replication store.storage")))
        .and()
        .haveNameNotMatching(".*[.](BlameTable|DraftSearch)([$].*)?")
        .should()
        .dependOnClassesThat()
        .resideInAPackage(getPackage("query"))
        .check(CLASSES);
  }

  /** The exceptions configure or repair RocksDB's files, and the verifier names the column. */
  @Test
  void objectsAreReadThroughTheirStore() {
    noClasses()
        .that()
        .haveNameNotMatching(
            ".*[.](ObjectStore|Column|Database|DatabaseOptions|DatabaseMerge|ObjectSalvage|CheckpointFiles|ObjectVerifier)([$].*)?")
        .should()
        .accessField("dev.piton.store.storage.Column", "OBJECTS")
        .check(CLASSES);
  }

  @Test
  void simulatorIsNotOnTheProductClassPath() throws IOException {
    try (JarFile jar =
        new JarFile(Distribution.getCheckout().resolve("target/piton/lib/piton.jar").toFile())) {
      assertThat(jar.getManifest().getMainAttributes().getValue("Class-Path"))
          .contains("piton-server")
          .doesNotContain("piton-sim", "mcp", "reactor");
      assertThat(jar.stream()).noneMatch(entry -> entry.getName().contains("/sim/"));
    }
  }

  @Test
  void packagesFormNoCycle() {
    slices().matching("dev.piton.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"modules", "tools"})
  void everyPackageHasADescription(String rootDirectory) throws IOException {
    List<Path> sourceFiles = new ArrayList<>();
    try (Stream<Path> modules = Files.list(Distribution.getCheckout().resolve(rootDirectory))) {
      for (Path sourceRoot :
          modules
              .map(module -> module.resolve("src/main/java"))
              .filter(Files::isDirectory)
              .toList()) {
        try (Stream<Path> files = Files.walk(sourceRoot)) {
          files.filter(Files::isRegularFile).forEach(sourceFiles::add);
        }
      }
    }
    assertThat(
            sourceFiles.stream().map(file -> file.resolveSibling("package-info.java")).distinct())
        .isNotEmpty()
        .allSatisfy(packageInfo -> assertThat(packageInfo).content().startsWith("/**"));
  }

  @Test
  void modelUsesNoFilesOrSockets() {
    noClasses()
        .that()
        .resideInAPackage(getPackage("model"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "java.net..")
        .check(CLASSES);
  }

  /** In the daemon, the process's streams and environment are not the caller's. */
  @Test
  void codeThatRunsInTheDaemonUsesNoProcessState() {
    noClasses()
        .that(
            resideInAnyPackage(
                getPackage("cli"),
                getPackage("workspace"),
                getPackage("query"),
                getPackage("merge")))
        .and()
        .doNotHaveFullyQualifiedName("dev.piton.cli.Main")
        .should()
        .accessField(System.class, "in")
        .orShould()
        .accessField(System.class, "out")
        .orShould()
        .accessField(System.class, "err")
        .orShould()
        .callMethod(System.class, "getenv")
        .orShould()
        .callMethod(System.class, "getenv", String.class)
        .orShould()
        .callMethod(System.class, "exit", int.class)
        .check(CLASSES);
  }

  private static String[] getPackages(String modules) {
    return Stream.of(modules.strip().split(" ", -1))
        .map(ModuleDependencyTest::getPackage)
        .toArray(String[]::new);
  }

  private static String getPackage(String module) {
    return "dev.piton." + module + "..";
  }
}
