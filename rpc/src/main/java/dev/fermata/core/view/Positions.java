package dev.fermata.core.view;

import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Callback;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.RestoredPositions;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Increment;
import dev.fermata.core.schema.Offer;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One lane's source of positions: a linearizable counter without a leader. A request goes to every
 * {@link CounterReplica}, and any majority of one membership is enough ({@link CounterQuorum}), so
 * no single node is on a commit's path. Reading the counter follows the register of Attiya, Bar-Noy
 * and Dolev (ABD), with its write-back.
 *
 * <p>A voter takes its own ticks first, and has the others count on from there. It raises its own
 * replica at once, so of three voters it needs only the first other that answers.
 *
 * <p>While the counter is busy, a request goes to one voter instead, which adds it to its own next
 * request ({@link ProxyChooser}). If that voter is late, the request goes to all after all.
 *
 * <p>Callers in the same turn of the loop share a request. Invariant: no caller joins a request
 * that was already sent, since its answer may be older than the call.
 */
public final class Positions implements Sequencer {
  /**
   * Several requests may be in flight, so that a caller need not wait for an earlier round trip.
   */
  static final int MAX_IN_FLIGHT = 16;

  /** A larger request is not sent to a proxy, so that the sum of a proxy's requests is an int. */
  public static final int MAX_PROXIED_TICKS = 10_000;

  /** A proxy drops requests beyond these, and their senders then ask all voters themselves. */
  private static final int MAX_GATHERED_FOR_OTHERS = 10_000;

  /** Wants consecutive ticks, and is given the last of them and the voter that took them. */
  private record Asker(int ticks, ObjIntConsumer<Position> then, BooleanSupplier isCancelled) {}

  private final Router router;
  private final CounterReplica own;
  private final ProxyChooser proxies;
  private final Loop loop;
  private final Map<Long, Batch> inFlight = new HashMap<>();
  private List<Asker> gathering = new ArrayList<>();
  private long nextId;

  /**
   * The highest counter that this lane has chosen. Requests carry it, to raise replicas that are
   * behind.
   */
  private Position highest = Position.getDefaultInstance();

  private boolean sendIsDue;

  /** Whether it is gathering for others. Their requests must not be passed from proxy to proxy. */
  private boolean isProxy;

  /** How many of those that are gathering can still wait, until the timer fires. */
  private int lazyAskers;

  private Loop.Timer lazyTimer = () -> {};
  private boolean refreshing;

  public Positions(Router router, Loop loop, CounterReplica own) {
    this.router = router;
    this.own = own;
    this.loop = loop;
    this.proxies = new ProxyChooser(router.self().getNode(), router.lane(), loop);
    // A random first id keeps answers to an earlier process of this node from matching a request.
    this.nextId = loop.random().nextLong();
  }

  /** Waits for as long as no majority of the control group answers. */
  @Override
  public void next(Consumer<Position> then) {
    gathering.add(askerForOne(then));
    if (Callback.isTimeToSweep(gathering.size())) {
      gathering.removeIf(asker -> asker.isCancelled.getAsBoolean());
    }
    sendSoon();
  }

  /**
   * Waits for a request in flight to end, so the request rate follows the round trip and not the
   * load. A request to a proxy does not wait, since the proxy does.
   */
  @Override
  public void nextBatched(Consumer<Position> then) {
    gathering.add(askerForOne(then));
    if (inFlight.isEmpty() || proxies.choose(router.view()) != null) {
      sendSoon();
    }
  }

  /** Like {@link #next}, but waits a little for another caller, rather than load a proxy. */
  void nextLazily(Consumer<Position> then) {
    if (proxies.choose(router.view()) == null) {
      next(then);
      return;
    }
    gathering.add(askerForOne(then));
    if (lazyAskers++ == 0) {
      lazyTimer =
          loop.after(
              loop.timings().control().lazyPositionMillis,
              () -> {
                lazyAskers = 0;
                sendSoon();
              });
    }
  }

