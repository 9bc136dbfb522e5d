package dev.fermata.verification.simulation.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Dossiers;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The service of the {@link Dossiers}. It checks that a deed or an ending has one key and body. */
final class Registry {
  static final String NAME = "registry";

  /** The first notice of each workflow's ending. */
  final Map<String, JsonNode> endings = new TreeMap<>();

  private final World world;
  private final SeededRandom random;
  private final BooleanSupplier runsOnce;
  private final Map<String, List<Object>> firstRequests = new HashMap<>();
  private final Map<String, Integer> failuresLeft = new HashMap<>();

  Registry(World world, SeededRandom random, BooleanSupplier runsOnce) {
    this.world = world;
    this.random = random;
    this.runsOnce = runsOnce;
  }

  CallTransport.Result serve(CallTransport.Post post) {
    if (post.operation().equals("review")) {
      return status(200);
    }
    var name = post.workflow() + "'s " + post.operation();
    var request = List.<Object>of(post.idempotencyKey(), post.body().toStringUtf8());
    var first = firstRequests.computeIfAbsent(name, _ -> request);
    if (!first.equals(request) && runsOnce.getAsBoolean()) {
      world.fail(Check.ONE_KEY, "%s came as %s, and then as %s".formatted(name, first, request));
    }
    if (post.operation().equals("closed")) {
      world.reach(CoveragePoint.END_NOTICE);
      endings.putIfAbsent(post.workflow(), Json.parse(post.body().toStringUtf8()));
    }
    if (random.chance(0.1)) {
      return new CallTransport.Broken("dropped");
    }
    failuresLeft.computeIfAbsent(
        name, _ -> random.chance(0.3) ? random.between(1, 2 * Dossiers.ATTEMPTS) : 0);
    return status(failuresLeft.merge(name, -1, Integer::sum) >= 0 ? 503 : 200);
  }

  private static CallTransport.Result status(int status) {
    return new CallTransport.Responded(status, ByteString.copyFromUtf8("{}"));
  }
}
