package dev.fermata.memory;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.port.Log;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The log of a group whose only replica is this one. */
final class SoloLog<C, R> implements Log<C, R> {
  private static final long SAVE_MILLIS = 1_000;

  private final String node;
  private final Loop loop;
  private final Consumer<Object> observer;
  private final BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines;
  private final Store store = new MemoryStore();
  private StateMachine<C, R> machine;
  private long term = 1;
  private boolean leading;
  private long appliedIndex;
  private long appliedAtMillis;
  private boolean saveIsDue;

  SoloLog(
      String node,
      Loop loop,
      BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines,
      Consumer<Object> observer) {
    this.observer = observer;
    this.node = node;
    this.loop = loop;
    this.machines = machines;
    this.machine = machines.apply(this, store);
    this.appliedAtMillis = loop.millis();
    inThisTerm(this::lead);
  }

  void failOver() {
    retire();
    machine.save();
    machine = machines.apply(this, store);
    inThisTerm(this::lead);
  }

  private void lead() {
    leading = true;
    machine.lead(term);
  }

  private void inThisTerm(Runnable task) {
    long asked = term;
    loop.soon(
        () -> {
          if (term == asked) {
            task.run();
          }
        });
  }

  @Override
  public void propose(C command, Consumer<R> applied) {
    invariant(leading, "only a leader may propose");
    observer.accept(command);
    inThisTerm(
        () -> {
          appliedIndex++;
          appliedAtMillis = loop.millis();
          saveLater();
          applied.accept(machine.apply(command));
        });
  }

  private void saveLater() {
    if (!saveIsDue) {
      saveIsDue = true;
      loop.after(SAVE_MILLIS, this::save);
    }
  }

  private void save() {
    saveIsDue = false;
    machine.save();
  }

  @Override
  public void confirm(Runnable confirmed) {
    invariant(leading, "only a leader may confirm");
    inThisTerm(confirmed);
  }

  @Override
  public long backlogBytes() {
    return 0;
  }

  @Override
  public long quietMillis() {
    return loop.millis() - appliedAtMillis;
  }

  @Override
  public @Nullable String leader() {
    return leading ? node : null;
  }

  @Override
  public Report report() {
    return new Report(
        term, leader(), List.of(node), List.of(), true, true, appliedIndex, "", "", Map.of());
  }

  @Override
  public LastEntry lastEntry() {
    return new LastEntry(term, appliedIndex, 0, List.of(0L), 0);
  }

  /** Its members never change. */
  @Override
  public void watchLastEntry(Consumer<@Nullable LastEntry> watcher) {
    watcher.accept(lastEntry());
  }

  @Override
  public void moveTo(List<String> voters) {}

  @Override
  public void handOver(String to) {}

  @Override
  public void trustDisk() {}

  @Override
  public void retire() {
    term++;
    if (leading) {
      leading = false;
      machine.follow();
    }
  }
}