  /** Requests that are sent from now on raise the counter this far. */
  void raiseTo(Position counter) {
    highest = SerialOrder.later(highest, counter);
  }

  /** Serves as another lane's proxy: fetches its ticks with this lane's next request. */
  public void fetchFor(String node, Packet request) {
    if (gathering.size() >= MAX_GATHERED_FOR_OTHERS) {
      return;
    }
    isProxy = true;
    raiseTo(request.getIncrement().getAtLeast());
    var answer = Packet.newBuilder().setLane(request.getReplyLane()).setId(request.getId());
    gathering.add(
        new Asker(
            request.getIncrement().getTicks(),
            (last, voter) -> {
              var offer = Offer.newBuilder().setChosen(true).setReached(last).setVoter(voter);
              router.send(node, answer.setOffer(offer).build());
            },
            () -> false));
    if (inFlight.isEmpty()) {
      sendSoon();
    }
  }

  private Asker askerForOne(Consumer<Position> then) {
    return new Asker(
        1,
        (tick, voter) -> {
          // A restored cluster counts on from its backup's epoch, so that its positions sort later.
          long term = RestoredPositions.termOffset(router.view()) + tick.getTerm();
          long counter =
              router.view().getCounterOffset()
                  + tick.getCounter() * CounterQuorum.MAX_VOTERS
                  + slotOf(voter);
          var position = Position.newBuilder().setTerm(term).setCounter(counter).build();
          router.see(position);
          then.accept(position);
        },
        () -> Callback.isCancelled(then));
  }

  /**
   * A voter's place within a tick. The first eight, more than a group has, get even places. So
   * there is a position between any two commits, at which a page of the change feed can end.
   *
   * <p>Earlier versions used the voter's own number. None of the eight gets another's number, so
   * positions stay unique while both versions run.
   */
  private static int slotOf(int voter) {
    int half = CounterQuorum.MAX_VOTERS / 2;
    if (voter >= half) {
      return 2 * (voter - half) + 1;
    }
    return voter % 2 == 0 ? voter : half + voter - 1;
  }

  public void onOffer(String node, Packet packet) {
    var batch = inFlight.get(packet.getId());
    if (batch != null) {
      batch.onOffer(node, packet.getOffer());
    }
  }

  private void sendSoon() {
    if (!sendIsDue) {
      sendIsDue = true;
      loop.late(
          () -> {
            sendIsDue = false;
            send();
          });
    }
  }

  private void send() {
    if (gathering.size() <= lazyAskers || inFlight.size() == MAX_IN_FLIGHT) {
      return;
    }
    lazyAskers = 0;
    lazyTimer.cancel();
    var batch = new Batch(nextId++, gathering);
    gathering = new ArrayList<>();
    inFlight.put(batch.id, batch);
    batch.start(isProxy ? null : proxies.choose(router.view()));
    isProxy = false;
  }

  /**
   * Refreshes the view, as the members may have changed. The router also learns if it is cut off.
   */
  private void refreshView() {
    if (!refreshing && Views.isBootstrapped(router.view())) {
      refreshing = true;
      ControlRequests.refresh(router, () -> refreshing = false);
    }
  }

  private String self() {
    return router.self().getNode();
  }

  private List<String> replicas() {
    var view = router.view();
    return Views.isBootstrapped(view)
        ? view.getGroups(Groups.CONTROL).getReplicasList()
        : List.of();
  }

  /** One request, and the callers that share it. */
  private final class Batch {
    final long id;
    private final List<Asker> askers;
    private final int ticks;
    private final long startedAtMillis = loop.millis();
    private final Map<Long, CounterQuorum> byMembership = new HashMap<>(2);
    private Loop.Timer resend = () -> {};
    private Loop.@Nullable Timer secondRound;
    private long secondRoundMillis = ControlTimings.SECOND_ROUND_MILLIS;

