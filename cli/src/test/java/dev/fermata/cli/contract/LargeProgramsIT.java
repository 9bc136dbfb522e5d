package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.client.Client;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The programs of the waiting workflows are together larger than the heap. */
class LargeProgramsIT {
  private static final int PROGRAMS = 24;
  private static final int PADDING_BYTES = 12 << 20;

  @Test
  void allTheirWorkflowsCommit(@TempDir Path dir) throws IOException {
    fermata(
            "up",
            "--dir",
            dir,
            "--port",
            0,
            "--nodes",
            1,
            "--shards",
            1,
            "--node-flag=--lanes=1",
            "--jvm-flag=-Xmx400m")
        .succeeds();
    try (var cluster = LocalCluster.open(dir);
        var client = Client.of(cluster.urls())) {
      for (int i = 0; i < PROGRAMS; i++) {
        client.admin().deploy(paddedJar(i), Map.of());
        client.start("w" + i, "awaitSign", Map.of());
      }
      var http = new Http(cluster.urls(), HttpClient.Version.HTTP_1_1);
      http.transact("sign", "{'put': [{'channel': 'signs', 'key': 'k', 'tuple': {}}]}");

      for (int i = 0; i < PROGRAMS; i++) {
        assertThat(http.ending("w" + i).path("state").asText()).isEqualTo("committed");
      }
    }
  }

  private static byte[] paddedJar(int version) throws IOException {
    var jar = new ByteArrayOutputStream();
    try (var classes = new ZipInputStream(Program.pack(List.of(SignWaiter.class)).newInput());
        var out = new ZipOutputStream(jar)) {
      out.setLevel(Deflater.NO_COMPRESSION);
      for (ZipEntry entry; (entry = classes.getNextEntry()) != null; ) {
        out.putNextEntry(new ZipEntry(entry.getName()));
        classes.transferTo(out);
      }
      out.putNextEntry(new ZipEntry("padding-" + version));
      out.write(new byte[PADDING_BYTES]);
    }
    return jar.toByteArray();
  }
}
