package dev.fermata.core.view;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Callback;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.tuple.ChannelUse;
import dev.fermata.core.tuple.Namespace;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges one lane's uses of other namespaces' channels, by the {@link Grants} in its view.
 *
 * <p>Invariant: it refuses only by a view that it has fetched since it was asked. It allows only by
 * one that has every revocation which had returned by then.
 */
public final class GrantGate {
  private final Router router;
  private final Loop loop;
  private final ViewRefresher refresher;
  private final ViewRefresher withAllGrants;
  private final CurrentView current;

  public GrantGate(Router router, Loop loop, CurrentView current) {
    this.router = router;
    this.loop = loop;
    this.refresher = new ViewRefresher(router);
    this.withAllGrants = new ViewRefresher(current::await);
    this.current = current;
  }

  /**
   * Runs {@code allowed}, or else says that a use is forbidden or that the view cannot be had.
   *
   * @param foreign uses of channels that are not the user's own
   */
  public <T> void check(
      Namespace user,
      Collection<ChannelUse> foreign,
      Runnable allowed,
      Consumer<Outcome<T>> otherwise) {
    if (foreign.isEmpty()) {
      allowed.run();
      return;
    }
    var late = new Outcome.Unknown<T>("The control group, which has the grants, did not answer.");
    var judge =
        new Callback<Boolean>(
            fetched -> {
              var use = forbidden(user, foreign);
              if (!fetched) {
                otherwise.accept(late);
              } else if (use == null) {
                allowed.run();
              } else {
                otherwise.accept(new Outcome.Refused<>(Outcome.Why.FORBIDDEN, explain(user, use)));
              }
            });
    var once = judge.andThen(_ -> judge.cancel());
    var deadline = loop.after(loop.timings().request().timeoutMillis, () -> once.accept(false));
    Runnable fetched =
        () -> {
          deadline.cancel();
          once.accept(true);
        };
    withAllGrants.refresh(() -> refresher.refreshUnless(forbidden(user, foreign) == null, fetched));
  }

  /** See {@link CurrentView#await}. */
  public void withCurrentView(Runnable task) {
    current.await(task);
  }

  /** Makes a read of these channels. It is judged again at its end, since it may be a long poll. */
  public <T> void read(
      Namespace user,
      Stream<String> channels,
      Consumer<Consumer<Outcome<T>>> read,
      Consumer<Outcome<T>> then) {
    var foreign =
        channels
            .filter(channel -> !user.owns(channel))
            .map(channel -> new ChannelUse(channel, ChannelUse.Right.READ))
            .toList();
    Consumer<Outcome<T>> judgeAgain = found -> check(user, foreign, () -> then.accept(found), then);
    check(user, foreign, () -> read.accept(judgeAgain), then);
  }

  private @Nullable ChannelUse forbidden(Namespace user, Collection<ChannelUse> uses) {
    for (var use : uses) {
      if (!Grants.allow(router.view(), user, use)) {
        return use;
      }
    }
    return null;
  }

  private static String explain(Namespace user, ChannelUse use) {
    return "The namespace '%1$s' has no grant to %4$s on the channel '%3$s' of '%2$s'. An admin gives one with: fermata grant %2$s %3$s --to %1$s --%4$s"
        .formatted(
            user, Namespace.of(use.channel()), Namespace.localName(use.channel()), use.right());
  }
}
