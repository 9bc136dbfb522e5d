package dev.fermata.verification.simulation.stories;

import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.Loop;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The service of a {@link Succession}. It judges the deeds of both clusters together. */
final class Notary {
  private final World world;
  private final SeededRandom random;

  /** The key under which each deed was made, by its operation and subject. */
  private final Map<String, String> made = new HashMap<>();

  // These two are by Fermata-Call.
  private final Map<String, Post> prepares = new LinkedHashMap<>();
  private final Map<String, String> endings = new HashMap<>();

  Notary(World world) {
    this.world = world;
    this.random = SeededRandom.of(world);
  }

  CallTransport seenFrom(Loop loop) {
    return (post, then) -> {
      judge(post);
      loop.after(
          random.scale(1, 1_500),
          () -> then.accept(new CallTransport.Responded(200, Site.json("{}"))));
    };
  }

  private void judge(Post post) {
    var body = Json.parse(post.body().toStringUtf8());
    var operation = post.operation();
    if (operation.equals("hold") || operation.equals("vote")) {
      prepares.put(post.call(), post);
    } else if (!operation.contains("/")) {
      make(operation + " " + body.path("subject").asText(), post);
    } else if (!endings.computeIfAbsent(post.call(), _ -> operation).equals(operation)) {
      world.fail(Check.ONE_ENDING, "it was confirmed and released: " + post);
    } else if (operation.endsWith("/confirm")) {
      make(operation + " " + body.at("/request/subject").asText(), post);
    }
  }

  private void make(String deed, Post post) {
    var key = made.putIfAbsent(deed, post.idempotencyKey());
    if (key != null && (post.once() || !key.equals(post.idempotencyKey()))) {
      world.fail(Check.ONE_DEED, "%s was made again by %s".formatted(deed, post.workflow()));
    }
  }

  boolean has(String operation, String subject) {
    return made.containsKey(operation + " " + subject);
  }

  /** The workflows that have a prepare with no ending. */
  List<String> unended() {
    return prepares.values().stream()
        .filter(it -> !endings.containsKey(it.call()))
        .map(Post::workflow)
        .toList();
  }
}
