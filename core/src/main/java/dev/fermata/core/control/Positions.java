package dev.fermata.core.control;

import dev.fermata.core.port.Loop;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One lane's source of positions. Those who ask in the same turn of the loop share a request, and
 * nobody joins a request that has left: its answer may be older than their question.
 */
public final class Positions {
  /** With one, a latecomer would wait out another's round trip before beginning its own. */
  static final int MOST_IN_FLIGHT = 16;

  private final Router router;
  private final Loop loop;
  private List<Consumer<Position>> gathering = new ArrayList<>();
  private int inFlight;

  public Positions(Router router, Loop loop) {
    this.router = router;
    this.loop = loop;
  }

  /**
   * Calls back with a position that nobody else gets, and that is above every one which anybody had
   * got before this call. It waits for as long as the control group has no leader.
   */
  public void next(Consumer<Position> then) {
    gathering.add(then);
    if (gathering.size() == 1) {
      loop.soon(this::send);
    }
  }

  private void send() {
    if (gathering.isEmpty() || inFlight == MOST_IN_FLIGHT) {
      return;
    }
    var batch = gathering;
    gathering = new ArrayList<>();
    inFlight++;
    Asks.control(
        router,
        ControlRequest.newBuilder().setPositions(batch.size()),
        response -> {
          inFlight--;
          send();
          share(response.getFirst(), batch);
        });
  }

  private static void share(Position first, List<Consumer<Position>> batch) {
    long counter = first.getCounter();
    for (var asker : batch) {
      asker.accept(Position.newBuilder().setTerm(first.getTerm()).setCounter(counter++).build());
    }
  }
}
