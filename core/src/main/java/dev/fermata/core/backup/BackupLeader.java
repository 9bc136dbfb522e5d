package dev.fermata.core.backup;

import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.Seal;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What a shard's leader does for a backup, one at a time. All of it is in memory and none in the
 * log, so a backup that is abandoned, or loses this leader, leaves nothing behind.
 */
public final class BackupLeader {
  /** The shard, as a backup uses it. */
  public interface Host {
    /**
     * Brings the store up to date, and gives the shard time of what it then holds. Until the end,
     * whoever is granted a hold takes a position only afterwards.
     */
    long begin();

    void end();

    /** Calls back once all that has been proposed so far is applied. */
    void flush(Runnable applied);

    /** A test of whether the attempts and holds that are open now are all over. */
    BooleanSupplier openCommitsAreOver();
  }

  private static final long MOST_BYTES = 64 << 20;
  private static final long ABANDONED_AFTER_MILLIS = 60_000;
  private static final long BETWEEN_LOOKS_MILLIS = 10;
  private static final BackupResponse DONE = BackupResponse.getDefaultInstance();

  private final Images images;
  private final Host host;
  private final Loop loop;
  private long askedAt;
  private String whyLost = "its leader changed";

  public BackupLeader(Images images, Host host, Loop loop) {
    this.images = images;
    this.host = host;
    this.loop = loop;
  }

  public void serve(BackupRequest request, Consumer<BackupResponse> reply) {
    switch (request.getKindCase()) {
      case OPEN -> reply.accept(open(request.getOpen()));
      case SEAL ->
          withImage(request.getSeal().getImage(), reply, _ -> seal(request.getSeal(), reply));
      case FETCH ->
          withImage(request.getFetch().getImage(), reply, it -> reply.accept(fetch(it, request)));
      case CLOSE -> {
        withImage(request.getClose(), _ -> {}, _ -> close());
        reply.accept(DONE);
      }
      case LOAD, DESCRIBE, FINISH, KIND_NOT_SET ->
          reply.accept(Backups.refusal("it is serving, and so cannot be restored"));
    }
  }

  public void tick() {
    var sitting = images.sitting;
    if (sitting != null && sitting.bytes() > MOST_BYTES) {
      whyLost = "over %d MiB of it changed before it was read".formatted(MOST_BYTES >> 20);
      close();
    } else if (sitting != null && loop.millis() - askedAt > ABANDONED_AFTER_MILLIS) {
      whyLost = "it was not read for a minute";
      close();
    }
  }

  public void close() {
    if (images.sitting != null) {
      images.sitting = null;
      host.end();
    }
  }

  private BackupResponse open(long backup) {
    var sitting = images.sitting;
    if (sitting == null) {
      sitting = new Sitting(backup, loop.random().nextLong(), host.begin(), images.store);
      images.sitting = sitting;
      askedAt = loop.millis();
    }
    return sitting.backup == backup
        ? BackupResponse.newBuilder().setImage(sitting.id).build()
        : Backups.refusal("another backup is reading it, or was less than a minute ago");
  }

  /** Whatever commits below the position was prepared and proposed before this request came. */
  private void seal(Seal seal, Consumer<BackupResponse> reply) {
    host.flush(() -> sealOnce(host.openCommitsAreOver(), seal, reply));
  }

  private void sealOnce(BooleanSupplier ready, Seal seal, Consumer<BackupResponse> reply) {
    var sitting = images.sitting;
    if (sitting == null || sitting.id != seal.getImage()) {
      reply.accept(lost());
    } else if (ready.getAsBoolean()) {
      sitting.seal(seal.getPosition());
      reply.accept(DONE);
    } else {
      loop.after(BETWEEN_LOOKS_MILLIS, () -> sealOnce(ready, seal, reply));
    }
  }

  private static BackupResponse fetch(Sitting sitting, BackupRequest request) {
    var piece = sitting.fetch(request.getShard(), request.getFetch().getNumber());
    return piece == null
        ? Backups.refusal("its pieces must be fetched in order, after the seal")
        : BackupResponse.newBuilder().setPiece(piece).build();
  }

  private void withImage(long image, Consumer<BackupResponse> reply, Consumer<Sitting> action) {
    var sitting = images.sitting;
    if (sitting == null || sitting.id != image) {
      reply.accept(lost());
    } else {
      askedAt = loop.millis();
      action.accept(sitting);
    }
  }

  private BackupResponse lost() {
    return Backups.refusal("its image is gone, since " + whyLost);
  }
}
