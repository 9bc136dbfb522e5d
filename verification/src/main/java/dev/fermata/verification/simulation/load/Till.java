package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.verification.simulation.programs.Sales;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The service of the {@link Sales}. It counts deeds for each sale and each payday, whichever
 * workflow or cluster sends them.
 */
final class Till {
  private final World world;
  private final SeededRandom random;

  /** The key under which each deed was made, by its operation and request. */
  private Map<String, String> made = new HashMap<>();

  private Map<String, Set<String>> senders = new HashMap<>();
  private int lapses;

  Till(World world, SeededRandom random) {
    this.world = world;
    this.random = random;
  }

  CallTransport.Result serve(CallTransport.Post post) {
    if (post.operation().equals("ask")) {
      return respond(200);
    }
    var deed = post.operation() + " " + post.body().toStringUtf8();
    count("a request for " + deed, post, (1 + lapses) * SalesLoad.ATTEMPTS);
    if (random.chance(0.2)) {
      return respond(429);
    }
    count(deed, post, SalesLoad.ATTEMPTS);
    var key = made.putIfAbsent(deed, post.idempotencyKey());
    if (key != null && (post.once() || !key.equals(post.idempotencyKey()))) {
      world.fail(Check.ONE_DEED, "%s was made again by %s".formatted(deed, post.workflow()));
    }
    return respond(random.chance(0.2) ? 504 : 200);
  }

  private void count(String what, CallTransport.Post post, int attempts) {
    var workflows = senders.computeIfAbsent(what, _ -> new TreeSet<>());
    if (workflows.add(post.workflow()) && workflows.size() > attempts) {
      world.fail(
          Check.ONE_DEED, "%s came from more than all attempts: %s".formatted(what, workflows));
    }
  }

  /** A consumer that is deleted, or leaves a tuple out, forgets the attempts that did nothing. */
  void onLapse() {
    lapses++;
  }

  /** Returns a task that takes its record back to this moment. */
  Runnable save() {
    var madeByNow = new HashMap<>(made);
    var sendersByNow = new HashMap<>(senders);
    sendersByNow.replaceAll((_, workflows) -> new TreeSet<>(workflows));
    return () -> {
      made = madeByNow;
      senders = sendersByNow;
    };
  }

  boolean isPaid(int sale) {
    var request = " {\"number\":" + sale + "}";
    return (made.containsKey("wire" + request) || made.containsKey("charge" + request))
        && !made.containsKey("refund" + request);
  }

  private CallTransport.Result respond(int status) {
    return new CallTransport.Responded(
        status, ByteString.copyFromUtf8("{\"yes\":" + random.chance(0.5) + "}"));
  }
}
