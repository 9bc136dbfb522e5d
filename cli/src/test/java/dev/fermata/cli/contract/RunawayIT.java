package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A user's code cannot stop a node, or the other work on it. */
class RunawayIT {
  private static final List<String> PAUSED =
      List.of(
          "leak",
          "leakInsideTheJdk",
          "hugeText",
          "removeAll",
          "backtrack",
          "search",
          "scale",
          "nestedHash",
          "recursion",
          "slowInput",
          "slowKey",
          "slowMessage");

  private static final List<String> HALTED = List.of("hugeArray", "ownRecursion", "internalError");

  @TempDir static Path dir;
  private static LocalCluster cluster;
  private static Http http;

  private final AtomicInteger bystanders = new AtomicInteger();

  @BeforeAll
  static void start() throws IOException {
    fermata(
            "up",
            "--dir",
            dir.resolve("cluster"),
            "--port",
            0,
            "--shards",
            3,
            "--node-flag=--sandbox-cpu=2s",
            "--node-flag=--sandbox-heap=256")
        .succeeds();
    cluster = LocalCluster.open(dir.resolve("cluster"));
    http = new Http(cluster.urls(), HttpClient.Version.HTTP_1_1);
    deploy(RunawayPrograms.class).succeeds();
  }

  @AfterAll
  static void stop() {
    try (var running = cluster) {
      assertThat(running.members()).allMatch(member -> running.isRunning(member.id()));
    }
  }

  private static Cli deploy(Class<?> program) throws IOException {
    var jar = Files.write(dir.resolve("program.jar"), Program.pack(List.of(program)).toByteArray());
    return fermata("deploy", jar, "--cluster", cluster.urls().getFirst());
  }

  private static void start(String id, String type) {
    var input = type.equals("slowInput") ? "{'n': 1}" : "{}";
    http.put("/v1/workflows/" + id, "{'type': '%s', 'input': %s}".formatted(type, input)).is(202);
  }

  /** Its status once it has ended or is paused. Other work must commit meanwhile. */
  private JsonNode finalStatusOf(String id) {
    while (true) {
      var other = "by-" + id + bystanders.incrementAndGet();
      var put = "{'put': [{'channel': 'other', 'key': '" + other + "', 'tuple': {}}]}";
      assertThat(http.transact(other, put).path("state").asText()).isEqualTo("committed");
      var status = http.get("/v1/workflows/" + id + "?wait=100ms").is(200);
      if (status.hasNonNull("paused") || !status.path("state").asText().equals("running")) {
        return status;
      }
    }
  }

  @Test
  void everyRunawayIsStoppedAtItsLine() {
    PAUSED.forEach(type -> start(type, type));
    HALTED.forEach(type -> start(type, type));

    for (var id : PAUSED) {
      var status = finalStatusOf(id);
      assertThat(status.at("/paused/reason").asText()).as("%s", status).isEqualTo("runaway");
      assertThat(status.at("/paused/detail").asText())
          .containsPattern("RunawayPrograms.java:\\d+: the code used more");
    }
    for (var id : HALTED) {
      assertThat(finalStatusOf(id).path("detail").asText())
          .as(id)
          .containsPattern("RunawayPrograms.java:\\d+");
    }
    assertThat(http.get("/v1/inspections/backtrack").is(200).path("replayStopped").asText())
        .containsPattern("RunawayPrograms.java:\\d+");
    assertThat(fermata("show", "backtrack", "--cluster", cluster.urls().getFirst()).succeeds())
        .contains("It was not replayed")
        .doesNotContain("purged");
  }

  @Test
  void aStaticInitializerMayRecurseAsDeeplyAsInASandbox() throws IOException {
    deploy(DeepConstant.class).succeeds();
  }

  @Test
  void aTransactionWhoseTakesAllCompeteIsAbortedWithoutStoppingItsNode() {
    var puts =
        IntStream.range(0, 15_000)
            .mapToObj(n -> "{'channel': 'jobs', 'key': 'k', 'tuple': {'n': " + n + "}}")
            .toList();
    var takes = Collections.nCopies(15_000, "{'channel': 'jobs', 'key': 'k'}");
    assertThat(http.transact("fill", "{'put': " + puts + "}").path("state").asText())
        .isEqualTo("committed");

    assertThat(http.transact("drain", "{'take': " + takes + "}").path("reason").asText())
        .isEqualTo("too-costly");
  }

  @Test
  void heavyButHonestWorkCommits() {
    start("scan", "scan");
    start("heavy", "heavy");
    http.transact("in", "{'put': [{'channel': 'counts', 'key': 'in', 'tuple': {'n': 5}}]}");

    assertThat(finalStatusOf("scan").path("result").asInt()).isEqualTo(12_000);
    assertThat(finalStatusOf("heavy").path("result").asInt()).isEqualTo((20 << 20) + 6);
    assertThat(http.read("{'channel': 'counts'}").at("/results/0").findValuesAsText("key"))
        .containsExactly("out");
  }

  @Test
  void healthyWorkflowsCommitAtALineWhereOthersRunAway() {
    for (var id : startHashing("endless", 6, Integer.MAX_VALUE)) {
      assertThat(finalStatusOf(id).at("/paused/reason").asText()).isEqualTo("runaway");
    }
    for (var id : startHashing("healthy", 15, 1)) {
      var status = finalStatusOf(id);
      assertThat(status.path("state").asText()).as("%s", status).isEqualTo("committed");
    }
  }

  private static List<String> startHashing(String name, int workflows, int fifths) {
    var ids = IntStream.range(0, workflows).mapToObj(i -> name + i).toList();
    var body = "{'type': 'hashes', 'input': {'n': %d}}".formatted(fifths);
    ids.forEach(id -> http.put("/v1/workflows/" + id, body).is(202));
    return ids;
  }

  @Test
  void shortStepsDoNotAddUpToARunaway() {
    start("steady", "steady");
    start("restless", "restless");

    assertThat(finalStatusOf("steady").path("state").asText()).isEqualTo("committed");
    assertThat(finalStatusOf("restless").path("state").asText()).isEqualTo("committed");
  }

  @Test
  void aRecursionThatIsTooDeepForALaneCommits() {
    start("deep", "deepMatch");

    assertThat(finalStatusOf("deep").path("result").asBoolean()).isTrue();
  }

  @Test
  void aProgramThatNeverFinishesLoadingIsRefused() throws IOException {
    assertThat(deploy(SlowConstant.class).fails())
        .containsPattern("SlowConstant.java:\\d+: loading the program took more than");
  }
}
