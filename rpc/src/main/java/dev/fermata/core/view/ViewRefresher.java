package dev.fermata.core.view;

import dev.fermata.core.rpc.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Brings a lane's view up to date on demand, with one request at a time however many ask. */
public final class ViewRefresher {
  private static final int MAX_WAITING = 10_000;

  private final Consumer<Runnable> fetch;
  private List<Runnable> gathering = new ArrayList<>();

  /** Those who wait for the request in flight. */
  private List<Runnable> sent = new ArrayList<>();

  /** Requests are numbered from 1. */
  private long lastWanted;

  private long lastSent;
  private long lastAnswered;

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
    await(begin(), then);
  }

  /** The first half of {@link #refresh}, for one who has to wait for something else anyway. */
  public long begin() {
    long request = lastSent + 1;
    lastWanted = request;
    ask();
    return request;
  }

  /** The second half. It calls back at once if that request is answered. */
  public void await(long request, Runnable then) {
    var waiting = request == lastSent ? sent : gathering;
    if (request <= lastAnswered) {
      then.run();
    } else if (waiting.size() < MAX_WAITING) {
      waiting.add(then);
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
    if (lastAnswered < lastSent || lastWanted == lastSent) {
      return;
    }
    var batch = gathering;
    sent = batch;
    gathering = new ArrayList<>();
    lastSent++;
    fetch.accept(
        () -> {
          lastAnswered++;
          ask();
          batch.forEach(Runnable::run);
        });
  }
}
