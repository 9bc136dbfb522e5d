package dev.fermata.core.space.leader;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.space.channel.Channels;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Has the indexes built that a request needs, before it is served. That goes through the log, one
 * short step after another: no loop is kept from its heartbeats by a large channel, and followers
 * have the index by the time that they must judge a claim with it.
 */
final class Indexer {
  private final Channels channels;
  private final SpaceLeader.Host host;

  /** For each index whose next step is in the log, what waits for it to be complete. */
  private final Map<ExtendIndex, List<Runnable>> building = new HashMap<>();

  Indexer(Channels channels, SpaceLeader.Host host) {
    this.channels = channels;
    this.host = host;
  }

  /** Runs the task at once, unless an index is lacking. */
  void whenReadyFor(SpaceRequest request, Runnable task) {
    for (var pattern : patternsOf(request)) {
      var index = channels.lackingIndex(pattern);
      if (index != null) {
        if (building.putIfAbsent(index, new ArrayList<>()) == null) {
          extend(index, pattern);
        }
        requireNonNull(building.get(index)).add(() -> whenReadyFor(request, task));
        return;
      }
    }
    task.run();
  }

  private void extend(ExtendIndex index, Pattern pattern) {
    host.propose(
        SpaceCommand.newBuilder().setExtendIndex(index).build(),
        _ -> {
          if (index.equals(channels.lackingIndex(pattern))) {
            extend(index, pattern);
          } else {
            requireNonNull(building.remove(index)).forEach(Runnable::run);
          }
        });
  }

  /** A read of every key uses the indexes that there are, and otherwise scans a page at a time. */
  private static List<Pattern> patternsOf(SpaceRequest request) {
    var query = request.getRead().getQuery();
    return switch (request.getKindCase()) {
      case FIND -> List.of(request.getFind().getPattern());
      case READ -> query.getEveryKey() ? List.of() : List.of(query.getPattern());
      case CHECK -> patternsOf(request.getCheck().getClaimsList());
      case SUBSCRIBE ->
          patternsOf(
              request.getSubscribe().getWatchesList().stream()
                  .flatMap(watch -> watch.getClaimsList().stream())
                  .toList());
      case TURN -> patternsOf(request.getTurn().getPart().getClaimsList());
      case PREPARE -> patternsOf(request.getPrepare().getPart().getClaimsList());
      case SETTLE, AWAIT_FIRED, KIND_NOT_SET -> List.of();
    };
  }

  private static List<Pattern> patternsOf(List<Claim> claims) {
    var patterns = new ArrayList<Pattern>(claims.size());
    claims.forEach(claim -> patterns.add(claim.getPattern()));
    return patterns;
  }
}
