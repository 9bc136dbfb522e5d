package dev.fermata.verification.simulation.world;

import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The commands that each group has applied, as its first replica applied them. Every other replica
 * must apply the same, so a lost commit shows at once, whether or not a client would have noticed.
 */
public final class AppliedLog {
  private record Line(String node, Object command, Object result) {}

  private record Term(int group, long number) {}

  public final TicketWatch tickets;
  public final PutWatch puts = new PutWatch();
  private final World world;
  private final PurgeLimit purges;
  private final Releases releases;
  private final Map<Integer, List<Line>> lines = new HashMap<>();
  private final Map<Term, String> leaders = new HashMap<>();

  AppliedLog(World world, PurgeLimit purges, Releases releases) {
    this.releases = releases;
    this.purges = purges;
    this.world = world;
    this.tickets = new TicketWatch(world);
  }

  /** How many commands the group has applied. */
  public int length(int group) {
    return linesOf(group).size();
  }

  List<Object> commands(int group) {
    return linesOf(group).stream().map(Line::command).toList();
  }

  void applied(String node, int group, int index, Object command, Object result) {
    var known = linesOf(group);
    if (index == known.size()) {
      known.add(new Line(node, command, result));
      world.trace(() -> "%s group %d #%d %s".formatted(node, group, index, both(command, result)));
      purges.onApplied(group, command, result);
      releases.onApplied(group, command, result);
      tickets.onApplied(group, command, result);
      puts.onApplied(command);
      PathDetector.of(command, result, path -> world.reach(path, node));
      return;
    }
    var first = known.get(index);
    if (!first.command.equals(command) || !first.result.equals(result)) {
      world.fail(
          Check.ONE_LOG,
          "command %d of group %d was %s on %s, but %s on %s"
              .formatted(
                  index,
                  group,
                  both(first.command, first.result),
                  first.node,
                  both(command, result),
                  node));
    }
  }

  void elected(String node, int format, int group, long term) {
    releases.onElected(group, format);
    var rival = leaders.put(new Term(group, term), node);
    if (rival != null) {
      world.fail(
          Check.ONE_LEADER,
          "%s and %s both led group %d in term %d".formatted(rival, node, group, term));
    }
    world.trace(() -> "%s leads group %d in term %d".formatted(node, group, term));
    world.reach(CoveragePoint.ELECTION, node);
  }

  void copied(String node, int group) {
    world.trace(() -> "%s has copied the state of group %d".formatted(node, group));
    world.reach(CoveragePoint.STATE_COPY, node);
  }

  private List<Line> linesOf(int group) {
    return lines.computeIfAbsent(group, _ -> new ArrayList<>());
  }

  private static String both(Object command, Object result) {
    boolean telling = result instanceof HomeResponse || result instanceof Verdict;
    return TraceFormat.of(command) + (telling ? " => " + TraceFormat.of(result) : "");
  }
}
