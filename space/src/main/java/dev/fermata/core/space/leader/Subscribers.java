package dev.fermata.core.space.leader;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.schema.AwaitFired;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Subscribe;
import dev.fermata.core.schema.SubscriptionState;
import dev.fermata.core.schema.Watch;
import dev.fermata.core.space.Hold;
import dev.fermata.core.tuple.ChannelHashes;
import dev.fermata.core.tuple.FairLines;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The watches that each home keeps on this shard's leader. They are soft state, as in ZooKeeper: a
 * home sends them in numbered batches, collects those that have fired with one long poll, and sends
 * them all again when it hears that its subscription is unknown.
 *
 * <p>Invariant: while a subscription's token is valid, each of its watches is registered, or is
 * queued until the home acknowledges it, or the subscription is marked to be ended.
 */
public final class Subscribers {

  private static final SubscriptionState UNKNOWN = SubscriptionState.getDefaultInstance();

  /** Further changes are left to the polling. */
  private static final int MAX_QUEUED_CHANGES = 4_096;

  private final Watchers watchers;
  private final DeadlineQueue deadlines;
  private final Loop loop;
  private final Map<Integer, Subscriber> byHome = new HashMap<>();

  /**
   * Those with claims that found no room. Each is told when such a channel changes, and then sends
   * its watches there again. Its subscription is also ended at a lease check, which polls them all.
   */
  private final Set<Subscriber> overflowed = new LinkedHashSet<>();

  Subscribers(Watchers watchers, DeadlineQueue deadlines, Loop loop) {
    this.watchers = watchers;
    this.deadlines = deadlines;
    this.loop = loop;
  }

  SubscriptionState update(Subscribe batch) {
    return byHome.computeIfAbsent(batch.getHome(), Subscriber::new).update(batch);
  }

  void poll(AwaitFired poll, Consumer<SubscriptionState> reply) {
    var subscriber = byHome.get(poll.getHome());
    if (subscriber == null || !subscriber.renews(poll.getToken())) {
      reply.accept(UNKNOWN);
    } else {
      subscriber.poll(poll, reply);
    }
  }

  void committed(Hold hold) {
    if (!overflowed.isEmpty()) {
      for (var part : hold.channelParts()) {
        if (!part.changes().isEmpty()) {
          changed(part.channel());
        }
      }
    }
  }

  void changed(ChannelId channel) {
    int channelHash = ChannelHashes.of(channel);
    overflowed.forEach(subscriber -> subscriber.noteChange(channelHash));
  }

  private static Namespace namespaceOf(Watch fired) {
    return fired.hasChannelHash() ? Namespace.INTERNAL : Namespace.of(fired.getWorkflow());
  }

  private record HeldPoll(
      List<String> withoutRoom, Consumer<SubscriptionState> reply, Loop.Timer timeout) {}

  /**
   * One home's subscription. The watches of its previous subscription stay until the next lease
   * check, so that their workflows still wake promptly while the home's new leader sends the
   * watches again.
   */
  private final class Subscriber {
    private final class Entry extends Watchers.Watcher {
      final String workflow;
      final long revision;
      final long registeredWith = token;

      Entry(Watch watch) {
        workflow = watch.getWorkflow();
        revision = watch.getRevision();
      }

      @Override
      void fire() {
        entries.remove(workflow, this);
        queue(Watch.newBuilder().setWorkflow(workflow).setRevision(revision).build());
      }
    }

    final int home;

    /** By workflow, in the order of their registration. */
    final SequencedMap<String, Entry> entries = new LinkedHashMap<>();

    final FairLines<Watch> fired = new FairLines<>(Subscribers::namespaceOf);

    /** The fired watches that were sent, and that the home has not acknowledged. */
    final Deque<Watch> sent = new ArrayDeque<>();

    final Set<Integer> untoldChanges = new LinkedHashSet<>();
    UnwatchedChannels unwatched = new UnwatchedChannels(0);
    @Nullable HeldPoll held;
    long term;
    long number = -1;

    /** 0 while there is no subscription. */
    long token;

    long batches;
    long acknowledged;

    long renewedAtMillis = loop.millis();
    long scannedAtMillis = Long.MIN_VALUE;

    Subscriber(int home) {
      this.home = home;
      deadlines.after(loop.timings().shard().subscriptionLeaseMillis, this::checkLease);
    }

    SubscriptionState update(Subscribe batch) {
      if (batch.getSequence() == 0 && isSupersededBy(batch)) {
        open(batch);
      }
      boolean current = batch.getTerm() == term && batch.getNumber() == number;
      if (!current
          || !renews(batch.getSequence() == 0 ? token : batch.getToken())
          || batch.getSequence() > batches) {
        return UNKNOWN;
      }
      if (batch.getSequence() == batches) {
        batches++;
        scannedAtMillis = batch.getScanning() ? loop.millis() : Long.MIN_VALUE;
        batch.getWatchesList().forEach(this::replace);
      }
      return state().build();
    }

