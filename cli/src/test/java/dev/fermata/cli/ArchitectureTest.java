package dev.fermata.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the direction of dependencies, and that the core uses no threads, I/O or clock. */
class ArchitectureTest {
  private static final JavaClasses FERMATA =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("/schema/"))
          .importPackages("dev.fermata");

  private static final String[] DETERMINISTIC = {
    "dev.fermata.values..",
    "dev.fermata.core..",
    "dev.fermata.triggers..",
    "dev.fermata.lane..",
    "dev.fermata.replication..",
    "dev.fermata.warmup.."
  };

  @ParameterizedTest(name = "{0} uses only {1}")
  @CsvSource({
    "api,           ''",
    "values,        api",
    "continuations, ''",
    "core,          api values continuations",
    "triggers,      core",
    "lane,          core triggers",
    "memory,        core lane",
    "replication,   core.port",
    "warmup,        api core lane memory replication",
    "http,          ''",
    "node,          continuations core triggers lane replication warmup http",
    "client,        api values",
    "testkit,       api continuations core triggers lane memory",
    "examples,      api",
    "mirror,        client",
    "stubs,         http client",
    "verification,  api continuations core triggers lane memory replication http node client examples stubs",
    "benchmarks,    api core http node client examples stubs verification",
  })
  void eachModuleUsesOnlyThoseAboveIt(String module, String allowed) {
    var own = "dev.fermata." + module + "..";
    var others =
        Stream.of(allowed.split(" "))
            .filter(name -> !name.isEmpty())
            .map(name -> "dev.fermata." + name + "..");
    var permitted = Stream.concat(Stream.of(own), others).toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(own)
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.fermata..").and(not(resideInAnyPackage(permitted))))
        .check(FERMATA);
  }

  /** Maven keeps a module from using one above it. This keeps each package in its module. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "base, schema port tuple service, ''",
    "interpreter, workflow, port schema service tuple",
    "rpc, rpc admission view, port schema service tuple",
    "control, control, admission port rpc schema service tuple view",
    "space, space snapshot feed, admission port rpc schema service tuple view",
    "backup, backup archive, admission port rpc schema service tuple view",
    "home, home commit, admission port rpc schema service tuple view workflow",
    "worker, worker sandbox program, admission archive backup commit feed home port rpc schema service snapshot space tuple view workflow",
    "core, shard cluster frontend inspect migration, admission archive backup commit control feed home port program rpc sandbox schema service snapshot space tuple view worker workflow",
  })
  void eachModuleOfTheProtocolsHasItsOwnPackages(String module, String own, String usable) {
    classes()
        .that(
            DescribedPredicate.<JavaClass>describe(
                "are in " + module,
                type ->
                    type.getSource()
                        .orElseThrow()
                        .getUri()
                        .toString()
                        .matches(".*/(fermata-%1$s-\\d[^/]*|%1$s/target)/.*".formatted(module))))
        .should()
        .resideInAnyPackage(protocolPackages(own))
        .andShould()
        .onlyDependOnClassesThat(
            not(resideInAPackage("dev.fermata.core.."))
                .or(resideInAnyPackage(protocolPackages(own + " " + usable))))
        .check(FERMATA);
  }

  private static String[] protocolPackages(String names) {
    return Stream.of(names.split(" "))
        .map(it -> "dev.fermata.core." + it + "..")
        .toArray(String[]::new);
  }

  /** So a new route cannot forget its namespace. A reply's token names its own. */
  @Test
  void routesReachTheClusterOnlyThroughTheirTenant() {
    var storedNames =
        ".*\\.((ClientService|MessageSender|Inspector|Migrator)(\\$\\w+)?\\.\\w+|Admin\\.(deploy|grant|fromCurrentView)|Triggers\\.in)\\(.*";
    noClasses()
        .that()
        .resideInAPackage("dev.fermata.node.gateway")
        .and()
        .haveNameNotMatching(".*\\.(Tenant(\\$\\w+)?|Gateway|ReplyRoutes)")
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "it reaches any namespace",
                access -> access.getTarget().getFullName().matches(storedNames)))
        .check(FERMATA);
  }

  @Test
  void packagesFormNoCycles() {
    slices().matching("dev.fermata.(**)").should().beFreeOfCycles().check(FERMATA);
  }

  @Test
  void theProtocolsHaveNoThreadSocketOrFile() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            String.join(
                "|",
                "java\\.lang\\.(Thread|Process|ProcessBuilder)",
                "java\\.util\\.(Timer|concurrent\\.(Executors|ForkJoinPool|\\w*ExecutorService))",
                "java\\.io\\.(File\\w*|RandomAccessFile)",
                "java\\.nio\\.(file|channels)\\..*",
                "java\\.net\\.(\\w*Socket\\w*|InetAddress|URL\\w*Connection|http\\..*)",
                "(io\\.netty|io\\.vertx|org\\.rocksdb)\\..*"))
        .check(FERMATA);
  }

  @Test
  void theProtocolsTakeTimeAndRandomnessFromTheirLoop() {
    var forbidden =
        String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(\\)",
            "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
            "java\\.lang\\.Math\\.random\\(\\)",
            "java\\.util\\.UUID\\.randomUUID\\(\\)",
            "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
            "java\\.(security\\.SecureRandom|util\\.concurrent\\.ThreadLocalRandom)\\..*");
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC)
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "it is a clock or a source of chance",
                access -> access.getTarget().getFullName().matches(forbidden)))
        .check(FERMATA);
  }
}
