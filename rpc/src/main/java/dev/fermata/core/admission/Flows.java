package dev.fermata.core.admission;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Tenancy;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.tuple.ChannelHashes;
import java.util.List;

/**
 * Computes the flow that a task belongs to. As in stochastic fair queueing, a flow is a hash. It is
 * the hash of the first channel that the work depends on, so all contenders for one item form one
 * flow.
 */
public final class Flows {
  /** For work that depends on no channel. */
  public static final int NONE = 0;

  /** For the steps of all workflows that have already taken many. */
  public static final int LONG_RUNNING = 1;

  /** For all requests that cost more than one ordinary task, whoever sends them. */
  public static final int LARGE = 2;

  /** For clients' small starts, which are served in order of arrival, with no share. */
  public static final int CLIENTS = 3;

  /**
   * For the posted answers of all workflows that no worker is running. Their own flows are in the
   * store, and reading them on arrival would load each workflow twice, once outside the scheduler.
   */
  public static final int SLEEPERS = 4;

  /** The polls for the calls of pulled services. */
  public static final int POLLS = 5;

  /** Parsing this much takes about one of the scheduler's time slices. */
  private static final int BYTES_OF_ONE_TASK = 32 << 10;

  private Flows() {}

  /** How many ordinary tasks a request of this size counts as. */
  public static int cost(int bytes) {
    return 1 + bytes / BYTES_OF_ONE_TASK;
  }

  public static boolean isLarge(int bytes) {
    return cost(bytes) > 1;
  }

  public static int of(List<Claim> claims) {
    return claims.isEmpty() ? NONE : ChannelHashes.of(claims.getFirst().getPattern().getChannel());
  }

  public static int of(Part part) {
    return part.getClaimsCount() == 0 && part.getDeltasCount() > 0
        ? ChannelHashes.of(part.getDeltas(0).getChannel())
        : of(part.getClaimsList());
  }

  /** The starts of all children of one type are one flow, so they cannot starve other types'. */
  public static int ofChildren(String type) {
    return type.hashCode();
  }

  public static Tenancy tenancyOf(Start start) {
    if (start.hasPromisedAt()) {
      return Tenancy.newBuilder()
          .setParty(Party.CHILDREN)
          .setFlowOfSiblings(ofChildren(start.getType()))
          .build();
    }
    return start.getParty() == Party.CLIENTS
        ? Tenancy.getDefaultInstance()
        : Tenancy.newBuilder()
            .setPartyValue(start.getPartyValue())
            .setTransaction(start.getProgram().isEmpty())
            .build();
  }

  public static Tenancy tenancyOf(Wake wake) {
    return wake.hasStart() ? tenancyOf(wake.getStart()) : wake.getTenancy();
  }

  /** A workflow that depends on no channel is a flow of its own. */
  public static int of(String workflow, int flow) {
    return flow == NONE ? workflow.hashCode() : flow;
  }
}
