package dev.fermata.node.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.json}.
 *
 * @param id null until the cluster has been bootstrapped, which happens only once
 * @param shards null if their number is left to the cluster
 * @param format that of the build which made the commands; 0 in a file of an earlier release
 */
record ClusterFile(
    int format, @Nullable String id, @Nullable Integer shards, int replicas, List<Member> nodes) {
  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  static Path fileIn(Path dir) {
    return dir.resolve("cluster.json");
  }

  static ClusterFile read(Path dir) {
    var file = fileIn(dir);
    if (!Files.exists(file)) {
      throw new IllegalStateException(
          "There is no cluster in " + dir + ": it has no cluster.json.");
    }
    try {
      var clusterFile = JSON.readValue(file.toFile(), ClusterFile.class);
      var home = Path.of(clusterFile.nodes().getFirst().log()).resolveSibling("");
      if (!Files.exists(home) || !Files.isSameFile(home, dir)) {
        throw new IllegalStateException(
            "%s describes a cluster in %s. Move the folder back, or correct the paths in that file."
                .formatted(file, home));
      }
      return clusterFile;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /** Replaces the file atomically. */
  void write(Path dir) {
    try {
      var draft = dir.resolve("cluster.json." + ProcessHandle.current().pid());
      var text = JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n";
      Files.writeString(draft, text, StandardOpenOption.CREATE, StandardOpenOption.SYNC);
      Files.move(draft, fileIn(dir), ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + fileIn(dir) + ": " + e.getMessage(), e);
    }
  }

  ClusterFile with(Member changed) {
    var all = nodes.stream().map(node -> node.id().equals(changed.id()) ? changed : node).toList();
    return new ClusterFile(format, id, shards, replicas, all);
  }

  ClusterFile plus(Member newcomer) {
    var all = Stream.concat(nodes.stream(), Stream.of(newcomer)).toList();
    return new ClusterFile(format, id, shards, replicas, all);
  }

  /** Records the cluster's id, and makes its nodes refuse the data folders of any other cluster. */
  ClusterFile withClusterId(String cluster) {
    var pinned = nodes.stream().map(node -> node.withOption("--cluster-id", cluster)).toList();
    return new ClusterFile(format, cluster, shards, replicas, pinned);
  }
}
