package dev.fermata.core.space.leader;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.schema.ApplyPuts;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Settle;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.space.Hold;
import dev.fermata.core.space.Holds;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Has the puts of large commits applied a slice at a time, with one command in the log at a time.
 * So other commits go on between two slices. A new leader continues what the last one has begun.
 *
 * <p>A commit is acknowledged before it is applied, so large commits could pile up. To prevent
 * that, a large prepare waits until the earlier ones are applied. They wait for nothing, so this
 * cannot deadlock.
 */
final class LargeCommits {
  /**
   * The size that is assumed for a put, when the budget of a slice is turned into a number of puts.
   */
  private static final int BYTES_OF_A_PUT = 128;

  private final Holds holds;
  private final DeadlineQueue deadlines;

  private final SpaceLeader.Host host;
  private final int maxPuts;
  private boolean working;
  private boolean preparing;

  /** At most one for each open attempt and each time that its prepare is sent. */
  private final Queue<Consumer<Runnable>> prepares = new ArrayDeque<>();

  LargeCommits(Holds holds, DeadlineQueue deadlines, Budgets budgets, SpaceLeader.Host host) {
    this.holds = holds;
    this.deadlines = deadlines;

    this.host = host;
    this.maxPuts = Math.max(1, budgets.sliceBytes() / BYTES_OF_A_PUT);
    if (holds.oldestCommitting().isPresent()) {
      work();
    }
  }

  boolean isLarge(Prepare prepare) {
    return prepare.getPart().getDeltasCount() > maxPuts && prepare.getMembersCount() == 0;
  }

  /** Runs a large prepare in its turn. It must run its argument once it has a verdict. */
  void prepareInTurn(Consumer<Runnable> prepare) {
    prepares.add(prepare);
    prepareNext();
  }

  private void prepareNext() {
    if (!working && !preparing && !prepares.isEmpty()) {
      preparing = true;
      prepares.remove().accept(() -> deadlines.nextSlice(this::prepared));
    }
  }

  private void prepared() {
    preparing = false;
    prepareNext();
  }

  /** Limits the puts that a settle applies at once, if it may have to. */
  Settle limit(Settle settle) {
    for (var decision : settle.getDecisionsList()) {
      var hold = holds.get(decision.getAttempt());
      if (hold != null && isLarge(hold.prepare())) {
        return settle.toBuilder().setMaxPuts(maxPuts).build();
      }
    }
    return settle;
  }

  /** Called while a settle is being applied. */
  void committed(Hold hold) {
    if (holds.progressOf(hold.attempt()) != null) {
      work();
    }
  }

  private void work() {
    if (!working) {
      working = true;
      deadlines.nextSlice(this::proposeNext);
    }
  }

  private void proposeNext() {
    var next = holds.oldestCommitting().orElse(null);
    working = next != null;
    if (next == null) {
      prepareNext();
    } else {
      var slice =
          ApplyPuts.newBuilder()
              .setAttempt(next.getAttempt())
              .setPosition(next.getPosition())
              .setMaxPuts(maxPuts);
      host.propose(
          SpaceCommand.newBuilder().setApplyPuts(slice).build(),
          _ -> deadlines.nextSlice(this::proposeNext));
    }
  }
}
