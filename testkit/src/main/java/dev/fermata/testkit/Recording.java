package dev.fermata.testkit;

import dev.fermata.core.inspect.Replay;
import dev.fermata.core.schema.Export;
import dev.fermata.core.tuple.Namespace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A workflow's exported journal, against which new code can be tested.
 *
 * <pre>{@code
 * Recording.read(Path.of("po-17.journal")).replaysWith(Purchase.class);
 * }</pre>
 */
public final class Recording {
  private final Export export;

  Recording(Export export) {
    this.export = export;
  }

  /** Reads what {@code fermata replay ID --save FILE} wrote. */
  public static Recording read(Path file) throws IOException {
    return new Recording(Replay.parse(Files.readAllBytes(file)));
  }

  /** Saves it, so that {@link #read} or {@code fermata replay --from FILE} can read it. */
  public void write(Path file) throws IOException {
    Files.write(file, export.toByteArray());
  }

  /**
   * Fails unless these classes, given the recorded answers and tuples, ask for the same things in
   * the same order as the recorded program did, stage the same effects and end the same way.
   */
  public void replaysWith(Class<?>... workflows) {
    var difference = Replay.of(export, TestCluster.pack(List.of(workflows)), 0).difference();
    if (difference.isPresent()) {
      throw new AssertionError(
          Namespace.localName(export.getStatus().getWorkflow())
              + " does not replay. "
              + difference.get());
    }
  }
}
