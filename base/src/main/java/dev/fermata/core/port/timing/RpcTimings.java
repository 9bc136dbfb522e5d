package dev.fermata.core.port.timing;

/** Timings of requests between nodes, and of relays around a broken link. */
public final class RpcTimings extends TimingGroup {
  /** A peer that keeps sending malformed packets must not flood the log. */
  public static final long MILLIS_BETWEEN_WARNINGS = 10_000;

  /** Far below the silence after which a node is pinged. */
  public static final int MAX_ADVISED_DELAY_MILLIS = 32;

  /** The longest that a response is held for another packet, whatever its request allows. */
  public static final int MAX_RESPONSE_DELAY_MILLIS = 500;

  /** The step in which the router and the relays count time. */
  public static final long TICK_MILLIS = 50;

  /** How long a node's word that it is stopping counts. It repeats that ten times as often. */
  public static final long STOPPING_NOTICE_MILLIS = 10 * ControlTimings.TICK_MILLIS;

  /** When a request without an answer is sent again. */
  public final Backoff resend = new Backoff(vary(1_000), 3);

  /** How often the router looks for such requests. It saves a timer for each request. */
  public final long resendSweepTicks = vary(10);

  /** How long a request may find no leader before this node counts as cut off from that group. */
  public final long cutOffTicks = vary(20);

  /**
   * The pause before a question is repeated whose answer was "not yet", so that it does not spin.
   */
  public final long retryPauseMillis = vary(50);

  /** How often a lane checks a condition of its own for which there is no callback. */
  public final long localPollMillis = vary(10);

  /** The same, if requests are held up until the condition is true. */
  public final long urgentPollMillis = vary(2);

  /**
   * A channel with more requests a second than this is hot, and they are combined. So many take
   * about a third of a lane.
   */
  public final long hotChannelPerSecond = threshold(10_000);

  /** The longest that such requests are gathered. That time is adjusted as often. */
  public final long maxGatherMillis = vary(100);

  /** How long they are gathered when their channel has just become hot. */
  public final long firstGatherMillis = maxGatherMillis / 12;

  /** The silence after which a link is suspected, and relays are tried. */
  public final long linkSuspectTicks = vary(4);

  /** The period of probes of a suspect link: first directly, then through relays. */
  public final long probeRoundTicks = vary(4);

  /** The period of probes after the backoff. */
  public final long slowProbeRoundTicks = 5 * probeRoundTicks;

  /** A node that no route has reached for this long is probably dead, and is probed less often. */
  public final long probeBackoffTicks = vary(40);

  /**
   * A healed link is trusted for this long, so that its other end has time to notice the healing
   * too.
   */
  public final long linkTrustTicks = vary(10);

  /** A link is probed only for this long after its last use, so that idle links cost nothing. */
  public final long linkInUseTicks = vary(10);

  /** A route that is unused for this long is forgotten, which bounds the table of routes. */
  public final long forgetRouteTicks = vary(400);

  /**
   * The same for a route with a relay. It outlasts every long poll, whose answer would otherwise be
   * sent on the broken link.
   */
  public final long forgetRelayTicks = vary(36_000);

  public RpcTimings(Variation variation) {
    super(variation);
    require(
        linkSuspectTicks * TICK_MILLIS > RaftTimings.HEARTBEAT_MILLIS,
        "the gap between heartbeats is not silence");
    require(probeRoundTicks >= 2, "a round has a tick for the direct probe, and one for relays");
    require(
        probeRoundTicks < linkTrustTicks, "the other end probes a healed link while it is trusted");
    require(linkSuspectTicks < linkInUseTicks, "a silent link is suspected while it is in use");
    require(probeRoundTicks < probeBackoffTicks, "a round is tried before the backoff");
  }
}
