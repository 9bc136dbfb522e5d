package dev.fermata.verification.chaos;

import dev.fermata.stubs.Due;
import dev.fermata.verification.history.Event.Fault;
import dev.fermata.verification.history.Event.LostMajority;
import dev.fermata.verification.history.Event.Outcome;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.plot.Figures;
import dev.fermata.verification.plot.Latency;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A run over time: its faults, and how long the purchases around them waited for their ack. */
final class Timeline {
  private final Window window;
  private final NodeReaders.Signs signs;
  private final List<Fault> faults;
  private final List<LostMajority> losses;
  private final NavigableMap<Long, List<Long>> waitsByDue = new TreeMap<>();

  /** What was seen while one fault lasted. */
  record Impact(Fault fault, long unansweredReads, long newLeaders, Latency answerToAck) {
    boolean hit() {
      return unansweredReads + newLeaders > 0;
    }
  }

  Timeline(History history, Window window, NodeReaders.Signs signs) {
    this.window = window;
    this.signs = signs;
    this.faults =
        history.all(Fault.class).stream().sorted(Comparator.comparingLong(Fault::beganAt)).toList();
    this.losses = history.all(LostMajority.class);
    for (var story : Figures.dueIn(history, window)) {
      if (story.outcome().filter(Outcome::committed).isPresent()) {
        waitsByDue
            .computeIfAbsent(Due.of(story.id()).orElseThrow(), _ -> new ArrayList<>())
            .add(Figures.answerToAck(story));
      }
    }
  }

  Window window() {
    return window;
  }

  List<LostMajority> losses() {
    return losses;
  }

  List<Impact> impacts() {
    return faults.stream().map(this::impact).toList();
  }

  double secondsTo(long micros) {
    return new Window(window.beganAt(), micros).seconds();
  }

  /** Of the committed purchases whose approval was due in this time. */
  Latency answerToAck(Window time) {
    var waits = waitsByDue.subMap(time.beganAt(), time.endedAt()).values();
    return Latency.of(waits.stream().flatMap(List::stream).mapToLong(Long::longValue));
  }

  private Impact impact(Fault fault) {
    var time = new Window(fault.beganAt(), fault.endedAt());
    return new Impact(
        fault,
        signs.unanswered().stream().filter(time::contains).count(),
        signs.successions().stream().filter(time::contains).count(),
        answerToAck(time));
  }
}