    Batch(long id, List<Asker> askers) {
      this.id = id;
      this.askers = askers;
      this.ticks = askers.stream().mapToInt(Asker::ticks).sum();
    }

    void start(@Nullable String proxy) {
      if (proxy == null || ticks > MAX_PROXIED_TICKS) {
        askAll();
        return;
      }
      router.send(
          proxy,
          packet(Increment.newBuilder().setAtLeast(highest).setTicks(ticks).setProxied(true)));
      resend =
          loop.after(
              proxies.patienceMillis(),
              () -> {
                proxies.onLate(proxy);
                askAll();
              });
    }

    private void askAll() {
      resend = loop.after(loop.timings().control().positionResendMillis, this::onTimeout);
      increment(replicas(), ticks);
    }

    void onOffer(String node, Offer offer) {
      if (!offer.hasReached()) {
        return;
      }
      if (offer.getChosen()) {
        raiseTo(offer.getReached());
        finish(offer);
        return;
      }
      var offers = add(node, offer);
      var choice = offers.choice();
      if (choice != null) {
        raiseTo(choice.getReached());
        if (offers.behind(choice).contains(self())) {
          writeBackHere();
          choice = offers.choice();
        }
      }
      if (choice != null && offers.isWrittenBack(choice)) {
        finish(choice);
      } else if (secondRound == null && (choice != null || byMembership.size() > 1)) {
        secondRound = loop.after(secondRoundMillis, () -> beginSecondRound(offers));
      }
    }

    private CounterQuorum add(String node, Offer offer) {
      var offers =
          byMembership.computeIfAbsent(
              offer.getMembership(), _ -> new CounterQuorum(offer.getIncarnationsCount()));
      offers.add(node, offer);
      return offers;
    }

    private void writeBackHere() {
      var raised = own.increment(highest, 0);
      if (raised.hasReached()) {
        var _ = add(self(), raised);
      }
    }

    /** Writes the choice back, or asks again while a change of members is spreading. */
    private void beginSecondRound(CounterQuorum offers) {
      secondRound = null;
      secondRoundMillis =
          Math.min(2 * secondRoundMillis, loop.timings().control().positionResendMillis);
      var choice = offers.choice();
      if (choice != null && byMembership.size() == 1) {
        increment(offers.behind(choice), 0);
      } else {
        increment(replicas(), ticks);
      }
    }

    /**
     * Resends the request. Earlier offers remain valid, so this also serves as their write-back.
     */
    private void onTimeout() {
      refreshView();
      askAll();
    }

    private void increment(List<String> nodes, int by) {
      var offer = nodes.contains(self()) ? own.increment(highest, by) : Offer.getDefaultInstance();
      var atLeast = highest;
      if (offer.hasReached()) {
        var reached = offer.getReached();
        atLeast = reached.toBuilder().setCounter(reached.getCounter() - by).build();
      }
      var packet = packet(Increment.newBuilder().setAtLeast(atLeast).setTicks(by));
      for (var node : nodes) {
        if (!node.equals(self())) {
          router.send(node, packet);
        }
      }
      onOffer(self(), offer);
    }

    private Packet packet(Increment.Builder increment) {
      var packet = Packet.newBuilder().setLane(router.lane()).setId(id);
      return packet.setReplyLane(router.lane()).setIncrement(increment).build();
    }

    private void finish(Offer choice) {
      inFlight.remove(id);
      resend.cancel();
      if (secondRound != null) {
        secondRound.cancel();
      }
      var reached = choice.getReached();
      proxies.onFinished(reached, loop.millis() - startedAtMillis);
      send();
      long tick = reached.getCounter() - ticks;
      for (var asker : askers) {
        tick += asker.ticks();
        try {
          asker.then().accept(reached.toBuilder().setCounter(tick).build(), choice.getVoter());
        } catch (DamagedStoreException damage) {
          damage.stopMachine();
        }
      }
    }
  }
}
