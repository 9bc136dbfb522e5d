package dev.fermata.core.port.timing;

/** Timings of the failure detector, and of the detection of slow nodes. */
public final class DetectorTimings extends TimingGroup {
  /**
   * The step in which silence is counted. A late tick counts only once, so a pause blames no peer.
   */
  public static final long TICK_MILLIS = 25;

  /** The shortest timeout for a ping. A false suspicion costs only an election. */
  public final long suspectMillis = vary(125);

  /**
   * How long a process may be silent before others take over its calls. That loses its once calls,
   * so it is far longer than a suspicion.
   */
  public final long goneMillis = vary(1_750);

  /** The same, if the process's connection broke or a majority has replaced it. */
  public final long confirmedGoneMillis = vary(650);

  /**
   * The assumed longest wait for a new process, which stalls often while it loads and compiles
   * code.
   */
  public final long firstWaitMillis = vary(170);

  /** The half-life of a peer's longest wait, which lengthens the timeout of its pings. */
  public final long waitHalfLifeMillis = vary(10_000);

  /** The ping period for a node that shares a group, and for a quiet node that owes an answer. */
  public final long pingTicks = vary(4);

  /** Silence counts only while some lane pings the node at least this often. */
  public final long maxPingGapMillis = pingTicks * TICK_MILLIS * 5 / 2;

  /** How long a node is still pinged after a lane last asked about it. */
  public final long interestTicks = vary(20);

  /** A node that owes only answers to long polls is not pinged for this long after each packet. */
  public final long pingFreeTicks = vary(14);

  /** How long a connection's last round trip still counts as a measurement. */
  public final long roundTripFreshMillis = vary(1_500);

  /** How long the disk's last sync still counts as a measurement. */
  public final long syncFreshMillis = vary(1_000);

  /** How long a slow node must be healthy before it serves again. It doubles with each relapse. */
  public final Backoff coolDown = new Backoff(vary(5_000), 6);

  /** One relapse is forgotten for each period of this length in which the node is healthy. */
  public final long forgetRelapseMillis = vary(120_000);

  /** A node that has sent a packet within this time probably still has a connection open. */
  public final long inTouchMillis = vary(30_000);

  public DetectorTimings(Variation variation) {
    super(variation);
    require(suspectMillis < confirmedGoneMillis, "a process is suspected before it is given up");
    require(confirmedGoneMillis <= goneMillis, "evidence does not delay a takeover");
    require(pingTicks <= interestTicks, "a node of interest is pinged");
    require(
        pingTicks * TICK_MILLIS >= RpcTimings.TICK_MILLIS,
        "the router renews its interest between pings");
  }
}
