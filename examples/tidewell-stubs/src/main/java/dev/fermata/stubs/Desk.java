package dev.fermata.stubs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.fermata.http.Request;
import dev.fermata.http.Response;
import dev.fermata.stubs.Behaviour.Delivery;
import dev.fermata.stubs.Visit.Fate;
import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Where one service takes its requests, on any event loop. */
final class Desk {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final AsciiString WORKFLOW = AsciiString.cached("fermata-workflow");
  private static final AsciiString KEY = AsciiString.cached("idempotency-key");
  private static final AsciiString TOKEN = AsciiString.cached("fermata-reply-token");

  private final Service service;
  private final Manners manners;
  private final Callbacks callbacks;
  private final Tally tally;
  private final Witness witness;

  /** Starts at random, so that the refs of stubs on other machines differ too. */
  private final AtomicLong refs = new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 52));

  private volatile Behaviour behaviour = Behaviour.PROMPT;

  Desk(Service service, Manners manners, Callbacks callbacks, Tally tally, Witness witness) {
    this.service = service;
    this.manners = manners;
    this.callbacks = callbacks;
    this.tally = tally;
    this.witness = witness;
  }

  void behave(Behaviour next) {
    behaviour = next;
  }

  void serve(Request request, byte[] body, EventLoop loop) throws IOException {
    var now = behaviour;
    var visit = decide(request, body, now);
    tally.count(visit);
    witness.visited(visit);
    if (visit.fate() == Fate.DEFERRED) {
      defer(visit, now);
    }
    if (visit.respondedAt() == visit.arrivedAt()) {
      respond(request, visit, now);
    } else {
      var _ = loop.schedule(() -> respond(request, visit, now), now.latencyMillis(), MILLISECONDS);
    }
  }

  private Visit decide(Request request, byte[] body, Behaviour now) throws IOException {
    long arrivedAt = Clock.LOCAL.now();
    var asked = JSON.readTree(body);
    var subject = asked.path(service == Service.AUDITOR ? "round" : "supplier").asText();
    var fate = fate(subject, now);
    long value = service == Service.SUPPLIER ? price(asked) : happens(now.denialRate()) ? 0 : 1;
    return new Visit(
        service,
        header(request, WORKFLOW),
        subject,
        header(request, KEY),
        header(request, TOKEN),
        Tally.digest(body),
        arrivedAt,
        fate == Fate.DEFERRED ? arrivedAt : arrivedAt + now.latencyMillis() * 1000,
        fate,
        service == Service.AUDITOR
            ? asked.path("digest").asText()
            : Long.toString(refs.incrementAndGet(), Character.MAX_RADIX),
        fate == Fate.THROTTLED ? 1_000L * Manners.RETRY_AFTER_SECONDS : value);
  }

  private Fate fate(String subject, Behaviour now) {
    if (subject.equals(now.silentSupplier())) {
      return Fate.IGNORED;
    }
    if (subject.equals(manners.downSupplier())) {
      return Fate.FAILED;
    }
    if (happens(manners.throttleRate())) {
      return Fate.THROTTLED;
    }
    if (happens(now.dropRate())) {
      return Fate.DROPPED;
    }
    if (happens(now.failureRate()) || callbacks.isFull()) {
      return Fate.FAILED;
    }
    return now.delivery() == Delivery.DIRECT ? Fate.ANSWERED : Fate.DEFERRED;
  }

  private void defer(Visit visit, Behaviour now) {
    var due = service == Service.APPROVER ? Due.of(visit.workflow()) : OptionalLong.empty();
    if (due.isEmpty() && now.delivery() == Delivery.HELD) {
      callbacks.hold(visit, now.termsBytes());
    } else {
      double share =
          now.delivery() == Delivery.SCATTERED ? ThreadLocalRandom.current().nextDouble() : 1;
      long usual = visit.arrivedAt() + Math.round(now.latencyMillis() * 1000 * share);
      callbacks.postAt(due.orElse(usual), visit, now.termsBytes());
    }
  }

  private void respond(Request request, Visit visit, Behaviour now) {
    switch (visit.fate()) {
      case ANSWERED ->
          Counter.respond(request, manners.successStatus(), visit.answer(now.termsBytes()));
      case DEFERRED -> Counter.respond(request, 202, "");
      case FAILED -> Counter.respond(request, manners.failureStatus(), "");
      case THROTTLED -> {
        var wait =
            new Response.Header("retry-after", Integer.toString(Manners.RETRY_AFTER_SECONDS));
        request.respond(new Response(429, "text/plain", List.of(wait), ByteString.EMPTY));
      }
      case DROPPED -> request.hangUp();
      case IGNORED -> {}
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
