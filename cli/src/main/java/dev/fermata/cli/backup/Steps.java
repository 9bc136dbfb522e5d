package dev.fermata.cli.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.client.Client;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Sends the requests of a backup or a restore through a client, and runs them concurrently. */
record Steps(Client client) {
  /** The most pieces in flight, so that each has a good share of a slow link. */
  static final int PIECES_AT_ONCE = 4;

  static BackupRequest.Builder on(int shard) {
    return BackupRequest.newBuilder().setShard(shard);
  }

  BackupResponse take(BackupRequest.Builder step) {
    try {
      return BackupResponse.parseFrom(client.admin().backupStep(step.build().toByteArray()));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("That is not a Fermata node's answer: " + e.getMessage(), e);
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
