package dev.fermata.cli.backup;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.program.JarStore;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.trial.ConversionCheck;
import dev.fermata.memory.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * The dry run of an upgrade: replays each running workflow of a backup as this release would, in
 * this process. It needs no cluster, and sends nothing.
 */
public final class UpgradeCheck {
  /** A workflow that this release would not run, and why. */
  public record Obstacle(String id, String type, String detail) {}

  /** Its {@code channels} have names that this release would take for {@code NAMESPACE/NAME}. */
  public record Result(int running, List<Obstacle> obstacles, List<String> channels) {}

  private static final int FIRST_FORMAT_WITH_NAMESPACES = 9;

  private final Store jars = new MemoryStore();
  private final Map<ByteString, LoadResult> programs = new HashMap<>();
  private final List<Obstacle> obstacles = new ArrayList<>();
  private int running;

  private UpgradeCheck() {}

  /** Reads the file once for each shard, so that it holds only one in memory. */
  public static Result of(Path backup) throws IOException {
    var check = new UpgradeCheck();
    var manifest = BackupFile.read(backup, check::keepJars);
    var initial = manifest.getOrigin().getInitialShards();
    var map = new ShardMap(initial == 0 ? manifest.getShards() : initial, manifest.getShards());
    var channels = new TreeSet<String>();
    for (int shard = 0; shard < manifest.getShards(); shard++) {
      var image = load(backup, shard);
      if (manifest.getFormat() < FIRST_FORMAT_WITH_NAMESPACES) {
        image.channelsOfNamespaces().forEach(it -> channels.add(Namespace.DEFAULT.label(it)));
      }
      for (var id : image.running()) {
        // After a split, a shard still has copies of its other half for a while.
        if (map.homeOf(id) == shard) {
          check.replay(image.extract(id));
        }
      }
    }
    check.obstacles.sort(Comparator.comparing(Obstacle::id));
    return new Result(check.running, List.copyOf(check.obstacles), List.copyOf(channels));
  }

  private static ShardImage load(Path backup, int shard) throws IOException {
    var image = new ShardImage();
    BackupFile.read(
        backup,
        piece -> {
          if (piece.getShard() == shard) {
            image.load(piece);
          }
        });
    return image;
  }

  private void keepJars(Piece piece) {
    for (var entry : piece.getEntriesList()) {
      if (JarStore.holds(entry.getKey().toByteArray())) {
        jars.put(entry.getKey().toByteArray(), entry.getValue().toByteArray());
      }
    }
    for (var bytes : piece.getCommandsList()) {
      var command = Stored.parse(Command.parser(), bytes.toByteArray());
      if (command.hasProgram()) {
        new JarStore(jars).restore(command.getProgram());
      }
    }
  }

  private void replay(Extracted workflow) {
    running++;
    var start = workflow.getHistory().getStart();
    var question = ConversionCheck.questionAbout(workflow, System.currentTimeMillis());
    var detail =
        switch (programs.computeIfAbsent(start.getProgram(), this::open)) {
          case LoadResult.Accepted(var program) when program.objections().isEmpty() ->
              ConversionCheck.obstacle(program, question).orElse("");
          case LoadResult.Accepted(var program) -> String.join(" ", program.objections());
          case LoadResult.Refused(var errors) -> String.join(" ", errors);
        };
    if (!detail.isEmpty()) {
      obstacles.add(
          new Obstacle(
              Namespace.DEFAULT.label(start.getWorkflow()),
              Namespace.localName(start.getType()),
              detail));
    }
  }

  private LoadResult open(ByteString hash) {
    var jar = new JarStore(jars).read(hash);
    if (jar == null) {
      return new LoadResult.Refused(List.of("The backup lacks its program."));
    }
    try {
      return new LoadResult.Accepted(Program.load(jar));
    } catch (Program.Refused refusal) {
      return new LoadResult.Refused(refusal.errors());
    }
  }
}
