package dev.fermata.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.fermata.node.local.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the documents' commands on real nodes, compiles their code, and keeps them a manual. */
class DocumentsIT {
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final List<String> OF_THE_LAUNCHER =
      List.of("build", "check", "coverage", "dist", "format", "jdk", "lint", "publish", "test");
  private static final Pattern COMMAND =
      Pattern.compile("(?:^|[ (/])fermata ([a-z][^#|)>&;\n]*)", Pattern.MULTILINE);
  private static final Pattern WORD = Pattern.compile("'[^']*'|\"[^\"]*\"|\\S+");
  private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#]*)#?([^)]*)");
  private static final Pattern HASH =
      Pattern.compile("\\b(?!ed25519\\b)(?=\\w*[a-f])(?=\\w*\\d)[0-9a-f]{7,40}\\b");
  private static final List<String> RELEASES =
      List.of("d5e6845", "ed741bd2", "c80dc072", "5ddb48be", "804cb734", "3235b326");
  private static final Pattern NUMBER_OF_A_BUG_OR_FORMAT =
      Pattern.compile("(?i)\\b(bug|issue|format)s?\\s+(is\\s+)?(now\\s+)?#?\\d");
  private static final Path README = Block.ROOT.resolve("README.md");

  /** Stands in for the launcher. It builds nothing, and keeps off the default port. */
  private static final String LAUNCHER =
      """
      #!/usr/bin/env bash
      case $1 in
        jdk) echo "$JAVA_HOME"; exit ;;
        new | down | token | revoke) ;;
        up) set -- "$@" --port 0 --jvm-flag=-XX:TieredStopAtLevel=1 ;;
        restore | promote) set -- "$@" --port 0 ;;
        *) set -- "$@" --cluster "$(grep -om1 'http://[0-9.:]*' "$(ls -t ../*/cluster.json | head -1)")" ;;
      esac
      exec "$JAVA_HOME/bin/java" -XX:TieredStopAtLevel=1 -XX:+UseSerialGC dev.fermata.cli.Fermata "$@"
      """;

  /** Declares what the guide's fragments take for granted, and has room for its blocks. */
  private static final String SCAFFOLD =
      """
      import static org.junit.jupiter.api.Assertions.*;
      import dev.fermata.api.*;
      import dev.fermata.testkit.*;
      import java.time.*;
      import java.util.*;
      import org.junit.jupiter.api.Test;
      %s
      """;

  private static final String FRAGMENTS =
      """
      abstract class Fragments {
        record Job() {} record Seat() {} record Price() {} record Charge(Job buyer, Price price) {}
        String show; Channels<Seat> SEATS; Operation<Charge, Job> CHARGE;
        Flow flow; String queue; Job buyer; List<Job> suppliers;
        Channel<Job> left, right; Channels<Job> JOBS, CLOSED; Operation<Job, Job> CHECK, QUOTE;
        abstract void work(Job job);
        void all() { %s }
      }
      """;

  @TempDir private Path scratch;

  @AfterEach
  void killClusters() throws IOException {
    try (var folders = Files.list(scratch)) {
      folders.filter(LocalCluster::existsIn).forEach(dir -> LocalCluster.open(dir).close());
    }
  }

  @Test
  void theReadmeLeadsToAWorkflowOfOnesOwn() throws IOException {
    var output = follow("Your own workflow, in ten minutes");
    assertThat(output)
        .contains("BoxOffice.java:", "committed")
        .containsPattern("tosca.*\"ann\".*p1");
  }

  @Test
  void theGuideLeadsThroughABackupAndARestore() throws IOException {
    assertThat(follow("Backing up")).containsSubsequence("is restored", "i7").contains("100");
  }

  @Test
  void theGuideLeadsThroughAnArchiveAndAPromotion() throws IOException {
    assertThat(follow("A drill")).containsSubsequence("is fenced", "serves", "i7").contains("100");
  }

  @Test
  void theGuideDefinesOneTriggerOfEachKind() throws IOException {
    assertThat(follow("One of each")).containsPattern("every-second +schedule +paused");
  }

  @Test
  void theGuideTurnsTracingOn() throws IOException {
    assertThat(follow("Turn tracing on")).contains("n3");
  }

  @Test
  void theGuideRevokesAHolderAndFindsThatInTheAuditLog() throws IOException {
    assertThat(follow("Revoking")).containsPattern("\"holder\":\"shop\".*has been revoked");
  }

  @Test
  void everyOtherCommandHasTheOptionsThatItIsShownWith() throws IOException {
    for (var block : Block.in("sh")) {
      for (var found : COMMAND.matcher(block.text().replace("\\\n", "")).results().toList()) {
        var words =
            WORD.matcher(found.group(1))
                .results()
                .map(it -> it.group().replace("'", ""))
                .toArray(String[]::new);
        if (!OF_THE_LAUNCHER.contains(words[0])) {
          assertThatCode(() -> Fermata.commandLine().parseArgs(words))
              .as("%s in %s", found.group(), block.document())
              .doesNotThrowAnyException();
        }
      }
    }
  }

  @Test
  void theReadmeShowsTheTemplatesOwnCode() throws IOException {
    var source =
        Block.read(Block.ROOT.resolve("examples/template/src/main/java/tickets/BoxOffice.java"));
    assertThat(javaOf("README.md"))
        .isNotEmpty()
        .allSatisfy(code -> assertThat(source).containsIgnoringWhitespaces(code));
  }

  @Test
  void theGuidesCodeCompilesAndItsTestPasses() throws Exception {
    var blocks = javaOf("writing-workflows.md").toList();
    var statements = blocks.subList(1, blocks.size() - 1).stream().map(it -> "{" + it + "}");
    compile(
        write("Tickets", blocks.getFirst()),
        write("Fragments", FRAGMENTS.formatted(statements.collect(joining()))),
        write(
            "TicketsTest",
            "import static guide.Tickets.*; class TicketsTest {" + blocks.getLast() + "}"));
    runOnlyTest("guide.TicketsTest");
  }

