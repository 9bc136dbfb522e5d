package dev.fermata.core.backup;

import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.Piece;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The images that one lane holds for backups. They belong to the lane and not to a leader, since
 * leadership may move before a large shard has been read.
 */
public final class Images {
  private static final Logger LOG = LoggerFactory.getLogger(Images.class);

  /**
   * The most images of one shard, since each keeps old files on disk. More than one are allowed, so
   * that a failed backup does not block the next.
   */
  private static final int MAX_FOR_A_SHARD = 4;

  private static final class Held {
    final ShardBackup backup;
    long askedAt;
    @Nullable Piece lastPiece;

    /**
     * The reply that waits for the piece which another thread is reading, or null if no read is
     * running.
     */
    @Nullable Consumer<BackupResponse> reader;

    Held(ShardBackup backup) {
      this.backup = backup;
    }
  }

  final String node;

  private final Loop loop;
  private final Map<Long, Held> images = new LinkedHashMap<>();

  public Images(String node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  /** Answers a fetch or a close. */
  public void serve(BackupRequest request, Consumer<BackupResponse> reply) {
    if (request.hasClose()) {
      drop(request.getClose());
      reply.accept(BackupResponse.getDefaultInstance());
      return;
    }
    var held = images.get(request.getFetch().getImage());
    if (held == null) {
      reply.accept(gone());
    } else {
      held.askedAt = loop.millis();
      fetch(held, request.getFetch().getNumber(), reply);
    }
  }

  public void tick() {
    for (var held : List.copyOf(images.values())) {
      if (loop.millis() - held.askedAt > loop.timings().request().abandonImageMillis) {
        abandon(held.backup, "it was not read for a minute");
      }
    }
  }

  static BackupResponse gone() {
    return Backups.refusal("its image is gone. Its node restarted, or says why in its log");
  }

  List<ShardBackup> of(int shard) {
    return images.values().stream()
        .map(held -> held.backup)
        .filter(it -> it.shard == shard)
        .toList();
  }

  boolean hasRoom(int shard) {
    return of(shard).size() < MAX_FOR_A_SHARD;
  }

  void add(ShardBackup backup) {
    var held = new Held(backup);
    held.askedAt = loop.millis();
    images.put(backup.id, held);
  }

  @Nullable ShardBackup find(long id) {
    var held = images.get(id);
    if (held == null) {
      return null;
    }
    held.askedAt = loop.millis();
    return held.backup;
  }

  void abandon(ShardBackup backup, String why) {
    LOG.info("Shard {} drops its image for a backup, since {}", backup.shard, why);
    drop(backup.id);
  }

  private void drop(long id) {
    var held = images.remove(id);
    if (held != null && held.reader == null) {
      held.backup.close();
    }
  }

  private void fetch(Held held, long number, Consumer<BackupResponse> reply) {
    var last = held.lastPiece;
    if (number < 0) {
      reply.accept(BackupResponse.getDefaultInstance());
    } else if (last != null && number == last.getNumber()) {
      reply.accept(BackupResponse.newBuilder().setPiece(last).build());
    } else if (!held.backup.isSealed() || number != (last == null ? 0 : last.getNumber() + 1)) {
      reply.accept(Backups.refusal("its pieces must be fetched in order, after the seal"));
    } else {
      if (held.reader == null) {
        loop.offload(() -> read(held.backup), piece -> onRead(held, piece));
      }
      held.reader = reply;
    }
  }

  private static Optional<Piece> read(ShardBackup backup) {
    try {
      return Optional.of(backup.nextPiece());
    } catch (DamagedStoreException _) {
      return Optional.empty();
    }
  }

  private void onRead(Held held, Optional<Piece> piece) {
    var reply = Objects.requireNonNull(held.reader);
    if (piece.isEmpty()) {
      abandon(held.backup, "its state is damaged, or has been replaced");
    }
    held.reader = null;
    held.lastPiece = piece.orElse(null);
    if (!images.containsKey(held.backup.id)) {
      held.backup.close();
    }
    reply.accept(piece.map(it -> BackupResponse.newBuilder().setPiece(it).build()).orElse(gone()));
  }
}
