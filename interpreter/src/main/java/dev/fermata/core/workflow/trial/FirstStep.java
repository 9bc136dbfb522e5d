package dev.fermata.core.workflow.trial;

import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Start;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the keys that a workflow will use first, by running it before it is accepted. Nothing of
 * that run is kept, logged or sent.
 */
public final class FirstStep {
  private FirstStep() {}

  /**
   * Returns the keys that it reads, and those that it changes if it ends without a wait. The run
   * goes on for as long as it only asks for copies of exact tuples, which it is given.
   *
   * @param enough the run ends once it has shown this many
   */
  public static List<String> keysOf(Program program, Start start, int enough) {
    var execution = Execution.resume(program, History.newBuilder().setStart(start).build());
    var keys = new ArrayList<String>();
    while (true) {
      var pause = execution.run(start.getWallMillis());
      if (pause instanceof Pause.Returned(var _, var deltas)) {
        deltas.forEach(delta -> keys.add(delta.getChannel().getKey()));
      }
      if (!(pause instanceof Pause.Reading reading) || reading.find().getEveryKey()) {
        return keys;
      }
      var find = reading.find();
      keys.add(find.getPattern().getChannel().getKey());
      if (keys.size() >= enough || !isForCopies(find)) {
        return keys;
      }
      execution.found(enoughFor(find));
    }
  }

  /** Whether the read asks for some copies of one exact tuple. */
  public static boolean isForCopies(Find find) {
    return Patterns.isExact(find.getPattern()) && find.getCopies() > 0 && find.getAfter().isEmpty();
  }

  /** The page that has those copies. It is marked as steered, so it says nothing of any others. */
  public static Found enoughFor(Find find) {
    var enough = Row.newBuilder().setTuple(find.getPattern().getExact()).setCount(find.getCopies());
    return Found.newBuilder().addRows(enough).setSteered(true).build();
  }
}
