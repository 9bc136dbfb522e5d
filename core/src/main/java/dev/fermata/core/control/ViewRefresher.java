package dev.fermata.core.control;

import dev.fermata.core.rpc.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Brings a lane's view up to date on demand, with one request at a time however many ask. */
public final class ViewRefresher {
  private static final int MAX_WAITING = 10_000;

  private final Consumer<Runnable> fetch;
  private List<Runnable> gathering = new ArrayList<>();
  private boolean asking;

  public ViewRefresher(Router router) {
    this(then -> ControlRequests.refresh(router, then));
  }

  /** For another way to bring the view up to date, such as {@link CurrentView#await}. */
  public ViewRefresher(Consumer<Runnable> fetch) {
    this.fetch = fetch;
  }

  /**
   * Calls back once the router's view is at least as new as the cluster's was at this call. If too
   * many are waiting already it never does, so callers need a deadline.
   */
  public void refresh(Runnable then) {
    if (gathering.size() < MAX_WAITING) {
      gathering.add(then);
      ask();
    }
  }

  public void refreshUnless(boolean isGoodEnough, Runnable then) {
    if (isGoodEnough) {
      then.run();
    } else {
      refresh(then);
    }
  }

  private void ask() {
    if (asking || gathering.isEmpty()) {
      return;
    }
    var batch = gathering;
    gathering = new ArrayList<>();
    asking = true;
    fetch.accept(
        () -> {
          asking = false;
          ask();
          batch.forEach(Runnable::run);
        });
  }
}
