package dev.fermata.cli.backup;

import dev.fermata.client.Client;
import dev.fermata.core.backup.PieceSplitter;
import dev.fermata.core.schema.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** A restore from a backup's file. */
final class FileRestore extends Restore {
  private final Path file;
  private final Manifest manifest;

  FileRestore(Path file, Manifest manifest) {
    this.file = file;
    this.manifest = manifest;
  }

  @Override
  public Manifest manifest() {
    return manifest;
  }

  @Override
  public void load(Client client, boolean lastState, LongConsumer progress) throws IOException {
    requireFormat(client.cluster());
    var loader = new PieceLoader(new Steps(client), progress);
    var splitter = new PieceSplitter();
    var read =
        BackupFile.read(
            file,
            whole -> {
              for (var piece : splitter.split(whole)) {
                loader.add(piece.toBuilder().setLastState(lastState && piece.getLast()).build());
              }
            });
    loader.finish();
    if (!read.equals(manifest)) {
      throw new IOException(file + " was replaced meanwhile. Begin again, with blank nodes.");
    }
  }
}
