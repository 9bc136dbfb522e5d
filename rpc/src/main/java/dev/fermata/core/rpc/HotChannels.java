package dev.fermata.core.rpc;

import dev.fermata.core.port.timing.RpcTimings;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.tuple.ChannelHashes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the channels that one lane's shards are asked about too often, and tells the senders for
 * how long to gather their requests ({@link Combiner}).
 *
 * <p>A channel's window grows while too many of its requests arrive, or too many of its prepares
 * are unanswered, and otherwise shrinks. So it is no longer than this load and these senders need.
 */
final class HotChannels {
  private static final int NO_CHANNEL = 0;

  /** Twice what a lane's scheduler lets one channel have in progress at first. */
  private static final double MAX_OPEN_PREPARES = 64;

  /** The requests about one channel. */
  static final class Load {
    private int arrivals;
    private int openPrepares;
    private double gatherMillis;

    void end(boolean isPrepare) {
      openPrepares -= isPrepare ? 1 : 0;
    }

    Response advising(Response response) {
      return gatherMillis == 0
          ? response
          : response.toBuilder().setGatherMillis((int) gatherMillis).build();
    }
  }

  private final RpcTimings timings;
  private final Map<Integer, Load> loads = new HashMap<>();
  private long adjustedAtMillis;
  private boolean anyIsHot;

  HotChannels(RpcTimings timings, long nowMillis) {
    this.timings = timings;
    this.adjustedAtMillis = nowMillis;
  }

  /** The hash of the first channel of a prepare, a check or a find. */
  static int channelOf(SpaceRequest request) {
    var part = request.getPrepare().getPart();
    List<Claim> claims =
        request.hasCheck() ? request.getCheck().getClaimsList() : part.getClaimsList();
    if (!claims.isEmpty()) {
      return ChannelHashes.of(claims.getFirst().getPattern().getChannel());
    }
    if (part.getDeltasCount() > 0) {
      return ChannelHashes.of(part.getDeltas(0).getChannel());
    }
    return request.hasFind()
        ? ChannelHashes.of(request.getFind().getPattern().getChannel())
        : NO_CHANNEL;
  }

  /** Counts a request if it is about a channel. The caller must then {@link Load#end} it. */
  @Nullable Load begin(SpaceRequest request) {
    int channel = channelOf(request);
    if (channel == NO_CHANNEL) {
      return null;
    }
    var load = loads.computeIfAbsent(channel, _ -> new Load());
    load.arrivals++;
    load.openPrepares += request.hasPrepare() ? 1 : 0;
    return load;
  }

  boolean anyIsHot() {
    return anyIsHot;
  }

  void tick(long nowMillis) {
    long millis = nowMillis - adjustedAtMillis;
    if (millis < timings.maxGatherMillis) {
      return;
    }
    adjustedAtMillis = nowMillis;
    loads.values().removeIf(load -> load.arrivals == 0 && load.openPrepares == 0);
    double maxArrivals = Math.max(1, timings.hotChannelPerSecond) * millis / 1_000.0;
    anyIsHot = false;
    for (var load : loads.values()) {
      adjust(load, Math.max(load.arrivals / maxArrivals, load.openPrepares / MAX_OPEN_PREPARES));
      load.arrivals = 0;
      anyIsHot |= load.gatherMillis > 0;
    }
  }

  /** The root damps the loop, since senders follow the advice only a window later. */
  private void adjust(Load load, double excess) {
    double from =
        load.gatherMillis == 0 && excess > 1 ? timings.firstGatherMillis : load.gatherMillis;
    double millis = Math.min(from * Math.sqrt(excess), (double) timings.maxGatherMillis);
    load.gatherMillis = millis < 1 ? 0 : millis;
  }
}
