package dev.fermata.proving.driver;

import dev.fermata.proving.history.Event;
import dev.fermata.proving.history.Event.Call;
import dev.fermata.proving.history.Event.Handling;
import dev.fermata.proving.history.Event.Reply;
import dev.fermata.stubs.Visit;
import dev.fermata.stubs.Witness;
import java.util.function.Consumer;

/** Writes what the stubs witness into a history. */
public record Scribe(Consumer<Event> history) implements Witness {

  @Override
  public void visited(Visit visit) {
    history.accept(
        new Call(
            visit.workflow(),
            visit.service().operation(),
            visit.subject(),
            visit.key(),
            visit.token(),
            visit.bodyDigest(),
            visit.arrivedAt(),
            visit.respondedAt(),
            Handling.valueOf(visit.fate().name()),
            visit.ref(),
            visit.value()));
  }

  @Override
  public void replied(Visit visit, long sentAt, long endedAt, boolean recorded) {
    history.accept(
        new Reply(visit.workflow(), visit.key(), visit.ref(), sentAt, endedAt, recorded));
  }
}
