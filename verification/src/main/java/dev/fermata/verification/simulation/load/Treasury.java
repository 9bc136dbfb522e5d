package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Tenants.Tariff;
import dev.fermata.verification.simulation.programs.Tenants.Word;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The service of the {@link TenantLoad}, with an address for each team. Like a real one that they
 * share, it has one table of idempotency keys, which outlasts any cluster.
 */
final class Treasury {
  private final World world;
  private final SeededRandom random;
  private final Map<String, Post> firstPayments = new HashMap<>();
  private final Map<String, String> invoiceOfKey = new HashMap<>();

  // Both are by Fermata-Call.
  private Map<String, Post> votes = new LinkedHashMap<>();
  private Map<String, Boolean> isConfirmed = new HashMap<>();

  Treasury(World world, SeededRandom random) {
    this.world = world;
    this.random = random;
  }

  static String addressOf(Namespace team) {
    return "http://" + team;
  }

  CallTransport.Result serve(Post post) {
    var team = Namespace.of(post.workflow());
    if (!post.baseUrl().equals(addressOf(team))) {
      world.fail(Check.WALLS, "a call of %s went to %s".formatted(team, post.baseUrl()));
    }
    if (random.chance(0.05)) {
      return new CallTransport.Responded(503, ByteString.EMPTY);
    }
    switch (post.operation()) {
      case "pay" -> pay(team + "'s " + post.body().toStringUtf8(), post);
      case "book" -> votes.putIfAbsent(post.call(), post);
      default -> end(post);
    }
    return random.chance(0.05)
        ? new CallTransport.Broken("dropped")
        : new CallTransport.Responded(200, LargeChannel.canonical(new Word(team.name())));
  }

  private void pay(String invoice, Post post) {
    var key = post.idempotencyKey();
    var first = firstPayments.computeIfAbsent(invoice, _ -> post);
    var other = invoiceOfKey.computeIfAbsent(key, _ -> invoice);
    if (!first.idempotencyKey().equals(key)) {
      world.fail(Check.BUSINESS_KEYS, "%s was paid under two keys".formatted(invoice));
    } else if (!other.equals(invoice)) {
      world.fail(Check.BUSINESS_KEYS, "%s has the key of %s".formatted(invoice, other));
    } else if (!first.call().equals(post.call())) {
      world.reach(CoveragePoint.SHARED_BUSINESS_KEY);
    }
  }

  private void end(Post post) {
    boolean confirms = post.operation().endsWith("/confirm");
    if (isConfirmed.computeIfAbsent(post.call(), _ -> confirms) != confirms) {
      world.fail(Check.ONE_ENDING, "it was confirmed and released: " + post);
    }
  }

  boolean hasOpenVotes(String workflow) {
    return votesOf(workflow).anyMatch(vote -> !isConfirmed.containsKey(vote.call()));
  }

  List<Tariff> confirmedFor(String workflow) {
    return votesOf(workflow)
        .filter(vote -> isConfirmed.getOrDefault(vote.call(), false))
        .map(vote -> Json.parse(vote.body().toStringUtf8(), Tariff.class))
        .toList();
  }

  private Stream<Post> votesOf(String workflow) {
    return votes.values().stream().filter(vote -> vote.workflow().equals(workflow));
  }

  /** Returns a task that takes its votes back to this moment. */
  Runnable save() {
    var votesByNow = new LinkedHashMap<>(votes);
    var endingsByNow = new HashMap<>(isConfirmed);
    return () -> {
      votes = votesByNow;
      isConfirmed = endingsByNow;
    };
  }

  /** A cluster that is restored from a backup may decide otherwise than the old one has. */
  void forgetVotes() {
    votes.clear();
    isConfirmed.clear();
  }
}
