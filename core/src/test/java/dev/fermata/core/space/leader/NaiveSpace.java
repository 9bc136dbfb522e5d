package dev.fermata.core.space.leader;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A brute-force model of the space: it tries every subset of the holds, and forgets nothing. */
final class NaiveSpace {
  private record Commit(Position position, List<Delta> deltas) {}

  record Item(ChannelId channel, ByteString tuple) {}

  /** Oldest first. */
  final Map<Item, Long> counts = new LinkedHashMap<>();

  final Map<AttemptId, Part> holds = new LinkedHashMap<>();
  private final Set<AttemptId> settled = new HashSet<>();
  private final List<AttemptId> lowWaters = new ArrayList<>();
  private final List<Commit> commits = new ArrayList<>();

  /** The verdicts that are right: where no subset will do, a shard may say either of two. */
  Set<Verdict> prepare(AttemptId attempt, Part part) {
    if (holds.containsKey(attempt)) {
      return Set.of(Verdict.GRANTED);
    }
    if (settled.contains(attempt) || isBelowLowWater(attempt)) {
      return Set.of(Verdict.SETTLED);
    }
    var others = List.copyOf(holds.values());
    if (claimsOf(part).stream().anyMatch(claim -> isHopeless(claim.getPattern(), part, others))) {
      return others.isEmpty() ? Set.of(Verdict.STALE) : Set.of(Verdict.STALE, Verdict.BUSY);
    }
    var all = new ArrayList<>(others);
    all.add(part);
    for (int i = 0; i < all.size(); i++) {
      var rest = new ArrayList<>(all);
      var own = rest.remove(i);
      if (!claimsOf(own).stream()
          .allMatch(
              claim ->
                  possible(claim.getPattern(), rest).allMatch(count -> allows(claim, count)))) {
        return Set.of(Verdict.BUSY);
      }
    }
    holds.put(attempt, part);
    return Set.of(Verdict.GRANTED);
  }

  void settle(AttemptId attempt, @Nullable Position position) {
    settled.add(attempt);
    var part = holds.remove(attempt);
    if (part != null && position != null) {
      commits.add(new Commit(position, part.getDeltasList()));
      net(part.getDeltasList()).forEach((item, change) -> add(counts, item, change));
    }
  }

  void raise(AttemptId lowWater) {
    lowWaters.add(lowWater);
    holds.keySet().removeIf(this::isBelowLowWater);
  }

  /** Replays the commits below a position, where the real space undoes those above. */
  Map<Item, Long> at(Position position) {
    return net(
        commits.stream()
            .filter(commit -> SerialOrder.isBefore(commit.position(), position))
            .flatMap(commit -> commit.deltas().stream())
            .toList());
  }

  static List<Row> rows(Map<Item, Long> counts, Query query) {
    var wanted = query.getPattern().getChannel();
    var matches = Patterns.matcher(query.getPattern());
    var rows = new ArrayList<Row>();
    counts.forEach(
        (item, count) -> {
          var channel = item.channel();
          if ((query.getEveryKey()
                  ? channel.getName().equals(wanted.getName())
                  : channel.equals(wanted))
              && matches.test(item.tuple())) {
            rows.add(
                Row.newBuilder()
                    .setKey(channel.getKey())
                    .setTuple(item.tuple())
                    .setCount(count)
                    .build());
          }
        });
    return rows;
  }

  static long count(Map<Item, Long> counts, Pattern pattern) {
    return rows(counts, Query.newBuilder().setPattern(pattern).build()).stream()
        .mapToLong(Row::getCount)
        .sum();
  }

  static boolean allows(Claim claim, long count) {
    return count >= claim.getMin() && (!claim.hasMax() || count <= claim.getMax());
  }

  /** Whether no subset of the holds makes all of a part's claims on this pattern true. */
  private boolean isHopeless(Pattern pattern, Part part, List<Part> others) {
    var claims = claimsOf(part).stream().filter(it -> it.getPattern().equals(pattern)).toList();
    return possible(pattern, others)
        .noneMatch(count -> claims.stream().allMatch(it -> allows(it, count)));
  }

  /** The pattern's count after each subset of the holds that might commit. */
  private Stream<Long> possible(Pattern pattern, List<Part> others) {
    var possible = new ArrayList<>(List.of(count(counts, pattern)));
    for (var other : others) {
      long change = count(net(other.getDeltasList()), pattern);
      possible.addAll(possible.stream().map(count -> count + change).toList());
    }
    return possible.stream();
  }

  private static List<Claim> claimsOf(Part part) {
    var claims = new ArrayList<>(part.getClaimsList());
    net(part.getDeltasList())
        .forEach(
            (item, change) ->
                claims.add(
                    Messages.atLeast(-change, Patterns.exactly(item.channel(), item.tuple()))));
    return claims;
  }

  private static Map<Item, Long> net(List<Delta> deltas) {
    var net = new LinkedHashMap<Item, Long>();
    deltas.forEach(
        it -> net.merge(new Item(it.getChannel(), it.getTuple()), it.getChange(), Long::sum));
    net.values().removeIf(change -> change == 0);
    return net;
  }

  private static void add(Map<Item, Long> counts, Item item, long change) {
    counts.merge(item, change, (a, b) -> a + b == 0 ? null : a + b);
  }

  private boolean isBelowLowWater(AttemptId attempt) {
    return lowWaters.stream()
        .anyMatch(
            it -> it.getHome() == attempt.getHome() && attempt.getCounter() < it.getCounter());
  }
}
