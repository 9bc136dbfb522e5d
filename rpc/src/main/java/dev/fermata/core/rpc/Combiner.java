package dev.fermata.core.rpc;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one lane's requests about a hot channel, and sends those of each window as one. The
 * channel's leader says how long a window is ({@link HotChannels}). Gathering ends with the first
 * window that stays empty, and requests about other channels never wait.
 *
 * <p>A window also lasts until the last one has been answered. So a leader that falls behind gets
 * larger requests, and no more of them.
 *
 * <p>Invariant: no request joins one that has been sent, since its answer could then be too old.
 */
final class Combiner {
  private enum Kind {
    PREPARE,
    CHECK_OF_ENOUGH,
    CHECK_OF_TOO_FEW,
    FIND
  }

  /** What requests have in common if they may be combined. */
  private record Key(int group, int channel, Kind kind, int home, boolean hasPosition) {}

  private static final class Window {
    final Queue<PendingRequest> gathered = new ArrayDeque<>();
    long millis;
    int unanswered;
    boolean isOverdue;
  }

  private final Loop loop;
  private final Monitor monitor;
  private final OpenRequests requests;
  private final Map<Key, Window> windows = new HashMap<>();

  Combiner(Loop loop, Monitor monitor, OpenRequests requests) {
    this.loop = loop;
    this.monitor = monitor;
    this.requests = requests;
  }

  boolean isActive() {
    return !windows.isEmpty();
  }

  /** Returns whether it has taken the request, to send it later. */
  boolean gathers(PendingRequest ask) {
    var window = windows.isEmpty() ? null : windows.get(keyOf(ask));
    return window != null && window.millis > 0 && window.gathered.add(ask);
  }

  /** Follows the advice that has come with the response to a request. */
  void advise(PendingRequest ask, Response response) {
    var key = response.getGatherMillis() == 0 && windows.isEmpty() ? null : keyOf(ask);
    if (key != null) {
      advise(key, response);
    }
  }

  private void advise(Key key, Response response) {
    long millis = Math.clamp(response.getGatherMillis(), 0, loop.timings().rpc().maxGatherMillis);
    var window = windows.get(key);
    if (window != null) {
      window.millis = millis;
    } else if (millis > 0) {
      var first = new Window();
      first.millis = millis;
      windows.put(key, first);
      loop.after(millis, () -> close(key, first));
    }
  }

  private void close(Key key, Window window) {
    window.isOverdue = window.unanswered > 0;
    if (window.isOverdue) {
      return;
    }
    window.gathered.removeIf(ask -> ask.cancelled);
    if (window.gathered.isEmpty()) {
      windows.remove(key);
      return;
    }
    while (!window.gathered.isEmpty()) {
      sendFirstOf(window, key);
    }
    loop.after(window.millis, () -> close(key, window));
  }

  private void sendFirstOf(Window window, Key key) {
    var gathered = window.gathered;
    Combination combination =
        switch (key.kind) {
          case PREPARE -> new CombinedPrepare();
          case CHECK_OF_ENOUGH, CHECK_OF_TOO_FEW -> new CombinedCheck();
          case FIND -> new CombinedFind();
        };
    var members = new ArrayList<PendingRequest>();
    while (!gathered.isEmpty() && combination.add(gathered.element().request.getSpace())) {
      members.add(gathered.remove());
    }
    if (members.size() == 1) {
      requests.send(members.getFirst());
      return;
    }
    var request = Request.newBuilder().setSpace(combination.request()).build();
    Consumer<Response> answered =
        response -> {
          advise(key, response);
          passOn(response, combination, members);
          if (--window.unanswered == 0 && window.isOverdue) {
            close(key, window);
          }
        };
    window.unanswered++;
    monitor.combined(members.size());
    requests.send(requests.open(key.group, request, 0, answered));
  }

  private void passOn(Response response, Combination combination, List<PendingRequest> members) {
    boolean answersAll = combination.answersAll(response.getSpace());
    for (var member : members) {
      if (member.cancelled) {
        continue;
      }
      if (answersAll) {
        member.answer(response);
      } else {
        requests.send(member);
      }
    }
  }

  private static @Nullable Key keyOf(PendingRequest ask) {
    var space = ask.request.getSpace();
    Kind kind;
    if (space.hasPrepare() && CombinedPrepare.accepts(space.getPrepare())) {
      kind = Kind.PREPARE;
    } else if (CombinedCheck.accepts(space.getCheck())) {
      kind = space.getCheck().getClaims(0).hasMax() ? Kind.CHECK_OF_TOO_FEW : Kind.CHECK_OF_ENOUGH;
    } else if (CombinedFind.accepts(space.getFind())) {
      kind = Kind.FIND;
    } else {
      return null;
    }
    return new Key(
        ask.group,
        HotChannels.channelOf(space),
        kind,
        space.getPrepare().getAttempt().getHome(),
        space.getCheck().hasPosition());
  }
}
