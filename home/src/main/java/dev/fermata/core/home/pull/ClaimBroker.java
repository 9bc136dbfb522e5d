package dev.fermata.core.home.pull;

import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.tables.ClaimRecords;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.CallClaim;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Serves the claims of the pulled services whose names hash to this shard, for one term. It only
 * chooses and records each claim's calls. The node that has the worker's connection then leases
 * them from their homes, so no request's body passes through here.
 */
public final class ClaimBroker implements LeaderTask {
  private final ClaimRecords records;
  private final HomeLog homeLog;
  private final Router router;
  private final Loop loop;
  private final Map<Offers.Source, WaitingClaims> services = new LinkedHashMap<>();
  private long number;
  private boolean forgetting;

  public ClaimBroker(ClaimRecords records, HomeLog homeLog, Router router, Loop loop) {
    this.records = records;
    this.homeLog = homeLog;
    this.router = router;
    this.loop = loop;
  }

  /** Answers with the claim's record, once that is durable. */
  public void serve(CallClaim claim, Consumer<HomeResponse> reply) {
    if (services.isEmpty()) {
      number = loop.random().nextLong();
    }
    services
        .computeIfAbsent(
            new Offers.Source(claim.getService(), claim.getOnlyEndings(), number),
            source -> new WaitingClaims(source, records, homeLog, router, loop))
        .add(claim, reply);
  }

  @Override
  public void onChange(WorkflowState workflow) {}

  @Override
  public void tick() {
    services.values().forEach(WaitingClaims::tick);
    services.values().removeIf(WaitingClaims::isIdle);
    if (!forgetting && records.hasExpired(homeLog.now())) {
      forgetting = true;
      homeLog.propose(
          HomeCommand.newBuilder().setForgetClaims(true).build(), _ -> forgetting = false);
    }
  }

  @Override
  public void close() {
    services.values().forEach(WaitingClaims::close);
  }
}
