package dev.fermata.stubs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.fermata.http.Request;
import dev.fermata.http.Response;
import dev.fermata.stubs.Behaviour.Delivery;
import dev.fermata.stubs.ReceivedCall.Disposition;
import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One stub service. It may be called on any event loop. */
final class StubService {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final AsciiString WORKFLOW = AsciiString.cached("fermata-workflow");
  private static final AsciiString KEY = AsciiString.cached("idempotency-key");
  private static final AsciiString TOKEN = AsciiString.cached("fermata-reply-token");
  private static final AsciiString REPEAT = AsciiString.cached("fermata-repeat");

  /** A response that leaves no later than this after its time is not reported. */
  private static final long PUNCTUAL_MICROS = 100_000;

  /** A request, pushed or pulled. */
  record Asked(
      String workflow,
      String key,
      String token,
      JsonNode body,
      long digest,
      @Nullable Repeat repeat) {}

  private final Service service;
  private final HttpBehaviour httpBehaviour;
  private final Callbacks callbacks;
  private final RequestCounts requestCounts;
  private final StubListener stubListener;

  /** Starts at random, so that the refs of stubs on other machines differ too. */
  private final AtomicLong refs = new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 52));

  private volatile Behaviour behaviour = Behaviour.PROMPT;

  StubService(
      Service service,
      HttpBehaviour httpBehaviour,
      Callbacks callbacks,
      RequestCounts requestCounts,
      StubListener stubListener) {
    this.service = service;
    this.httpBehaviour = httpBehaviour;
    this.callbacks = callbacks;
    this.requestCounts = requestCounts;
    this.stubListener = stubListener;
  }

  void behave(Behaviour next) {
    behaviour = next;
  }

  void serve(Request request, byte[] body, EventLoop loop) throws IOException {
    var now = behaviour;
    var call = take(askedIn(request, body), now);
    if (call.respondedAt() == call.arrivedAt()) {
      respond(request, call, now, loop);
    } else {
      var _ =
          loop.schedule(() -> respond(request, call, now, loop), now.latencyMillis(), MILLISECONDS);
    }
  }

  Behaviour behaviour() {
    return behaviour;
  }

  /** Decides what becomes of a call, and records that. The caller sends the response. */
  ReceivedCall take(Asked asked, Behaviour now) {
    var call = decide(asked, now);
    requestCounts.count(call);
    stubListener.visited(call);
    if (call.disposition() == Disposition.DEFERRED) {
      defer(call, now);
    }
    return call;
  }

  private static Asked askedIn(Request request, byte[] body) throws IOException {
    var repeat = request.header(REPEAT);
    return new Asked(
        header(request, WORKFLOW),
        header(request, KEY),
        header(request, TOKEN),
        JSON.readTree(body),
        RequestCounts.digest(body),
        repeat == null
            ? null
            : Repeat.parse(repeat, Clock.LOCAL.now(), System.currentTimeMillis()));
  }

  private ReceivedCall decide(Asked call, Behaviour now) {
    long arrivedAt = Clock.LOCAL.now();
    var asked = call.body();
    var subject = asked.path(service == Service.AUDITOR ? "round" : "supplier").asText();
    var disposition = disposition(subject, now);
    long value = service == Service.SUPPLIER ? price(asked) : happens(now.denialRate()) ? 0 : 1;
    return new ReceivedCall(
        service,
        call.workflow(),
        subject,
        call.key(),
        call.token(),
        call.digest(),
        arrivedAt,
        disposition == Disposition.DEFERRED ? arrivedAt : arrivedAt + now.latencyMillis() * 1000,
        disposition,
        service == Service.AUDITOR
            ? asked.path("digest").asText()
            : Long.toString(refs.incrementAndGet(), Character.MAX_RADIX),
        disposition == Disposition.THROTTLED ? 1_000L * HttpBehaviour.RETRY_AFTER_SECONDS : value,
        call.repeat());
  }

  private Disposition disposition(String subject, Behaviour now) {
    if (subject.equals(now.silentSupplier())) {
      return Disposition.IGNORED;
    }
    if (subject.equals(httpBehaviour.downSupplier())) {
      return Disposition.FAILED;
    }
    if (happens(httpBehaviour.throttleRate())) {
      return Disposition.THROTTLED;
    }
    if (happens(now.dropRate())) {
      return Disposition.DROPPED;
    }
    if (happens(now.failureRate()) || callbacks.isFull()) {
      return Disposition.FAILED;
    }
    return now.delivery() == Delivery.DIRECT ? Disposition.ANSWERED : Disposition.DEFERRED;
  }

  private void defer(ReceivedCall call, Behaviour now) {
    var due = service == Service.APPROVER ? Due.of(call.workflow()) : OptionalLong.empty();
    if (due.isEmpty() && now.delivery() == Delivery.HELD) {
      callbacks.hold(call, now.termsBytes());
    } else {
      double share =
          now.delivery() == Delivery.SCATTERED ? ThreadLocalRandom.current().nextDouble() : 1;
      long usual = call.arrivedAt() + Math.round(now.latencyMillis() * 1000 * share);
      callbacks.postAt(due.orElse(usual), call, now.termsBytes());
    }
  }

  private void respond(Request request, ReceivedCall call, Behaviour now, EventLoop loop) {
    switch (call.disposition()) {
      case ANSWERED ->
          RequestAggregator.respond(
              request, httpBehaviour.successStatus(), call.answer(now.termsBytes()));
      case DEFERRED -> RequestAggregator.respond(request, 202, "");
      case FAILED -> RequestAggregator.respond(request, httpBehaviour.failureStatus(), "");
      case THROTTLED -> {
        var wait =
            new Response.Header("retry-after", Integer.toString(HttpBehaviour.RETRY_AFTER_SECONDS));
        request.respond(new Response(429, "text/plain", List.of(wait), ByteString.EMPTY));
      }
      case DROPPED -> request.hangUp();
      case IGNORED -> {}
    }
    // This follows the task with which the server writes the response to its socket.
    loop.execute(() -> noteIfLate(call));
  }

  private void noteIfLate(ReceivedCall call) {
    long now = Clock.LOCAL.now();
    if (now > call.respondedAt() + PUNCTUAL_MICROS) {
      stubListener.respondedLate(call, now);
    }
  }

  /** Within a tenth of the list value, and drawn anew each time, so that a second fetch shows. */
  private static long price(JsonNode asked) {
    long listValue = 0;
    for (var line : asked.path("lines")) {
      listValue += line.path("quantity").asLong() * line.path("price").asLong();
    }
    return Math.max(1, Math.round(listValue * ThreadLocalRandom.current().nextDouble(0.9, 1.1)));
  }

  private static boolean happens(double chance) {
    return ThreadLocalRandom.current().nextDouble() < chance;
  }

  private static String header(Request request, AsciiString name) throws IOException {
    var value = request.header(name);
    if (value == null) {
      throw new IOException("The header " + name + " is missing.");
    }
    return value;
  }
}
