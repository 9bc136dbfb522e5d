package dev.fermata.core.view;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Packet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * The latest wall time that the clocks of a majority of the control group have reached.
 *
 * <p>Invariant: while only a minority of those clocks is ahead, it is never ahead. It can be late,
 * if the only majority that answers includes a slow clock.
 */
public final class AgreedClock {
  /** A reading counts for this many of the periods at which {@link #refresh} is called. */
  private static final int PERIODS_OF_A_READING = 5;

  private record Reading(long wallMillis, long askedAtMillis, long receivedAtMillis) {}

  private final Router router;
  private final Loop loop;
  private final Map<String, Reading> readings = new HashMap<>();

  public AgreedClock(Router router, Loop loop) {
    this.router = router;
    this.loop = loop;
  }

  /** Asks the other voters for their clocks. */
  public void refresh() {
    readings.keySet().retainAll(voters());
    var question = Packet.newBuilder().setLane(0).setReplyLane(router.lane()).setAskClock(true);
    question.setId(loop.millis());
    voters().stream().filter(it -> !isSelf(it)).forEach(it -> router.send(it, question.build()));
  }

  public void onQuestion(String node, Packet question) {
    var answer = Packet.newBuilder().setLane(question.getReplyLane()).setId(question.getId());
    router.send(node, answer.setClockMillis(loop.wallMillis()).build());
  }

  /** An answer repeats the time of its question, unless it comes from an earlier release. */
  public void onAnswer(String node, Packet answer) {
    long now = loop.millis();
    long askedAt = answer.getId() == 0 ? now : Math.min(answer.getId(), now);
    readings.put(node, new Reading(answer.getClockMillis(), askedAt, now));
  }

  /**
   * Asks for the clocks, and calls back with {@link #millis}. It waits a while for all voters,
   * since the first majority may include a slow clock.
   */
  public void read(Consumer<OptionalLong> then) {
    refresh();
    awaitReadings(loop.millis(), then);
  }

  private void awaitReadings(long askedAtMillis, Consumer<OptionalLong> then) {
    boolean haveAll =
        voters().stream()
            .filter(voter -> !isSelf(voter))
            .map(readings::get)
            .allMatch(it -> it != null && it.receivedAtMillis() >= askedAtMillis);
    long waited = loop.millis() - askedAtMillis;
    if (haveAll || waited >= loop.timings().workflow().triggerPollMillis) {
      then.accept(millis());
    } else {
      loop.after(Math.max(1, waited / 2), () -> awaitReadings(askedAtMillis, then));
    }
  }

  /** Empty until a majority has answered lately. */
  public OptionalLong millis() {
    return ofAMajority(Reading::receivedAtMillis, Comparator.reverseOrder());
  }

  /**
   * The other bound: the earliest time that a majority of the clocks has not passed. It is never
   * behind while only a minority is. Empty until a majority has answered lately.
   */
  public OptionalLong upperBoundMillis() {
    return ofAMajority(Reading::askedAtMillis, Comparator.naturalOrder());
  }

  /** A clock was read between the question and its answer, and {@code readAt} picks one end. */
  private OptionalLong ofAMajority(ToLongFunction<Reading> readAt, Comparator<Long> order) {
    var voters = voters();
    return voters.stream()
        .flatMap(voter -> clockOf(voter, readAt).stream().boxed())
        .sorted(order)
        .skip(voters.size() / 2)
        .mapToLong(Long::longValue)
        .findFirst();
  }

  private OptionalLong clockOf(String voter, ToLongFunction<Reading> readAt) {
    if (isSelf(voter)) {
      return OptionalLong.of(loop.wallMillis());
    }
    var reading = readings.get(voter);
    if (reading == null) {
      return OptionalLong.empty();
    }
    long age = loop.millis() - readAt.applyAsLong(reading);
    return age < PERIODS_OF_A_READING * loop.timings().workflow().triggerPollMillis
        ? OptionalLong.of(reading.wallMillis() + age)
        : OptionalLong.empty();
  }

  private boolean isSelf(String node) {
    return node.equals(router.self().getNode());
  }

  private List<String> voters() {
    var view = router.view();
    return view.getGroupsCount() == 0 ? List.of() : view.getGroups(Groups.CONTROL).getWantedList();
  }
}
