package dev.fermata.core.space.leader;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Watch;
import dev.fermata.core.schema.Watched;
import dev.fermata.core.space.Bounds;
import dev.fermata.core.space.Hold;
import dev.fermata.core.space.PatternMap;
import dev.fermata.core.space.Space;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Wakes blocked workflows when a commit makes one of their claims false.
 *
 * <p>One new job must not wake 200 takers. A commit wakes as many as it brought copies: those that
 * want fewest first, and of those the oldest. A woken taker may never commit, though, so while the
 * tuples stay, the others are woken in waves that double.
 */
final class Watchers {
  static final long WAVE_MILLIS = 250;

  private static final long LONGEST_WAIT_MILLIS = 600_000;
  private static final int MOST_WATCHERS = 1_000_000;

  private static final Comparator<Interest> BY_AGE = Comparator.comparingLong(Interest::number);
  private static final Comparator<Interest> BY_CEILING =
      Comparator.<Interest>comparingLong(it -> it.bounds().max()).thenComparing(BY_AGE);
  private static final Comparator<Interest> BY_FLOOR =
      Comparator.<Interest>comparingLong(it -> -it.bounds().min()).thenComparing(BY_AGE);

  /** One claim of one watcher. */
  private record Interest(long number, Watcher watcher, Topic topic, Bounds bounds) {}

  private final class Watcher {
    final List<Interest> interests = new ArrayList<>(1);
    final Consumer<Watched> reply;
    final Loop.Timer timer;

    Watcher(Watch watch, Consumer<Watched> reply) {
      this.reply = reply;
      long millis = Math.min(watch.getWaitMillis(), LONGEST_WAIT_MILLIS);
      this.timer = agenda.after(millis, () -> answer(this, false));
    }
  }

  /** Those who watch one pattern, each set led by the claim that is first to become false. */
  private static final class Topic {
    final Pattern pattern;
    final NavigableSet<Interest> floors = new TreeSet<>(BY_FLOOR);
    final NavigableSet<Interest> readers = new TreeSet<>(BY_CEILING);
    final NavigableSet<Interest> takers = new TreeSet<>(BY_CEILING);
    int interests;
    boolean waveIsDue;

    Topic(Pattern pattern) {
      this.pattern = pattern;
    }
  }

  private final Space space;
  private final Agenda agenda;
  private final Map<ChannelId, PatternMap<Topic>> topics = new HashMap<>();
  private long nextNumber;
  private int watchers;

  Watchers(Space space, Agenda agenda) {
    this.space = space;
    this.agenda = agenda;
  }

  void watch(Watch watch, Consumer<Watched> reply) {
    boolean changed = watch.getClaimsList().stream().anyMatch(this::isFalse);
    if (changed || watchers == MOST_WATCHERS) {
      reply.accept(Watched.newBuilder().setChanged(changed).build());
      return;
    }
    watchers++;
    var watcher = new Watcher(watch, reply);
    for (var claim : watch.getClaimsList()) {
      var topic = topic(claim.getPattern());
      var interest = new Interest(nextNumber++, watcher, topic, Bounds.of(claim));
      watcher.interests.add(interest);
      topic.interests++;
      if (interest.bounds().hasFloor()) {
        topic.floors.add(interest);
      }
      if (interest.bounds().hasCeiling()) {
        (claim.getForTake() ? topic.takers : topic.readers).add(interest);
      }
    }
  }

  void committed(Hold hold) {
    for (var stake : hold.stakes()) {
      var watched = topics.get(stake.channel());
      if (watched != null) {
        watched.nets(stake).forEach(this::wake);
      }
    }
  }

  private void wake(Topic topic, long newCopies) {
    if (topic.interests == 0) {
      return;
    }
    long count = space.channels.count(topic.pattern);
    while (leadsWithFalse(topic.floors, count)) {
      answer(topic.floors.first().watcher(), true);
    }
    while (leadsWithFalse(topic.readers, count)) {
      answer(topic.readers.first().watcher(), true);
    }
    long woken = 0;
    for (long left = newCopies; left > 0 && leadsWithFalse(topic.takers, count); woken++) {
      left -= topic.takers.first().bounds().max() + 1;
      answer(topic.takers.first().watcher(), true);
    }
    if (leadsWithFalse(topic.takers, count) && !topic.waveIsDue) {
      topic.waveIsDue = true;
      long wanted = topic.takers.first().bounds().max() + 1;
      long wave = (long) Math.min(2.0 * Math.max(woken, 1) * wanted, (double) Bounds.MOST);
      agenda.after(
          WAVE_MILLIS,
          () -> {
            topic.waveIsDue = false;
            wake(topic, wave);
          });
    }
  }

  private static boolean leadsWithFalse(NavigableSet<Interest> interests, long count) {
    return !interests.isEmpty() && !interests.first().bounds().includesAll(Bounds.exactly(count));
  }

  private boolean isFalse(Claim claim) {
    return !Bounds.of(claim).includesAll(Bounds.exactly(space.channels.count(claim.getPattern())));
  }

  private Topic topic(Pattern pattern) {
    var watched = topics.computeIfAbsent(pattern.getChannel(), _ -> new PatternMap<>());
    var topic = watched.get(pattern);
    if (topic == null) {
      topic = new Topic(pattern);
      watched.put(pattern, topic);
    }
    return topic;
  }

  private void answer(Watcher watcher, boolean changed) {
    watchers--;
    watcher.timer.cancel();
    watcher.interests.forEach(this::forget);
    watcher.reply.accept(Watched.newBuilder().setChanged(changed).build());
  }

  private void forget(Interest interest) {
    var topic = interest.topic();
    topic.floors.remove(interest);
    topic.readers.remove(interest);
    topic.takers.remove(interest);
    if (--topic.interests == 0) {
      var watched = requireNonNull(topics.get(topic.pattern.getChannel()));
      watched.remove(topic.pattern);
      if (watched.isEmpty()) {
        topics.remove(topic.pattern.getChannel());
      }
    }
  }
}
