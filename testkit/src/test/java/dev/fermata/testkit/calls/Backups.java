package dev.fermata.testkit.calls;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.Fetch;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Seal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Moves a {@link ScriptedCluster} to a new one, through a backup. */
final class Backups {
  private Backups() {}

  /**
   * Takes a backup, and restores it into a new cluster after this long.
   *
   * @param prepare gets the new cluster before anything is loaded into it
   */
  static ScriptedCluster restore(
      ScriptedCluster old, Duration time, boolean lastState, Consumer<ScriptedCluster> prepare) {
    int shards = old.lane().router().shardMap().count();
    var images = IntStream.range(0, shards).mapToObj(it -> step(old, on(it).setOpen(1))).toList();
    var manifest = step(old, on(0).setDescribe(true)).getManifest();
    var pieces = new ArrayList<Piece>();
    for (int shard = 0; shard < shards; shard++) {
      var image = images.get(shard);
      var seal = Seal.newBuilder().setPosition(manifest.getOrigin().getPosition());
      step(old, on(shard).setSeal(seal.setImage(image.getImage())));
      for (int number = 0; number == 0 || !pieces.getLast().getLast(); number++) {
        var fetch = Fetch.newBuilder().setImage(image.getImage()).setNumber(number);
        pieces.add(step(old, on(shard).setNode(image.getNode()).setFetch(fetch)).getPiece());
      }
    }

    var restored =
        new ScriptedCluster(shards, Budgets.DEFAULT, Isolation.NONE, manifest.getOrigin());
    prepare.accept(restored);
    restored.scheduler.leap(old.scheduler.millis() + time.toMillis());
    for (var piece : pieces) {
      step(restored, on(piece.getShard()).setLoad(piece.toBuilder().setLastState(lastState)));
    }
    step(restored, on(0).setFinish(manifest));
    restored.pass(Duration.ofSeconds(1));
    return restored;
  }

  private static BackupRequest.Builder on(int shard) {
    return BackupRequest.newBuilder().setShard(shard);
  }

  private static BackupResponse step(ScriptedCluster cluster, BackupRequest.Builder step) {
    return cluster.done(then -> cluster.lane().admin().backup(step.build(), then));
  }
}
