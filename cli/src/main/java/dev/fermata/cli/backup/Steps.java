package dev.fermata.cli.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.client.Client;
import dev.fermata.client.UnknownOutcomeException;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Sends the requests of a backup or a restore through a client, and runs them concurrently. */
record Steps(Client client) {
  /** The most pieces in flight on a link that may be slow, so that each has a good share. */
  static final int PIECES_AT_ONCE = 4;

  static final int SHARDS_AT_ONCE = 32;

  /**
   * Any piece may wait behind all the others on one connection. This is enough for the largest at
   * 50 kB/s.
   */
  private static final Duration FOR_A_PIECE = Duration.ofMinutes(5);

  private static final int TRIES_FOR_A_PIECE = 3;

  static BackupRequest.Builder on(int shard) {
    return BackupRequest.newBuilder().setShard(shard);
  }

  BackupResponse take(BackupRequest.Builder step) {
    var bytes = step.build().toByteArray();
    boolean movesPiece = step.hasLoad() || (step.hasFetch() && step.getFetch().getNumber() >= 0);
    try {
      return BackupResponse.parseFrom(
          movesPiece ? movePiece(bytes) : client.admin().backupStep(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("That is not a Fermata node's answer: " + e.getMessage(), e);
    }
  }

  /** A piece may outlast the client's patience, which then leaves it no second attempt. */
  private byte[] movePiece(byte[] step) {
    for (int tries = 1; ; tries++) {
      try {
        return client.admin().backupStep(step, FOR_A_PIECE);
      } catch (UnknownOutcomeException e) {
        if (tries == TRIES_FOR_A_PIECE) {
          throw e;
        }
      }
    }
  }

  static <T> CompletableFuture<T> begin(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
  }

  static void await(CompletableFuture<?> work) {
    try {
      work.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
