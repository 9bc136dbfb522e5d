package dev.fermata.verification.driver;

import dev.fermata.stubs.Clock;
import dev.fermata.stubs.ReceivedCall;
import dev.fermata.stubs.StubListener;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Event.Handling;
import dev.fermata.verification.history.Event.Reply;
import java.util.function.Consumer;

/** Records the stubs' requests and replies in a history. */
public record StubRecorder(Consumer<Event> history) implements StubListener {

  @Override
  public void visited(ReceivedCall call) {
    history.accept(
        new Call(
            call.workflow(),
            call.service().operation(),
            call.subject(),
            call.key(),
            call.token(),
            call.bodyDigest(),
            call.arrivedAt(),
            call.respondedAt(),
            Handling.valueOf(call.disposition().name()),
            call.ref(),
            call.value(),
            call.repeat()));
  }

  @Override
  public void respondedLate(ReceivedCall call, long leftAt) {
    history.accept(new Event.LateResponse(call.workflow(), call.key(), call.arrivedAt(), leftAt));
  }

  @Override
  public void leased(ReceivedCall call, String lease, long until) {
    history.accept(new Event.Lease(call.workflow(), call.key(), lease, Clock.LOCAL.now(), until));
  }

  @Override
  public void replied(ReceivedCall call, long sentAt, long endedAt, boolean recorded) {
    history.accept(new Reply(call.workflow(), call.key(), call.ref(), sentAt, endedAt, recorded));
  }
}
