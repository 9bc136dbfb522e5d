package dev.fermata.core.worker;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.TeamTurn;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** One worker's {@link Chain chains}: one for each turn that its workflows share. */
final class Chains {
  private final Loop loop;
  private final Router router;
  private final Map<TeamTurn, Chain> byTurn = new HashMap<>();

  Chains(Loop loop, Router router) {
    this.loop = loop;
    this.router = router;
  }

  /** Names this worker and the workflow's home. Two teams with one number only waste a try. */
  long teamOf(String workflow) {
    long worker = Objects.hash(router.self().getNode(), router.lane());
    return worker << Integer.SIZE | (router.homeOf(workflow) + 1);
  }

  Chain of(TeamTurn turn) {
    return byTurn.computeIfAbsent(turn, _ -> new Chain(turn, loop, () -> byTurn.remove(turn)));
  }
}
