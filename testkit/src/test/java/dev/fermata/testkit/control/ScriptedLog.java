package dev.fermata.testkit.control;

import dev.fermata.core.port.Log;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's log that does nothing by itself. */
final class ScriptedLog<C, R> implements Log<C, R> {
  final List<List<String>> targets = new ArrayList<>();
  final List<Runnable> confirmations = new ArrayList<>();
  final List<String> down = new ArrayList<>();
  List<String> voters = List.of("a", "b", "x");
  boolean proven = true;
  private @Nullable LastEntry lastEntry;
  private Consumer<@Nullable LastEntry> watcher = _ -> {};

  void endWith(@Nullable LastEntry entry) {
    lastEntry = entry;
    watcher.accept(entry);
  }

  @Override
  public void watchLastEntry(Consumer<@Nullable LastEntry> newWatcher) {
    watcher = newWatcher;
    watcher.accept(lastEntry);
  }

  @Override
  public void moveTo(List<String> target) {
    targets.add(target);
  }

  @Override
  public void noteDown(String voter) {
    down.add(voter);
  }

  @Override
  public void confirm(Runnable confirmed) {
    confirmations.add(confirmed);
  }

  @Override
  public Report report() {
    return new Report(7, leader(), voters, List.of(), proven, true, 0, "", "", Map.of());
  }

  @Override
  public @Nullable LastEntry lastEntry() {
    return lastEntry;
  }

  @Override
  public String leader() {
    return "a";
  }

  @Override
  public long backlogBytes() {
    return 0;
  }

  @Override
  public long quietMillis() {
    return 0;
  }

  @Override
  public void propose(C command, Consumer<R> applied) {}

  @Override
  public void handOver(String node) {}

  @Override
  public void trustDisk() {}

  @Override
  public void retire() {}
}
