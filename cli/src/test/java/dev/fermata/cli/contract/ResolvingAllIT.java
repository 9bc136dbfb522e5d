package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.client.Client;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResolvingAllIT {
  @Test
  void theRequestsForTheCallsOfOneWorkflowDoNotOvertakeEachOther(@TempDir Path dir)
      throws IOException {
    fermata("up", "--dir", dir, "--port", 0, "--shards", 2).succeeds();
    try (var cluster = LocalCluster.open(dir);
        var client = Client.of(cluster.urls())) {
      var jar = Program.pack(List.of(Faxes.class)).toByteArray();
      client.admin().deploy(jar, Map.of("fax", "http://127.0.0.1:1"));
      for (int n = 0; n < 10; n++) {
        var _ = client.run("fax-" + n, "fax", new Faxes.Page(10), Integer.class);
      }

      var url = cluster.urls().getFirst();
      assertThat(fermata("discard", "--all", "--pending", "--cluster", url).succeeds())
          .contains("Discarded 100 calls");
    }
  }

  @Test
  void pendingCallsAreDiscardedOnlyOnRequest(@TempDir Path dir) throws IOException {
    fermata("up", "--dir", dir, "--port", 0, "--nodes", 1, "--shards", 1).succeeds();
    try (var cluster = LocalCluster.open(dir);
        var client = Client.of(cluster.urls())) {
      var jar = Program.pack(List.of(Faxes.class)).toByteArray();
      client.admin().deploy(jar, Map.of("fax", "http://127.0.0.1:1"));
      var _ = client.run("fax", "fax", new Faxes.Page(2), Integer.class);

      var url = cluster.urls().getFirst();
      assertThat(fermata("discard", "fax", "--cluster", url).fails()).contains("--pending");
      fermata("discard", "fax", "--key", "", "--cluster", url).fails();
      fermata("discard", "--all", "--pending", "--service", "", "--cluster", url).fails();
      assertThat(client.calls("pending", null, "").path("calls")).hasSize(2);
      fermata("discard", "fax", "--pending", "--cluster", url).succeeds();
      assertThat(client.calls("pending", null, "").path("calls")).isEmpty();
    }
  }
}
