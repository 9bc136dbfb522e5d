package dev.fermata.core.home.pull;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.CallPoll;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.OfferedCall;
import dev.fermata.core.schema.Request;
import dev.fermata.core.service.PulledServices;
import dev.fermata.core.tuple.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Polls the homes for one service's calls, and keeps what they offer until a claim takes it. An
 * offer counts towards its service's limit and rate, so one that no claim takes soon is given back.
 * A home has one of these polls at a time, and none is sent while offers are left, which bounds
 * them.
 */
public final class Offers {
  /**
   * What is polled for: all of a service's calls, or only its confirms and releases.
   *
   * @param broker a random number, by which a home knows another broker's polls
   */
  record Source(String service, boolean onlyEndings, long broker) {}

  private record Offer(OfferedCall call, int shard, long cameAtMillis) {}

  private final Source source;
  private final Router router;
  private final Loop loop;
  private final Runnable arrived;
  private final Queue<Offer> offers = new ArrayDeque<>();
  private final Map<Integer, PendingRequest> polls = new TreeMap<>();

  /**
   * The homes whose offers were given back. Each is asked alone in its turn, since the nearest
   * would otherwise always answer first, and slow workers would never get to the others.
   */
  private final SequencedSet<Integer> passedOver = new LinkedHashSet<>();

  /** The home that has been asked alone since the last tick and has not answered, or -1. */
  private int askedAlone = -1;

  Offers(Source source, Router router, Loop loop, Runnable arrived) {
    this.source = source;
    this.router = router;
    this.loop = loop;
    this.arrived = arrived;
  }

  boolean hasAny() {
    declineOld();
    return !offers.isEmpty();
  }

  /** Takes at least one. Their requests together are no larger than one request may be. */
  List<OfferedCall> take(int limit) {
    var taken = new ArrayList<OfferedCall>();
    long bytes = 0;
    while (taken.size() < limit && !offers.isEmpty()) {
      bytes += offers.element().call.getRequestBytes();
      if (bytes > Limits.MAX_BODY_BYTES && !taken.isEmpty()) {
        break;
      }
      taken.add(offers.remove().call);
    }
    return taken;
  }

  void poll(long wanted) {
    if (askedAlone >= 0) {
      return;
    } else if (!passedOver.isEmpty()) {
      askedAlone = passedOver.removeFirst();
      poll(askedAlone, wanted);
      return;
    }
    for (int shard = 0; shard < router.shardMap().count(); shard++) {
      poll(shard, wanted);
    }
  }

  void tick() {
    if (askedAlone >= 0) {
      askedAlone = -1;
      passedOver.clear(); // Other workers may have emptied them all, and each would cost a tick.
    }
    declineOld();
  }

  boolean isIdle() {
    return offers.isEmpty() && polls.isEmpty() && passedOver.isEmpty();
  }

  void close() {
    polls.values().forEach(PendingRequest::cancel);
  }

  void decline(List<OfferedCall> calls) {
    decline(router, source.service, calls);
  }

  /** Tells the homes of these calls that they may offer them again. Otherwise the offers lapse. */
  public static void decline(Router router, String service, List<OfferedCall> calls) {
    var byHome = new TreeMap<Integer, CallPoll.Builder>();
    for (var call : calls) {
      byHome
          .computeIfAbsent(router.homeOf(call.getWorkflow()), _ -> CallPoll.newBuilder())
          .addDeclined(call);
    }
    byHome.forEach(
        (shard, poll) -> {
          var pending = ask(router, shard, poll.setService(service), _ -> {});
          pending.ifCutOff(pending::cancel);
        });
  }

  private void poll(int shard, long wanted) {
    if (polls.containsKey(shard)) {
      return;
    }
    long askedAtMillis = loop.millis();
    var poll =
        CallPoll.newBuilder()
            .setService(source.service)
            .setOnlyEndings(source.onlyEndings)
            .setBroker(source.broker)
            .setWanted((int) Math.min(wanted, PulledServices.MAX_CALLS_OF_A_CLAIM))
            .setWaitMillis(loop.timings().workflow().callPollMillis);
    polls.put(shard, ask(router, shard, poll, calls -> onOffer(shard, askedAtMillis, calls)));
  }

  private void onOffer(int shard, long askedAtMillis, List<OfferedCall> calls) {
    polls.remove(shard);
    askedAlone = shard == askedAlone ? -1 : askedAlone;
    calls.forEach(call -> offers.add(new Offer(call, shard, loop.millis())));
    // A poll that ends early and empty has been replaced by another broker's. The two would take
    // turns without a pause until one of them learns that it is deposed.
    if (!calls.isEmpty()
        || loop.millis() - askedAtMillis >= loop.timings().workflow().offerMillis) {
      arrived.run();
    }
  }

  private void declineOld() {
    long oldAtMillis = loop.millis() - loop.timings().workflow().offerMillis;
    var old = new ArrayList<OfferedCall>(0);
    while (!offers.isEmpty() && offers.element().cameAtMillis < oldAtMillis) {
      passedOver.add(offers.element().shard);
      old.add(offers.remove().call);
    }
    decline(old);
  }

  private static PendingRequest ask(
      Router router, int shard, CallPoll.Builder poll, Consumer<List<OfferedCall>> then) {
    return router.ask(
        Groups.ofShard(shard),
        Request.newBuilder().setHome(HomeRequest.newBuilder().setPoll(poll)).build(),
        poll.getWaitMillis(),
        response -> then.accept(response.getHome().getOffered().getCallsList()));
  }
}
