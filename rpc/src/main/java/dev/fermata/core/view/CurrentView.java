package dev.fermata.core.view;

import dev.fermata.core.rpc.Callback;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Position;
import java.util.function.Consumer;

/**
 * Makes sure that a lane's view has every deploy and grant that has returned. No clock is involved,
 * since a suspended machine's may stand still. The control leader is asked only after a change.
 *
 * <p>Invariant: such a change returns only once the counter of {@link Positions} has an epoch from
 * after its commit. So a view that was fetched in the counter's present epoch lacks none.
 */
public final class CurrentView {
  private final Router router;
  private final Positions positions;
  private long fetchedInEpoch = -1;

  public CurrentView(Router router, Positions positions) {
    this.router = router;
    this.positions = positions;
  }

  /**
   * Calls back once the view has all that had returned at this call. Callers bound their number.
   */
  public void await(Runnable then) {
    positions.next(position -> fetchIfOlderThan(position, then));
  }

  /** The same for a start, which may wait a little in a busy cluster. */
  public void awaitLazily(Runnable then) {
    positions.nextLazily(position -> fetchIfOlderThan(position, then));
  }

  private void fetchIfOlderThan(Position position, Runnable then) {
    if (position.getTerm() == fetchedInEpoch) {
      then.run();
      return;
    }
    ControlRequests.refresh(
        router,
        () -> {
          fetchedInEpoch = position.getTerm();
          then.run();
        });
  }

  /**
   * Begins a new epoch after a change, and calls back once no lane can miss it.
   *
   * @param atEnd is given tasks that cancel the steps
   */
  public void publish(Runnable then, Consumer<Runnable> atEnd) {
    var raised = new Callback<Position>(_ -> then.run());
    var enrolment =
        ControlRequests.control(
            router,
            ControlRequest.newBuilder().setEnrol(true),
            response -> {
              if (response.getEpoch() == 0) {
                publish(then, atEnd);
              } else {
                positions.raiseTo(Position.newBuilder().setTerm(response.getEpoch()).build());
                positions.next(raised);
              }
            });
    atEnd.accept(enrolment::cancel);
    atEnd.accept(raised::cancel);
  }
}
