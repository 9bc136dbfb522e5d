package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.journal.CallNote;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link Rehearsal} shows about the timers and the answers that a rewind has cut off. */
final class Foresight {
  private Foresight() {}

  /** Returns the call that its branch had made next, in the run that started the timer. */
  static @Nullable CallNote callAfter(Names.Timer timer, Notes notes) {
    var started = notes.call(timer.note().getCall());
    if (started == null) {
      return null;
    }
    return notes.callsOf(timer.path()).stream()
        .flatMap(key -> Stream.ofNullable(notes.call(key)))
        .filter(call -> call.getOrder() > started.getOrder())
        .min(Comparator.comparingInt(CallNote::getOrder))
        .orElse(null);
  }

  /**
   * Whether the timer was for another item of a loop: a new call follows it, and the call that had
   * followed it comes only after a later wait at the same line.
   */
  static boolean wasForAnotherItem(Names.Timer timer, Rehearsal rehearsal, Notes notes) {
    var old = callAfter(timer, notes);
    if (old == null || !rehearsal.requests.contains(old.getRequest())) {
      return false;
    }
    var timers = rehearsal.names().timers;
    int index = 0;
    while (index < timers.size()
        && !timers.get(index).note().getCall().equals(timer.note().getCall())) {
      index++;
    }
    boolean isNext = true;
    for (var call : rehearsal.calls.values()) {
      if (call.path() != timer.path() || call.timersBefore() <= index) {
        continue;
      } else if (isNext && !notes.callsAsking(call.request()).isEmpty()) {
        return false;
      } else if (call.request() == old.getRequest()) {
        return timers.subList(index + 1, call.timersBefore()).stream()
            .anyMatch(
                it -> it.path() == timer.path() && it.note().getLine() == timer.note().getLine());
      }
      isNext = false;
    }
    return false;
  }

  /**
   * Returns those of the calls that their old branches do not make again. A branch that fails in
   * the rehearsal may have done so over a lent answer, and shows nothing.
   */
  static List<ByteString> leftByTheirMakers(
      List<ByteString> calls, Rehearsal rehearsal, Notes notes) {
    return calls.stream()
        .map(key -> Objects.requireNonNull(notes.call(key)))
        .filter(old -> !rehearsal.names().hasFailed(old.getPath()))
        .filter(old -> !rehearsal.isStopped() || rehearsal.names().isUsed(old.getCall()))
        .filter(
            old ->
                rehearsal.calls.values().stream()
                    .noneMatch(
                        it -> it.path() == old.getPath() && it.request() == old.getRequest()))
        .map(CallNote::getCall)
        .toList();
  }
}
