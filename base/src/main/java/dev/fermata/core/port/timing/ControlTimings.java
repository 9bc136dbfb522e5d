package dev.fermata.core.port.timing;

/** Timings of the control group: positions, heartbeats of nodes, and the placement of leads. */
public final class ControlTimings extends TimingGroup {
  /**
   * How long to wait for the remaining answers, which usually make a second round unnecessary. It
   * is the shortest possible timer, and doubles for each further round.
   */
  public static final long SECOND_ROUND_MILLIS = 1;

  /** By default, how long a node is down before its replicas are rebuilt elsewhere. */
  public static final long REBUILD_AFTER_MILLIS = 20_000;

  /** For how long after its restart a node may be working off what piled up while it was away. */
  public static final long RECOVERY_MILLIS = 60_000;

  /** The step in which the control leader and each group's reconciler count time. */
  public static final long TICK_MILLIS = 100;

  /** A rate's period counts as this much longer, since calls take uneven times to arrive. */
  public static final long RATE_SLACK_MILLIS = 100;

  /** How often a home that wants permits, or has calls that count, says so again. */
  public static final long PERMIT_RENEWAL_MILLIS = 2_000;

  /** For how long that is believed. */
  public static final long PERMIT_LEASE_MILLIS = 5_000;

  /** The step in which a node counts the control group's silence. */
  public static final long MEMBER_TICK_MILLIS = 250;

  /** How long a node is avoided, once a replica that it had no room for has gone elsewhere. */
  public static final long AVOID_FULL_DISK_MILLIS = 600_000;

  /** By default, how long more shards must be needed before the cluster adds them by itself. */
  public static final long SPLIT_AFTER_MILLIS = 300_000;

  /** The rest between two such splits, in which an operator can make the cluster read-only. */
  public static final long BETWEEN_SPLITS_MILLIS = 20_000;

  /** How often a node measures its replicas and its disk for those decisions. */
  public static final long MEASURE_DISK_MILLIS = 1_000;

  /** When a request for a position is sent again, with a fresh view. */
  public final long positionResendMillis = vary(200);

  /**
   * From how many positions a second, in the whole cluster, lanes get theirs through a proxy. Below
   * that, the extra round trip costs more than the voters' packets.
   */
  public final long busyCounterPerSecond = threshold(2_000);

  /** The period over which a lane measures that rate. */
  public final long counterRateMillis = vary(500);

  /** The shortest wait for a proxy, after which a lane asks all voters. */
  public final long minProxyPatienceMillis = vary(10);

  /** For how long a lane avoids a proxy that was late. */
  public final long avoidProxyMillis = vary(5_000);

  /** How long a start's request to a proxy waits for another that it can share. */
  public final long lazyPositionMillis = vary(15);

  /** A heartbeat is a long poll: it is answered when the view changes, or else after this long. */
  public final long heartbeatTicks = vary(5);

  /** The same period in milliseconds. It is also a round of the detection of slow nodes. */
  public final long heartbeatMillis = heartbeatTicks * TICK_MILLIS;

  /** How long a node may send no heartbeat before it is declared down. */
  public final long downTicks = vary(25);

  /** How long rebalancing waits after a node arrives, since a whole zone may be starting. */
  public final long arrivalTicks = vary(30);

  /** After this much silence of the control group, a node asks other nodes for their view. */
  public final long gossipMemberTicks = vary(4);

  /** After this much silence of the control group, a node says that it is out of touch. */
  public final long outOfTouchMemberTicks = vary(12);

  /**
   * How long a node must be in touch to trust its view: twice what it takes to declare a node down.
   */
  public final long viewCurrentMemberTicks =
      Math.ceilDiv(2 * downTicks * TICK_MILLIS, MEMBER_TICK_MILLIS);

  /** How often some node contacts the nodes that are down, which may know none of its members. */
  public final long contactMemberTicks = vary(4);

  /** How long members eagerly seek a node that was given a view, and has not been admitted. */
  public final long seekNewcomerMemberTicks = vary(2_400);

  /** How often they try it after that. */
  public final long recallNewcomerMemberTicks = vary(240);

  /** The pause before a node that was not admitted asks again. */
  public final long refusedPauseMillis = vary(1_000);

  /** How often a leader offers its lead to the preferred node. Each offer holds up new entries. */
  public final long leadOfferTicks = vary(5);

  /**
   * For this long after its own start and warm-up, a replica gives its lead to the preferred node
   * without a slow start.
   */
  public final long eagerTicks = vary(50);

  /**
   * How long a returning node's share of workflows grows, while its JVM compiles them. Its leads
   * then return over a second period of the same length, and after a third it has settled.
   */
  public final long slowStartMillis = vary(8_000);

  public ControlTimings(Variation variation) {
    super(variation);
    require(
        2 * heartbeatMillis < downTicks * TICK_MILLIS * 4 / 5,
        "one late heartbeat takes no node down");
    require(
        heartbeatMillis < gossipMemberTicks * MEMBER_TICK_MILLIS,
        "a heartbeat's long poll is not silence");
    require(
        gossipMemberTicks < outOfTouchMemberTicks,
        "a node asks its peers before it is out of touch");
  }
}