    boolean renews(long presented) {
      boolean valid = token != 0 && presented == token;
      if (valid) {
        renewedAtMillis = loop.millis();
      }
      return valid;
    }

    void poll(AwaitFired poll, Consumer<SubscriptionState> reply) {
      long received = poll.getReceived();
      if (received < acknowledged) {
        reply.accept(state().build()); // A late copy of a poll that has been answered.
        return;
      }
      for (; acknowledged < received && !sent.isEmpty(); acknowledged++) {
        sent.remove();
      }
      answerPoll(state());
      held =
          new HeldPoll(
              poll.getWithoutRoomList(),
              reply,
              deadlines.after(loop.timings().shard().subscriptionPollMillis, this::timeOut));
      answerPollIfFired();
    }

    private boolean isSupersededBy(Subscribe batch) {
      return batch.getTerm() > term || (batch.getTerm() == term && batch.getNumber() > number);
    }

    private void open(Subscribe batch) {
      end();
      term = batch.getTerm();
      number = batch.getNumber();
      token = loop.random().nextLong() | 1;
    }

    private void end() {
      token = 0;
      batches = 0;
      acknowledged = 0;
      if (overflowed.remove(this)) {
        unwatched = new UnwatchedChannels(unwatched.claims());
      }
      answerPoll(state());
    }

    private void replace(Watch watch) {
      var earlier = entries.remove(watch.getWorkflow());
      if (earlier != null) {
        watchers.remove(earlier);
      }
      if (watch.getClaimsCount() > 0) {
        var entry = new Entry(watch);
        entries.put(entry.workflow, entry);
        watchers.add(entry, watch.getClaimsList(), this::noteUnwatched);
        if (!entry.isWatching()) {
          entries.remove(entry.workflow);
        }
      }
    }

    private void noteUnwatched(Claim claim) {
      overflowed.add(this);
      unwatched.add(ChannelHashes.of(claim.getPattern().getChannel()));
    }

    /** Changes are gathered, or a busy channel would cost every home a round trip a commit. */
    void noteChange(int channelHash) {
      if (unwatched.mayHave(channelHash)
          && fired.size() + sent.size() + untoldChanges.size() < MAX_QUEUED_CHANGES
          && untoldChanges.add(channelHash)
          && untoldChanges.size() == 1) {
        deadlines.after(ShardTimings.GATHER_UNWATCHED_MILLIS, this::tellChanges);
      }
    }

    private void tellChanges() {
      untoldChanges.forEach(hash -> queue(Watch.newBuilder().setChannelHash(hash).build()));
      untoldChanges.clear();
    }

    private void queue(Watch watch) {
      if (fired.add(watch)) {
        loop.soon(this::answerPollIfFired);
      }
    }

    private void answerPollIfFired() {
      var poll = held;
      if (poll == null) {
        return;
      }
      while (sent.size() < Watchers.SLICE) {
        var next = fired.poll(namespace -> !poll.withoutRoom.contains(namespace.stored("")));
        if (next == null) {
          break;
        }
        sent.add(next);
      }
      if (!sent.isEmpty()) {
        answerPoll(state().addAllFired(sent));
      }
    }

    private void timeOut() {
      boolean empty =
          entries.isEmpty() && fired.isEmpty() && sent.isEmpty() && !overflowed.contains(this);
      answerPoll(state().setEmptyAfter(empty ? batches : 0));
    }

    private void answerPoll(SubscriptionState.Builder state) {
      var poll = held;
      held = null;
      if (poll != null) {
        poll.timeout.cancel();
        poll.reply.accept(state.build());
      }
    }

    private SubscriptionState.Builder state() {
      return SubscriptionState.newBuilder().setToken(token);
    }

    private void checkLease() {
      if (token == 0 && entries.isEmpty()) {
        byHome.remove(home);
        return;
      }
      long leaseMillis = loop.timings().shard().subscriptionLeaseMillis;
      long leftMillis = renewedAtMillis + leaseMillis - loop.millis();
      if (leftMillis <= 0) {
        end(); // Its home has had a whole lease in which to send its watches again.
      }
      removeEarlierEntries();
      // A scan that was cut short would begin again, and so never reach its last workflows.
      boolean isScanning = scannedAtMillis > loop.millis() - leaseMillis / 4;
      if (overflowed.contains(this) && !isScanning) {
        end();
      }
      deadlines.after(leftMillis > 0 ? leftMillis : leaseMillis, this::checkLease);
    }

    private void removeEarlierEntries() {
      for (int removed = 0; removed < Watchers.SLICE; removed++) {
        if (entries.isEmpty() || entries.firstEntry().getValue().registeredWith == token) {
          return;
        }
        watchers.remove(entries.pollFirstEntry().getValue());
      }
      deadlines.nextSlice(this::removeEarlierEntries);
    }
  }
}
