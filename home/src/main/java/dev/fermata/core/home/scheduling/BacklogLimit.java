package dev.fermata.core.home.scheduling;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outages;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Start;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.Program;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Decides which starts a home refuses for its backlog. Only running a workflow shows which shards
 * it needs, so workflows are refused by type. A transaction names its keys, so during an outage it
 * is refused only if it would join the backlog.
 */
public record BacklogLimit(WorkflowScheduler scheduler, Router router) {
  /**
   * The type under which a workflow is counted. Each namespace's transactions are one of their own.
   */
  static String typeOf(Start start) {
    var type = start.getType();
    return type.equals(Program.TRANSACTION) ? Namespace.of(start.getWorkflow()).stored(type) : type;
  }

  /** What the client is told, if this start must be refused. */
  public Optional<String> refusalOf(Start start) {
    var type = start.getType();
    if (!scheduler.isFullOf(start)) {
      return Optional.empty();
    }
    if (Outages.shardGroups(router).findAny().isEmpty()) {
      return Optional.of(tooMany(type, "for their turn"));
    }
    var down =
        type.equals(Program.TRANSACTION)
            ? groupsOf(start).filter(group -> Outages.mayBeDown(router, group))
            : Outages.shardGroups(router);
    return down.mapToObj(group -> tooMany(type, "while " + Groups.name(group) + " has no majority"))
        .findFirst();
  }

  private static String tooMany(String type, String why) {
    return "Too many of the type '%s' wait %s. Send the same request again later."
        .formatted(type, why);
  }

  /** Every commit also needs a position from the control group. */
  private IntStream groupsOf(Start transaction) {
    var shards = Program.keysOfTransaction(transaction).mapToInt(router::shardOf).distinct();
    return IntStream.concat(shards.map(Groups::ofShard), IntStream.of(Groups.CONTROL));
  }
}
