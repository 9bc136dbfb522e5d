package dev.fermata.core.port;

import static dev.fermata.core.port.timing.TimingGroup.require;

import dev.fermata.core.port.timing.AdmissionTimings;
import dev.fermata.core.port.timing.CommitTimings;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.port.timing.DetectorTimings;
import dev.fermata.core.port.timing.RaftTimings;
import dev.fermata.core.port.timing.RequestTimings;
import dev.fermata.core.port.timing.RpcTimings;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.port.timing.Variation;
import dev.fermata.core.port.timing.WorkflowTimings;

/**
 * The timeouts, periods and pauses of the protocols, by area. The simulation draws them from its
 * seed, like FoundationDB's knobs, to show that no promise depends on their values. Each area
 * checks the relations within it that progress needs, and this record checks those between areas.
 */
public record Timings(
    RaftTimings raft,
    DetectorTimings detector,
    RpcTimings rpc,
    ControlTimings control,
    AdmissionTimings admission,
    CommitTimings commit,
    ShardTimings shard,
    WorkflowTimings workflow,
    RequestTimings request) {
  public static final Timings DEFAULT =
      new Timings(
          new RaftTimings(Variation.NONE),
          new DetectorTimings(Variation.NONE),
          new RpcTimings(Variation.NONE),
          new ControlTimings(Variation.NONE),
          new AdmissionTimings(Variation.NONE),
          new CommitTimings(Variation.NONE),
          new ShardTimings(Variation.NONE),
          new WorkflowTimings(Variation.NONE),
          new RequestTimings(Variation.NONE));

  public Timings {
    long election = raft.leaderTimeoutMillis;
    require(detector.suspectMillis <= election, "the detector is no slower than Raft");
    require(election < commit.prepareTimeoutMillis, "holds outlast an election");
    require(election < request.timeoutMillis, "a request outlasts an election");
    require(
        detector.interestTicks * DetectorTimings.TICK_MILLIS > ShardTimings.TICK_MILLIS,
        "a home renews its interest in a worker before it lapses");
  }
}
