package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.client.Client;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Member;
import dev.fermata.node.local.Plan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the commands do about a token store. */
class TokenStoreIT {
  @TempDir Path dir;

  @Test
  void initFoundsSeveralNodesWithoutAStoreOnlyIfToldToAndStatusThenWarns() {
    var plan = Plan.of(dir).port(0).shards(1);
    try (var cluster = LocalCluster.up(plan, TokenStoreIT::initWithoutAStore)) {
      assertThat(dir.resolve("tokens/fermata-token-store")).as("the mark of 'up'").exists();
      assertThat(fermata("status", "--cluster", cluster.urls().getFirst()).succeeds())
          .contains("has no token store", "fermata mark-token-store");
    }
  }

  @Test
  void markingKeepsAnEarlierMarkAndCreatesNoFolder() throws IOException {
    assertThat(fermata("mark-token-store", dir.resolve("unmounted").toUri()).fails())
        .contains("there is no such folder");

    fermata("mark-token-store", dir.toUri()).succeeds();
    var mark = Files.readString(dir.resolve("fermata-token-store"));
    fermata("mark-token-store", dir.toUri()).succeeds();
    assertThat(dir.resolve("fermata-token-store")).hasContent(mark);
  }

  private static String initWithoutAStore(LocalCluster cluster) {
    cluster.close();
    cluster.members().forEach(TokenStoreIT::startWithoutAStore);
    var peers = "--peers=" + cluster.members().stream().map(Member::peer).collect(joining(","));
    var at = "--cluster=" + cluster.urls().getFirst();

    assertThat(fermata("init", at, peers, "--shards=1", "--patience=120").fails())
        .contains("--token-store URL", "--no-token-store");
    fermata("init", at, peers, "--shards=1", "--no-token-store").succeeds();
    try (var client = Client.of(cluster.urls())) {
      return client.cluster().path("id").asText();
    }
  }

  private static void startWithoutAStore(Member member) {
    var command = new ArrayList<>(member.command());
    int option = command.indexOf("--token-store");
    command.subList(option, option + 2).clear();
    try {
      new ProcessBuilder(command)
          .redirectErrorStream(true)
          .redirectOutput(Redirect.DISCARD)
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
