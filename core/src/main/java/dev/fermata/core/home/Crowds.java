package dev.fermata.core.home;

import dev.fermata.core.journal.Workflow;
import dev.fermata.core.port.Loop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps thousands of sleepers that are answered together from getting in front of everybody else.
 * They are known by a channel that they share, and their answers are let in at an even pace that
 * has the last one in after a second or so. All other answers pass them.
 *
 * <p>An answer waits before it is logged or its workflow is read, so waiting costs next to nothing.
 * Its sender has no receipt yet, and asks the next leader if this one falls.
 */
final class Crowds implements Duty {
  /** As long as a crowd can afford, if it is to be settled in 1.5 s. See journal/crowds.md. */
  static final long SPREAD_MILLIS = 1_200;

  /** A home that has had no other answers for this long has nobody to protect. */
  private static final long ALONE_AFTER_MILLIS = 2_000;

  /** More than these take all their time, since every other home probably has as many. */
  private static final int FEW = 64;

  private record Waiter(long dueAt, Runnable admit) {}

  private final Loop loop;

  /** The interests of each sleeper that has any. Each waits at most once, which bounds the line. */
  private final Map<String, List<Integer>> sleepers = new HashMap<>();

  private final Map<Integer, Heat> heats = new HashMap<>();
  private final Queue<Waiter> line = new ArrayDeque<>();
  private Loop.@Nullable Timer timer;
  private long pacedAt;
  private double allowance;

  /** When the last two answers came that stood apart. The last may be the first of a crowd. */
  private long strangerAt = Long.MIN_VALUE;

  private long bystanderAt = Long.MIN_VALUE;

  Crowds(Loop loop) {
    this.loop = loop;
  }

  @Override
  public void attend(Workflow workflow) {
    note(workflow.id(), workflow.interests());
  }

  void note(String workflow, List<Integer> interests) {
    if (interests.isEmpty()) {
      sleepers.remove(workflow);
    } else {
      sleepers.put(workflow, interests);
    }
  }

  /** Lets an answer for this workflow in: now, or in its turn if it is one of a crowd. */
  void admit(String workflow, Runnable admit) {
    var interests = Objects.requireNonNullElse(sleepers.remove(workflow), List.<Integer>of());
    if (!isCrowded(interests) || bystanderAt < loop.millis() - ALONE_AFTER_MILLIS) {
      admit.run();
      return;
    }
    line.add(new Waiter(loop.millis() + SPREAD_MILLIS, admit));
    if (timer == null) {
      pacedAt = loop.millis();
      allowance = 0;
      timer = loop.after(1, this::pace);
    }
  }

  @Override
  public void tick() {
    long now = loop.millis();
    heats.values().removeIf(heat -> heat.cool(now));
  }

  @Override
  public void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private boolean isCrowded(List<Integer> interests) {
    long now = loop.millis();
    boolean crowded = false;
    boolean apart = true;
    for (var interest : interests) {
      apart &= !heats.containsKey(interest);
      crowded |= heats.computeIfAbsent(interest, _ -> new Heat(now)).add(now);
    }
    if (apart) {
      bystanderAt = strangerAt;
      strangerAt = now;
    }
    return crowded;
  }

  private void pace() {
    long now = loop.millis();
    double left = Math.max(1, line.element().dueAt - pacedAt);
    allowance +=
        (now - pacedAt) * Math.max(line.size() <= FEW ? Heat.CALM_RATE : 0, line.size() / left);
    pacedAt = now;
    for (; allowance >= 1 && !line.isEmpty(); allowance--) {
      line.remove().admit.run();
    }
    timer = line.isEmpty() ? null : loop.after(1, this::pace);
  }
}
