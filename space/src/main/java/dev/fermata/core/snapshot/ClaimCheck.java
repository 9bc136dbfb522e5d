package dev.fermata.core.snapshot;

import dev.fermata.core.schema.Check;
import dev.fermata.core.schema.Checked;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.SpaceRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/** Checks a list of claims at one position, by asking all their shards in parallel. */
final class ClaimCheck {
  private final ShardRequests shards;
  private final Position position;
  private final List<Claim> claims;
  private final BiConsumer<Position, List<Claim>> then;
  private final Runnable tooCostly;
  private final Runnable startAgain;
  private final Set<Integer> stale = new TreeSet<>();
  private int unanswered;

  ClaimCheck(
      ShardRequests shards,
      Position position,
      List<Claim> claims,
      BiConsumer<Position, List<Claim>> then,
      Runnable tooCostly,
      Runnable startAgain) {
    this.shards = shards;
    this.position = position;
    this.claims = List.copyOf(claims);
    this.then = then;
    this.tooCostly = tooCostly;
    this.startAgain = startAgain;
  }

  void start() {
    var byShard = new TreeMap<Integer, List<Integer>>();
    for (int i = 0; i < claims.size(); i++) {
      byShard.computeIfAbsent(shards.of(claims.get(i).getPattern()), _ -> new ArrayList<>()).add(i);
    }
    unanswered = byShard.size();
    byShard.forEach(this::ask);
    finishIfAnswered();
  }

  private void ask(int shard, List<Integer> indexes) {
    var check = Check.newBuilder().setPosition(position);
    indexes.forEach(index -> check.addClaims(claims.get(index)));
    var request = SpaceRequest.newBuilder().setCheck(check);
    shards.ask(
        shard, request, 0, response -> onChecked(indexes, response.getChecked()), this::abandon);
  }

  private void onChecked(List<Integer> indexes, Checked checked) {
    if (checked.getTooCostly()) {
      shards.cancelAll();
      tooCostly.run();
      return;
    }
    if (checked.getExpired()) {
      abandon();
      return;
    }
    checked.getStaleList().forEach(index -> stale.add(indexes.get(index)));
    unanswered--;
    finishIfAnswered();
  }

  /**
   * Starts the check again at a new position. Any position is valid for a check, and an old one
   * makes the shards undo more changes.
   */
  private void abandon() {
    shards.cancelAll();
    startAgain.run();
  }

  private void finishIfAnswered() {
    if (unanswered == 0) {
      then.accept(position, stale.stream().map(claims::get).toList());
    }
  }
}
