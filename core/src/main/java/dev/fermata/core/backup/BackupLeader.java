package dev.fermata.core.backup;

import static java.util.function.Predicate.not;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.Seal;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Serves the first two steps of a backup on a shard's leader: it freezes an image of the store, and
 * then seals the image at the backup's position. After that {@link Images} serves the image without
 * the leader. No step is logged, so an abandoned backup leaves nothing behind.
 *
 * <p>Invariant: a sealed image and its tail have every commit below the position, and none above
 * it.
 */
public final class BackupLeader {
  /** The shard, as a backup uses it. */
  public interface Host {
    /**
     * Saves the shard's state to the store, and returns its shard time. Until {@link #end}, a
     * commit that gets a hold here must fetch its position after that grant.
     */
    long begin();

    Store.Frozen freeze();

    void end();

    /**
     * Calls back once all that has been proposed so far is applied, and no workflow can still end
     * at an earlier position without an attempt.
     */
    void fence(Runnable applied);

    /** Returns a test of whether all the attempts and holds that are open now have ended. */
    BooleanSupplier openCommitsAreOver();
  }

  /**
   * The limit on a backup's log tail. The tail grows until the seal, which waits for the open
   * commits.
   */
  private static final long MAX_TAIL_BYTES = 64 << 20;

  private final int shard;
  private final Images images;
  private final Host host;
  private final Loop loop;
  private boolean begun;

  public BackupLeader(int shard, Images images, Host host, Loop loop) {
    this.shard = shard;
    this.images = images;
    this.host = host;
    this.loop = loop;
  }

  public void serve(BackupRequest request, Consumer<BackupResponse> reply) {
    switch (request.getKindCase()) {
      case OPEN -> reply.accept(open(request.getOpen()));
      case SEAL -> seal(request.getSeal(), reply);
      case FETCH, CLOSE -> reply.accept(Backups.refusal("that step must name the image's node"));
      case LOAD, DESCRIBE, FINISH, KIND_NOT_SET ->
          reply.accept(Backups.refusal("it is serving, and so cannot be restored"));
    }
  }

  public void tick() {
    if (!begun) {
      return;
    }
    for (var backup : unsealed()) {
      if (backup.tailBytes() > MAX_TAIL_BYTES) {
        images.abandon(
            backup, "it was not sealed within %d MiB of log".formatted(MAX_TAIL_BYTES >> 20));
      }
    }
    if (unsealed().isEmpty()) {
      begun = false;
      host.end();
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
      begun = true;
      backup =
          new ShardBackup(shard, number, loop.random().nextLong(), host.begin(), host.freeze());
      images.add(backup);
    }
    return BackupResponse.newBuilder().setImage(backup.id).setNode(images.node).build();
  }

  /**
   * Seals an image once the open commits have ended. Every commit below the position was prepared
   * and proposed before this request arrived.
   */
  private void seal(Seal seal, Consumer<BackupResponse> reply) {
    host.fence(() -> sealOnce(host.openCommitsAreOver(), seal, reply));
  }

  private void sealOnce(BooleanSupplier ready, Seal seal, Consumer<BackupResponse> reply) {
    var backup = images.find(seal.getImage());
    if (backup == null) {
      reply.accept(Images.gone());
    } else if (backup.isSealed() || ready.getAsBoolean()) {
      backup.seal(seal.getPosition());
      reply.accept(BackupResponse.getDefaultInstance());
    } else {
      loop.after(loop.timings().rpc().localPollMillis, () -> sealOnce(ready, seal, reply));
    }
  }
}
