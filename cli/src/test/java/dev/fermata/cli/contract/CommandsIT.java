package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.client.Transaction;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Member;
import dev.fermata.node.local.Plan;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.ConnectException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The contract's commands, on clusters of their own. */
class CommandsIT {
  @TempDir Path dir;

  @AfterEach
  void leaveNothingRunning() {
    if (LocalCluster.existsIn(dir)) {
      LocalCluster.open(dir).close();
    }
  }

  @Test
  void downStopsEveryNodeAndUpBringsBackTheirData() throws IOException {
    fermata("up", "--dir", dir, "--port", 0, "--shards", 2, "--zones", "a,b,c").succeeds();
    var cluster = LocalCluster.open(dir);
    var listed = Http.parse(Files.readString(dir.resolve("cluster.json"))).at("/nodes/0");
    assertThat(listed.fieldNames())
        .toIterable()
        .contains("id", "http", "peer", "pid", "data", "log", "command");
    assertThat(listed.at("/command/0").asText()).startsWith("/").endsWith("/java");

    try (var client = Client.of(cluster.urls())) {
      assertThat(client.cluster().findValuesAsText("zone")).containsExactly("a", "b", "c");
      fermata("prefer-zones", "c", "a", "--cluster", cluster.urls().getFirst()).succeeds();
      assertThat(client.cluster().path("preferredZones")).hasToString("[\"a\",\"c\"]");
      client.transact("before", new Transaction().put("kept", "k", Map.of(), 1));

      var n2 = cluster.member("n2");
      ProcessHandle.of(n2.pid()).orElseThrow().destroyForcibly();
      client.transact("during", new Transaction().put("kept", "k", Map.of(), 1));
      cluster.kill("n2");
      Files.move(Path.of(n2.data()), dir.resolve("lost"));
      var byHand = byHand(n2);
      assertThat(Client.of(List.of(n2.http())).read(Query.of("kept")).count(0)).isEqualTo(2);

      fermata("down", "--dir", dir).succeeds();
      byHand.onExit().join();
      assertThat(cluster.members()).noneMatch(member -> cluster.isRunning(member.id()));

      fermata("up", "--dir", dir).succeeds();
      assertThat(client.read(Query.of("kept")).count(0)).isEqualTo(2);

      var before = LocalCluster.open(dir);
      before.stop("n1");
      fermata("up", "--dir", dir).succeeds();
      var after = LocalCluster.open(dir);
      assertThat(after.member("n1").pid()).isNotEqualTo(before.member("n1").pid());
      assertThat(after.member("n2")).isEqualTo(before.member("n2"));
    }
  }

  private static Process byHand(Member member) throws IOException {
    return new ProcessBuilder(member.command())
        .redirectErrorStream(true)
        .redirectOutput(Redirect.DISCARD)
        .start();
  }

  @Test
  void anotherClustersFolderIsRefusedAndAReusedPidIsLeftAlone(@TempDir Path other)
      throws IOException {
    LocalCluster.up(Plan.of(other).nodes(1).replicas(1).shards(1).port(0)).close();
    fermata("up", "--dir", dir, "--port", 0, "--nodes", 1, "--shards", 1).succeeds();
    var n1 = LocalCluster.open(dir).member("n1");
    assertThat(Cli.run(n1.command()).fails()).contains("in use");
    LocalCluster.open(dir).close();

    var bystander = new ProcessBuilder("sleep", "600").start();
    try {
      var file = dir.resolve("cluster.json");
      var text = Files.readString(file);
      Files.writeString(file, text.replaceAll("(\"pid\" *: *)\\d+", "$1" + bystander.pid()));
      fermata("down", "--dir", dir).succeeds();
      assertThat(bystander.isAlive()).isTrue();
    } finally {
      bystander.destroy();
    }

    Files.move(dir.resolve("n1"), dir.resolve("own"));
    Files.move(other.resolve("n1"), dir.resolve("n1"));
    assertThat(fermata("up", "--dir", dir).fails()).contains("another cluster");
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "elsewhere, loopback has one address")
  void aNodeListensOnItsOwnHostAlone() {
    var plan = Plan.of(dir).nodes(1).replicas(1).shards(1).port(0).hosts(List.of("127.0.1.1"));
    int port = URI.create(LocalCluster.up(plan).urls().getFirst()).getPort();
    assertThatThrownBy(() -> new Socket("127.0.0.1", port)).isInstanceOf(ConnectException.class);
    assertThatThrownBy(() -> new Socket("127.0.0.1", port + 1))
        .isInstanceOf(ConnectException.class);
  }

  @Test
  void theWarmupLeavesNoTraceButOneLineInTheLog() throws Exception {
    var plan =
        Plan.of(dir).nodes(1).replicas(1).shards(1).port(0).nodeFlags(List.of("--jit-warmup"));
    var cluster = LocalCluster.up(plan);
    var log = Path.of(cluster.member("n1").log());
    try (var client = Client.of(cluster.urls())) {
      int puts = 0;
      do {
        client.transact("put-" + ++puts, new Transaction().put("seats", "gala", Map.of(), 1));
        Thread.sleep(100);
      } while (!Files.readString(log).contains("The warm-up"));

      assertThat(client.read(Query.of("seats")).count(0)).isEqualTo(puts);
      assertThat(client.cluster().get("nodes")).hasSize(1);
      assertThat(log)
          .content()
          .contains("The warm-up is over")
          .doesNotContainPattern("\\bn[23]\\b");
    }
  }

  @Test
  void aPortInUseIsNamedAndNoClusterIsCreated() throws IOException {
    try (var taken = new ServerSocket(0)) {
      var port = Integer.toString(taken.getLocalPort());
      assertThat(fermata("up", "--dir", dir, "--port", port).fails()).contains(port, "--port");
      assertThat(dir).isEmptyDirectory();
      var node = fermata("node", "--id", "n1", "--data", dir, "--port", port, "--peer-port", port);
      assertThat(node.fails()).contains(port, "--port");
    }
  }

  @Test
  void aMistakeIsExplained() {
    assertThat(fermata("down", "--dir", dir).fails()).contains("no cluster");
    assertThat(fermata("up", "--dir", dir, "--replicas", 5).fails()).contains("5 replicas");
    assertThat(fermata("up").exitCode()).isEqualTo(2);
  }

  @Test
  void aWrongCommandLineIsToldWithoutTheWholeUsage() {
    assertThat(fermata("start", "book", "{show: 1}").output())
        .contains("it is not JSON", "fermata start --help")
        .hasLineCount(2);
    assertThat(fermata("put", "seats", "{\"row\": 1}").fails()).contains("The key is missing");
    assertThat(fermata("backup", dir.resolve("nowhere/monday")).fails())
        .contains("There is no file or folder " + dir.resolve("nowhere") + ".");
  }

  @Test
  void anUnknownOutcomeNamesTheRandomIdToRepeatItWith() {
    var put = fermata("put", "seats", "tosca", "--cluster", "http://127.0.0.1:1", "--patience", 0);
    assertThat(put.fails()).containsPattern("--id t~[-0-9a-f]{36}");
  }
}