  /** {@code ProcurementTest} checks its first block, which is part of a whole program. */
  @Test
  void theFragmentsOnRewindsCompile() throws IOException {
    var blocks =
        javaOf("rewinds.md").skip(1).map(it -> "{" + it.replace("static final ", "") + "}");
    var classes = "record Unit() {} class Procurement {}";
    compile(write("Fragments", classes + FRAGMENTS.formatted(blocks.collect(joining()))));
  }

  @Test
  void theReportCompilesAndItsTestPasses() throws Exception {
    var blocks = javaOf("reports.md").toList();
    compile(
        write("Reports", blocks.getFirst()),
        write(
            "ReportsTest",
            "import static guide.Reports.*; class ReportsTest {" + blocks.getLast() + "}"));
    runOnlyTest("guide.ReportsTest");
  }

  @Test
  void theChangeFeedsCommandsRunAndItsCodeCompiles() throws IOException {
    assertThat(follow("Reading changes"))
        .containsSubsequence("delivery-1  i7  +5  {}", "sale-1  i7  -2  {}", "\"count\":-2");
    var imports = "import dev.fermata.client.*; import java.util.function.*;";
    var code = javaOf("change-feed.md").collect(joining());
    compile(write("Feed", imports + "class Feed {" + code + "}"));
  }

  private void runOnlyTest(String className) throws Exception {
    try (var loader =
        new URLClassLoader(new URL[] {scratch.toUri().toURL()}, getClass().getClassLoader())) {
      var constructor = loader.loadClass(className).getDeclaredConstructor();
      var test = constructor.getDeclaringClass().getDeclaredMethods()[0];
      constructor.setAccessible(true);
      test.setAccessible(true);
      test.invoke(constructor.newInstance());
    }
  }

  @Test
  void theClientsGuideCompilesForJava17() throws IOException {
    var imports = "import dev.fermata.client.*; import java.math.*; import java.util.concurrent.*;";
    var code = javaOf("java-client.md").collect(joining());
    compile(
        "--release", "17", write("Usage", imports + "class Usage { void all() {" + code + "}}"));
  }

  @Test
  void everyLinkLeadsSomewhere() throws IOException {
    for (var document : Block.manual()) {
      for (var link : LINK.matcher(Block.read(document)).results().toList()) {
        var target = link.group(1).isEmpty() ? document : document.resolveSibling(link.group(1));
        assertThat(target).as("a link in %s", document).exists();
        if (!link.group(2).isEmpty()) {
          assertThat(Block.anchors(target))
              .as("the headings of %s, for a link in %s", target, document)
              .contains(link.group(2));
        }
      }
    }
  }

  @Test
  void theReadmeIsShort() throws IOException {
    assertThat(Files.size(README)).isLessThanOrEqualTo(8_192);
  }

  @Test
  void theReadmesTableHasEveryPage() throws IOException {
    var table = Block.read(README).lines().filter(line -> line.startsWith("|")).collect(joining());
    var pages = Block.manual().stream().filter(page -> !page.equals(README));
    assertThat(table)
        .contains(pages.map(page -> "](" + Block.ROOT.relativize(page) + ")").toList());
  }

  @Test
  void theManualTellsNoHistory() throws IOException {
    for (var document : Block.manual()) {
      var prose = Block.prose(document);
      assertThat(found(HASH, prose)).as("the commits in %s", document).isSubsetOf(RELEASES);
      assertThat(found(NUMBER_OF_A_BUG_OR_FORMAT, prose))
          .as("the numbers of bugs and formats in %s", document)
          .isEmpty();
      assertThat(found(LINK, prose).filter(link -> link.contains("journal/")))
          .as("the links into the journal in %s", document)
          .hasSizeLessThanOrEqualTo(document.startsWith(Block.ROOT.resolve("docs")) ? 0 : 1);
    }
  }

  private static Stream<String> found(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(MatchResult::group);
  }

  /** Runs the commands under a heading, in a folder that stands for the clone. */
  private String follow(String heading) throws IOException {
    var clone = Files.createDirectory(scratch.resolve("clone"));
    assertThat(Files.writeString(clone.resolve("fermata"), LAUNCHER).toFile().setExecutable(true))
        .isTrue();
    Files.createSymbolicLink(clone.resolve("examples"), Block.ROOT.resolve("examples"));
    var commands =
        Block.in("sh").stream().filter(it -> it.heading().equals(heading)).map(Block::text);
    var shell = new ProcessBuilder("bash", "-exc", commands.collect(joining()));
    shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
    shell.environment().put("MAVEN_OPTS", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC");
    shell.environment().put("CLASSPATH", CLASS_PATH);
    var process = shell.directory(clone.toFile()).redirectErrorStream(true).start();
    var output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(output).isZero();
    return output;
  }

  private static Stream<String> javaOf(String document) throws IOException {
    return Block.in("java").stream().filter(it -> it.document().equals(document)).map(Block::text);
  }

  private String write(String name, String code) throws IOException {
    var source = "package guide;" + SCAFFOLD.formatted(code);
    return Files.writeString(scratch.resolve(name + ".java"), source).toString();
  }

  private void compile(String... sources) {
    var complaints = new ByteArrayOutputStream();
    var arguments =
        Stream.concat(
            Stream.of("-proc:none", "-cp", CLASS_PATH, "-d", scratch.toString()),
            Stream.of(sources));
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(null, complaints, complaints, arguments.toArray(String[]::new));
    assertThat(status).as(complaints.toString(UTF_8)).isZero();
  }
}
