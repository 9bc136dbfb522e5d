package dev.fermata.verification.simulation.world;

import dev.fermata.core.port.Formats;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Owner;
import java.util.HashMap;
import java.util.Map;

/**
 * The release that each node has installed. All run the same code, but name different formats. So
 * this checks what real releases rely on: that none gets to interpret what a later one has written.
 */
public final class Releases {
  private final World world;
  private final Map<String, Integer> installed = new HashMap<>();
  private final Map<Owner, Integer> ofProcess = new HashMap<>();
  private final Map<Integer, Integer> latestLeader = new HashMap<>();
  private final Map<Integer, Integer> latestWorker = new HashMap<>();
  private int usual;

  Releases(World world, int format) {
    this.world = world;
    usual = format;
  }

  /** The format with which the node starts next. */
  public int of(String node) {
    return installed.getOrDefault(node, usual);
  }

  public void install(String node, int format) {
    installed.put(node, format);
  }

  /** Also on nodes that are added later. */
  public void installEverywhere(int format) {
    installed.clear();
    usual = format;
  }

  /** The format of the nodes that have none of their own. */
  public int usual() {
    return usual;
  }

  void onStarted(Owner process, int format) {
    ofProcess.put(process, format);
  }

  void onElected(int group, int format) {
    latestLeader.merge(group, format, Math::max);
  }

  void onApplied(int group, Object command, Object result) {
    if (command instanceof Command applied
        && applied.getHome().getAppend().hasProgress()
        && result instanceof HomeResponse response
        && response.getAppended().getAccepted()) {
      var append = applied.getHome().getAppend();
      int format = ofProcess.getOrDefault(append.getWorker(), Formats.NEWEST);
      if (format < latestWorker.merge(group, format, Math::max)
          || format > latestLeader.getOrDefault(group, format)) {
        world.fail(
            Check.ONE_RELEASE,
            "%s ran %s with format %d, unlike its home"
                .formatted(append.getWorker().getNode(), append.getWorkflow(), format));
      }
    }
  }
}
