package dev.fermata.verification.chaos;

import dev.fermata.verification.driver.Rig;
import java.io.IOException;
import java.net.URI;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Injects the faults of a run. */
public interface FaultSource {

  /**
   * A cluster under load.
   *
   * @param latestWorker the node that ran the purchase that ended last
   * @param onNewNode to be told the address of each node that is added
   */
  record Context(Rig rig, Supplier<String> latestWorker, Consumer<URI> onNewNode) {}

  /** Records each fault in the rig's history, and returns once all of them are undone. */
  void inject(Context context) throws IOException;
}
