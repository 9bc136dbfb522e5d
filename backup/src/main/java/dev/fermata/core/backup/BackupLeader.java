package dev.fermata.core.backup;

import static java.util.function.Predicate.not;

import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.Seal;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Serves the first two steps of a backup on a shard's leader: it freezes an image of the store, and
 * then seals the image at the backup's position. After that {@link Images} serves the image without
 * the leader. No step is logged, so an abandoned backup leaves nothing behind.
 */
public final class BackupLeader {
  private final int shard;
  private final Images images;
  private final Cuts cuts;
  private final Supplier<FrozenShard> freezer;
  private final Loop loop;

  public BackupLeader(
      int shard, Images images, Cuts cuts, Supplier<FrozenShard> freezer, Loop loop) {
    this.shard = shard;
    this.images = images;
    this.cuts = cuts;
    this.freezer = freezer;
    this.loop = loop;
  }

  public void serve(BackupRequest request, Consumer<BackupResponse> reply) {
    switch (request.getKindCase()) {
      case OPEN -> reply.accept(open(request.getOpen()));
      case SEAL -> seal(request.getSeal(), reply);
      case FETCH, CLOSE -> reply.accept(Backups.refusal("that step must name the image's node"));
      case LOAD, DESCRIBE, FINISH, GROW, KIND_NOT_SET ->
          reply.accept(Backups.refusal("it is serving, and so cannot be restored"));
    }
  }

  public void close() {
    unsealed().forEach(backup -> images.abandon(backup, "its leader changed before the seal"));
  }

  private List<ShardBackup> unsealed() {
    return images.of(shard).stream().filter(not(ShardBackup::isSealed)).toList();
  }

  private BackupResponse open(long number) {
    var backup = unsealed().stream().filter(it -> it.backup == number).findFirst().orElse(null);
    if (backup == null) {
      if (!images.hasRoom(shard) && !unsealed().isEmpty()) {
        images.abandon(unsealed().getFirst(), "it was not sealed before several later ones began");
      }
      if (!images.hasRoom(shard)) {
        return Backups.refusal("other backups are reading it, or were less than a minute ago");
      }
      backup = new ShardBackup(shard, number, loop.random().nextLong(), freezer.get(), cuts.open());
      images.add(backup);
    }
    return BackupResponse.newBuilder().setImage(backup.id).setNode(images.node).build();
  }

  private void seal(Seal seal, Consumer<BackupResponse> reply) {
    var backup = images.find(seal.getImage());
    if (backup == null) {
      reply.accept(Images.gone());
    } else if (backup.isSealed()) {
      reply.accept(BackupResponse.getDefaultInstance());
    } else {
      backup.seal(
          seal.getPosition(),
          () ->
              reply.accept(
                  backup.isSealed() ? BackupResponse.getDefaultInstance() : Images.gone()));
    }
  }
}
