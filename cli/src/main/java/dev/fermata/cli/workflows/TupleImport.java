package dev.fermata.cli.workflows;

import com.google.protobuf.ByteString;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.workflows.TupleFile.Batch;
import dev.fermata.client.Client;
import dev.fermata.client.RefusedException;
import dev.fermata.client.UnknownOutcomeException;
import dev.fermata.core.tuple.Digests;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Puts a file's tuples, one batch after another. Batch N is the transaction {@code ID-N}, so the
 * cluster knows a repeat, and refuses a batch that has changed. Nothing is kept on this machine.
 */
final class TupleImport {
  private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(1);
  private static final int NOT_FOUND = 404;
  private static final int CONFLICT = 409;
  private static final int GONE = 410;

  /**
   * @param put how many lines this run has put
   * @param putBefore how many an earlier run had sent
   */
  record Summary(String id, long put, long putBefore) {}

  private final TupleFile file;
  private final Client client;
  private final String id;
  private final long total;
  private long put;
  private long putBefore;
  private long reportedAtNanos = System.nanoTime();

  /** Reads the whole file, so that one with a malformed line puts nothing. */
  TupleImport(TupleFile file, @Nullable String givenId, Client client) throws IOException {
    if (Files.exists(file.path()) && !Files.isRegularFile(file.path())) {
      throw new IOException(file.path() + " is read twice, so it must be a plain file.");
    }
    var hashes = new ArrayList<ByteString>();
    this.file = file;
    this.client = client;
    this.total =
        file.forEachBatch(
            batch -> hashes.add(Digests.sha256(ByteString.copyFrom(batch.content.toByteArray()))));
    if (total == 0) {
      throw new IOException(file.path() + " holds no tuples.");
    }
    var hash = Digests.sha256(ByteString.copyFrom(hashes)).toByteArray();
    this.id = givenId != null ? givenId : "put-" + HexFormat.of().formatHex(hash, 0, 12);
  }

  Summary run() throws IOException {
    Output.tell("Putting %,d tuples as --id %s", total, id);
    file.forEachBatch(this::put);
    return new Summary(id, put, putBefore);
  }

  private void put(Batch batch) {
    var name = id + "-" + batch.number;
    try {
      boolean isRepeat = put == 0 && isKnown(name);
      var status = client.transact(name, batch.transaction);
      if (!status.committed()) {
        throw new IllegalStateException(
            "%s aborted as %s. All before them are put. Put the rest from a new file."
                .formatted(linesOf(batch), status.reason()));
      }
      put += isRepeat ? 0 : batch.tuples;
      putBefore += isRepeat ? batch.tuples : 0;
    } catch (RefusedException | UnknownOutcomeException e) {
      if (e instanceof RefusedException refused && refused.status() == CONFLICT) {
        throw new IllegalStateException(
            ("%s differ from those that an earlier run sent as --id %s. Change them back to go on."
                    + " A new id would put all lines again, so give added lines a file of their own.")
                .formatted(linesOf(batch), id),
            e);
      }
      if (e instanceof RefusedException refused && refused.status() == GONE) {
        throw new IllegalStateException(
            ("%s were sent as --id %s so long ago that the outcome is no longer kept."
                    + " To put all lines again, give a new --id.")
                .formatted(linesOf(batch), id),
            e);
      }
      throw new IllegalStateException(
          "%s: %s%nAll before them are put. To go on, also with later lines corrected, repeat this with --id %s"
              .formatted(linesOf(batch), e.getMessage(), id),
          e);
    }
    if (System.nanoTime() - reportedAtNanos > BETWEEN_REPORTS.toNanos()) {
      reportedAtNanos = System.nanoTime();
      Output.tell("%,d of %,d", put + putBefore, total);
    }
  }

  private String linesOf(Batch batch) {
    return "Lines %d to %d of %s".formatted(batch.firstLine, batch.lastLine, file.path());
  }

  private boolean isKnown(String name) {
    try {
      var _ = client.status(name);
      return true;
    } catch (RefusedException e) {
      if (e.status() != NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }
}
