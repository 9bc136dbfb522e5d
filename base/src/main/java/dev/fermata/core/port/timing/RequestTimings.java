package dev.fermata.core.port.timing;

/** Timeouts of the requests of clients and operators, and the pauses within them. */
public final class RequestTimings extends TimingGroup {
  /** A new leader's counts are divided by at least this time, or a few would give a huge rate. */
  public static final long MIN_RATE_SPAN_MILLIS = 1_000;

  /** How long a client's request may take before its outcome is unknown. It outlasts a failover. */
  public final long timeoutMillis = vary(10_000);

  /** The same for a request of several steps: a transaction, or the export of a history. */
  public final long longTimeoutMillis = 2 * timeoutMillis;

  /**
   * How long after its end a long poll is ended by the client's node. The home usually ends it, but
   * starts the wait again when its leader changes.
   */
  public final long waitSlackMillis = vary(250);

  /**
   * How often a slow read checks whether this node is cut off. If it is, the read fails early so
   * that the client can try another node.
   */
  public final long cutOffCheckMillis = vary(1_250);

  /**
   * A long search ends its page after this time, so that the client gets a cursor before its
   * request times out.
   */
  public final long maxPageMillis = vary(3_000);

  /** A page of an old snapshot undoes all later changes first, and may take this long for that. */
  public final long oldSnapshotMillis = vary(600_000);

  /** How long a listing waits for every shard, before it answers with what it has. */
  public final long listTimeoutMillis = vary(3_000);

  /** The same for a status report, which must be prompt when nodes are down. */
  public final long surveyTimeoutMillis = vary(600);

  /** How often a status survey asks silent replicas again. */
  public final long surveyResendMillis = vary(250);

  /** How long readiness probes reuse a survey in which all of the node's replicas could serve. */
  public final long surveyReuseMillis = vary(500);

  /** How long an operator's command may take before its outcome is unknown. */
  public final long adminTimeoutMillis = vary(10_000);

  /** The same for a bootstrap, which waits for the first election of every group. */
  public final long bootstrapTimeoutMillis = 2 * adminTimeoutMillis;

  /** How often a command repeats its message to the nodes that it waits for. */
  public final long adminRoundMillis = vary(100);

  /** For how long a restarted node names its suspect workflows to all nodes, without an answer. */
  public final long announceMillis = vary(30_000);

  /** A stopping node's wait for its last responses to leave, and for word of other stops. */
  public static final long LINGER_MILLIS = 2 * ControlTimings.TICK_MILLIS;

  /** How long a stopping node tries to hand over its leads. */
  public final long handOverAllMillis = vary(3_000);

  /** How long a deploy may take. It stores a JAR and waits for every node. */
  public final long deployTimeoutMillis = vary(60_000);

  /** How long a deploy waits for earlier programs to load. It is checked against them. */
  public final long compareProgramsMillis = vary(5_000);

  /** How long an upload waits for all of a JAR's shards, before a majority of them is enough. */
  public final long uploadMillis = vary(5_000);

  /** When a download of a JAR tries another shard. It doubles once all have been tried. */
  public final Backoff download = new Backoff(vary(300), 4);

  /** How often the download of a large JAR looks whether its turn has come. */
  public final long downloadTurnMillis = vary(50);

  /** The pause before a program that failed to load is fetched again. */
  public final long loadRetryMillis = vary(5_000);

  /** How long one batch of a migration may take before it reports what it has done. */
  public final long migrationBatchMillis = vary(60_000);

  /** A backup's image that nobody reads for this long is released, since it pins files on disk. */
  public final long abandonImageMillis = vary(60_000);

  public RequestTimings(Variation variation) {
    super(variation);
    require(
        timeoutMillis <= 15_000,
        "a first page leaves 30 s of the 45 s for which deltas are in memory");
    require(maxPageMillis < timeoutMillis, "a page ends before its request times out");
    require(surveyResendMillis < surveyTimeoutMillis, "a survey asks twice");
    require(
        uploadMillis + compareProgramsMillis < deployTimeoutMillis, "a deploy outlasts its steps");
  }
}
