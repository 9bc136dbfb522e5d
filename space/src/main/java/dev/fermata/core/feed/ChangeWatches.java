package dev.fermata.core.feed;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.AwaitChange;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.tuple.FairPlaces;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.SerialOrder;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The long polls of one lane's change feed readers. All readers of one channel name share one long
 * poll at each shard, which stays open when another shard wakes them. So an idle shard is asked
 * once in a few seconds, however busy the others are.
 */
final class ChangeWatches {
  private static final int MAX_READERS = 20_000;

  /** Each name costs a request at every shard. */
  private static final int MAX_NAMES = 1_024;

  private record Poll(Position after, PendingRequest pending) {}

  private final class Reader {
    final Runnable wake;
    final Loop.Timer timer;

    Reader(Watch watch, long waitMillis, Runnable wake) {
      this.wake = wake;
      this.timer = loop.after(waitMillis, () -> watch.release(this));
    }
  }

  /** The readers and the shards' polls of one name. */
  private final class Watch {
    final String name;
    final Set<Reader> readers = new LinkedHashSet<>();
    final Map<Integer, Poll> polls = new HashMap<>();

    Watch(String name) {
      this.name = name;
      namePlaces.take(Namespace.of(name));
    }

    /**
     * Ensures that each shard has a poll for changes above this position. A poll that starts at a
     * later position could miss a change, so it is replaced.
     */
    void cover(Position after) {
      for (int shard = 0; shard < router.shardMap().count(); shard++) {
        var open = polls.get(shard);
        if (open != null && SerialOrder.isBefore(after, open.after)) {
          open.pending.cancel();
          open = null;
        }
        if (open == null) {
          poll(shard, after);
        }
      }
    }

    void release(Reader reader) {
      if (readers.remove(reader)) {
        readerPlaces.release(Namespace.of(name));
        reader.timer.cancel();
        reader.wake.run();
      }
    }

    private void poll(int shard, Position after) {
      var await =
          AwaitChange.newBuilder()
              .setChannel(name)
              .setAfter(after)
              .setWaitMillis(loop.timings().shard().changePollMillis);
      var request =
          Request.newBuilder()
              .setSpace(SpaceRequest.newBuilder().setAwaitChange(await))
              .setShards(router.shardMap().count());
      var pending =
          router.ask(
              Groups.ofShard(shard),
              request.build(),
              loop.timings().shard().changePollMillis,
              response -> onAnswer(shard, after, response.getSpace().getChanged()));
      polls.put(shard, new Poll(after, pending));
    }

    private void onAnswer(int shard, Position after, boolean changed) {
      polls.remove(shard);
      if (changed) {
        List.copyOf(readers).forEach(this::release);
      } else if (!readers.isEmpty()) {
        poll(shard, after);
      }
      if (polls.isEmpty() && readers.isEmpty() && watches.remove(name, this)) {
        namePlaces.release(Namespace.of(name));
      }
    }
  }

  private final Router router;
  private final Loop loop;
  private final Map<String, Watch> watches = new HashMap<>();
  private final FairPlaces readerPlaces = new FairPlaces(MAX_READERS);
  private final FairPlaces namePlaces = new FairPlaces(MAX_NAMES);

  ChangeWatches(Router router, Loop loop) {
    this.router = router;
    this.loop = loop;
  }

  /**
   * Calls back once, when there may be a change above the position or the wait is over.
   *
   * @return false if too many wait already for the channels of this one's namespace
   */
  boolean await(String name, Position after, long waitMillis, Runnable wake) {
    var owner = Namespace.of(name);
    if (!readerPlaces.hasRoomFor(owner)
        || !(watches.containsKey(name) || namePlaces.hasRoomFor(owner))) {
      return false;
    }
    var watch = watches.computeIfAbsent(name, Watch::new);
    readerPlaces.take(owner);
    watch.readers.add(new Reader(watch, waitMillis, wake));
    watch.cover(after);
    return true;
  }
}
