package dev.fermata.core.control;

import static java.util.function.Predicate.not;

import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.route.Asking;
import dev.fermata.core.route.Groups;
import dev.fermata.core.route.Polls;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One lane's source of positions. Those who ask in the same turn of the loop share a request, and
 * nobody joins a request that has left: its answer may be older than their question.
 *
 * <p>A position counts only if no later leader had been elected when it was asked for. The lane
 * sees to that itself: while it asks the leader, it asks enough followers for their terms. That
 * takes one round trip, and costs the leader one packet each way. If the witnesses fail it, it asks
 * again and has the leader confirm its own lead, which takes two.
 */
public final class Positions implements Sequencer {
  /** With one, a latecomer would wait out another's round trip before beginning its own. */
  static final int MOST_IN_FLIGHT = 16;

  /** How long witnesses may take after the leader has answered. */
  private static final long PATIENCE_MILLIS = 20;

  private final Router router;
  private final Loop loop;
  private final Witnesses witnesses;
  private List<Consumer<Position>> gathering = new ArrayList<>();
  private int inFlight;
  private boolean sendIsDue;

  public Positions(Router router, Loop loop) {
    this.router = router;
    this.loop = loop;
    this.witnesses = new Witnesses(router.self().getNode(), loop);
  }

  /** Waits for as long as the control group has no leader. */
  @Override
  public void next(Consumer<Position> then) {
    gathering.add(then);
    sendSoon();
  }

  /** Waits for a request that is out, so the requests follow the round trip and not the load. */
  @Override
  public void nextAtLeisure(Consumer<Position> then) {
    gathering.add(then);
    if (inFlight == 0) {
      sendSoon();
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
    if (gathering.isEmpty() || inFlight == MOST_IN_FLIGHT) {
      return;
    }
    var batch = new Batch(gathering);
    gathering = new ArrayList<>();
    inFlight++;
    batch.send();
  }

  /** Those who share a request. */
  private final class Batch {
    private final List<Consumer<Position>> askers;
    private final List<String> polled = witnesses.choose();
    private final Map<String, Polls.Answer> terms = new HashMap<>();
    private Runnable endPoll = () -> {};
    private Loop.Timer patience = () -> {};
    private @Nullable Asking confirming;
    private @Nullable ControlResponse unconfirmed;
    private boolean over;

    Batch(List<Consumer<Position>> askers) {
      this.askers = askers;
    }

    void send() {
      if (polled.isEmpty()) {
        askForConfirmed();
      } else {
        endPoll = router.polls().ask(Groups.CONTROL, polled, this::onTerm);
        Asks.control(router, request().setWitnessed(true), this::onUnconfirmed);
      }
    }

    private void onTerm(String witness, Polls.Answer answer) {
      terms.put(witness, answer);
      shareIfUpheld();
    }

    private void onUnconfirmed(ControlResponse response) {
      unconfirmed = response;
      shareIfUpheld();
      if (!over) {
        patience = loop.after(PATIENCE_MILLIS, this::giveUpOnWitnesses);
      }
    }

    private void shareIfUpheld() {
      if (unconfirmed != null && Witnesses.uphold(unconfirmed.getMandate(), terms)) {
        share(unconfirmed);
      }
    }

    /** A late witness may still win the race. */
    private void giveUpOnWitnesses() {
      polled.stream().filter(not(terms::containsKey)).forEach(witnesses::shun);
      askForConfirmed();
    }

    private void askForConfirmed() {
      confirming = Asks.control(router, request(), this::share);
    }

    private ControlRequest.Builder request() {
      return ControlRequest.newBuilder().setPositions(askers.size());
    }

    private void share(ControlResponse response) {
      over = true;
      if (confirming != null) {
        confirming.cancel();
      }
      endPoll.run();
      patience.cancel();
      witnesses.learn(response.getMandate());
      inFlight--;
      Positions.this.send();
      var first = response.getFirst();
      long counter = first.getCounter();
      for (var asker : askers) {
        try {
          asker.accept(
              Position.newBuilder().setTerm(first.getTerm()).setCounter(counter++).build());
        } catch (DamagedStoreException damage) {
          damage.stopMachine();
        }
      }
    }
  }
}
