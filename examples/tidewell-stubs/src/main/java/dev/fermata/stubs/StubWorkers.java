package dev.fermata.stubs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.fermata.stubs.http.AnyNode;
import dev.fermata.stubs.http.Request;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * Serves the stubs as workers that pull. Each call gets what its service's {@link Behaviour} says,
 * as a pushed one would. A dropped call stands for a worker that dies, or that stalls until its
 * lease is over. All its state belongs to one thread.
 */
final class StubWorkers implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long LEASE_MICROS = 10_000_000;
  private static final int CLAIMS_OF_A_SERVICE = 3;
  private static final int CALLS_OF_A_CLAIM = 250;

  /** Replies beyond these wait, and so share the next request. */
  private static final int MAX_OPEN_POSTS = 16;

  private static final int REPLIES_OF_A_POST = 250;
  private static final int CHARS_OF_A_POST = 256 << 10;

  /** They send no heartbeats, so they claim no more while this many replies are not yet taken. */
  private static final int MAX_OWED = 4_000;

  private static final long RETRY_MICROS = 50_000;

  private final AnyNode cluster;
  private final StubListener listener;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("stub-workers").factory());
  private final List<String> unsent = new ArrayList<>();
  private final Queue<Runnable> pausedClaims = new ArrayDeque<>();
  private int openPosts;
  private int owed;

  StubWorkers(AnyNode cluster, StubListener listener) {
    this.cluster = cluster;
    this.listener = listener;
  }

  void serve(Service service, StubService stub) {
    for (int i = 0; i < CLAIMS_OF_A_SERVICE; i++) {
      thread.execute(() -> claim(service, stub));
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
    cluster.close();
  }

  private void claim(Service service, StubService stub) {
    if (owed > MAX_OWED) {
      pausedClaims.add(() -> claim(service, stub));
      return;
    }
    long askedAt = Clock.LOCAL.now();
    var path =
        "/v1/services/%s/claims/%s?wait=2s&limit=%d&lease=%dms"
            .formatted(service.label(), UUID.randomUUID(), CALLS_OF_A_CLAIM, LEASE_MICROS / 1_000);
    var _ =
        cluster
            .send(Request.put(path, ""))
            .thenAcceptAsync(
                response -> {
                  after(response.status() == 200 ? 0 : RETRY_MICROS, () -> claim(service, stub));
                  parse(response.body()).path("calls").forEach(it -> work(stub, it, askedAt));
                },
                thread);
  }

  private void work(StubService stub, JsonNode claimed, long askedAt) {
    var token = claimed.path("token").asText();
    var lease = claimed.path("lease").asText();
    var behaviour = stub.behaviour();
    var call =
        stub.take(
            new StubService.Asked(
                claimed.path("workflow").asText(),
                claimed.path("key").asText(),
                token,
                claimed.path("body"),
                RequestCounts.digest(claimed.path("body").toString().getBytes(UTF_8)),
                null),
            behaviour);
    boolean fails =
        call.disposition() == ReceivedCall.Disposition.FAILED
            || call.disposition() == ReceivedCall.Disposition.THROTTLED;
    listener.leased(
        call, lease, Math.min(askedAt + LEASE_MICROS, fails ? call.respondedAt() : Long.MAX_VALUE));
    var head = "{\"token\":\"" + token + "\",\"lease\":\"" + lease + "\",";
    long delay = call.respondedAt() - call.arrivedAt();
    switch (call.disposition()) {
      case ANSWERED ->
          after(delay, () -> post(head + "\"body\":" + call.answer(behaviour.termsBytes()) + "}"));
      case DEFERRED -> post(head + "\"status\":202}");
      case FAILED -> after(delay, () -> post(head + "\"status\":500}"));
      case THROTTLED -> after(delay, () -> post(head + "\"status\":429,\"retryAfter\":1}"));
      case DROPPED -> {
        if (ThreadLocalRandom.current().nextBoolean()) {
          after(LEASE_MICROS + RETRY_MICROS, () -> wake(call, lease));
        }
      }
      case IGNORED -> {}
    }
  }

  /** If its heartbeat is granted after all, no other worker may have the call meanwhile. */
  private void wake(ReceivedCall call, String lease) {
    long askedAt = Clock.LOCAL.now();
    var _ =
        cluster
            .send(Request.post("/v1/replies/" + call.token() + "/heartbeat?lease=" + lease, ""))
            .thenAccept(
                response -> {
                  if (response.status() == 200) {
                    listener.leased(call, lease, askedAt + LEASE_MICROS);
                  }
                });
  }

  private void post(String reply) {
    owed++;
    enqueue(reply);
  }

  private void enqueue(String reply) {
    if (unsent.isEmpty()) {
      thread.execute(this::flush);
    }
    unsent.add(reply);
  }

  private void flush() {
    while (!unsent.isEmpty() && openPosts < MAX_OPEN_POSTS) {
      int count = 0;
      for (int chars = 0;
          count < Math.min(unsent.size(), REPLIES_OF_A_POST) && chars < CHARS_OF_A_POST;
          count++) {
        chars += unsent.get(count).length();
      }
      send(List.copyOf(unsent.subList(0, count)));
      unsent.subList(0, count).clear();
    }
  }

  private void send(List<String> replies) {
    openPosts++;
    var body = replies.stream().collect(Collectors.joining(",", "{\"replies\":[", "]}"));
    var _ =
        cluster
            .send(Request.post("/v1/replies", body))
            .thenAcceptAsync(
                response -> {
                  openPosts--;
                  var results = parse(response.body()).path("results");
                  for (int i = 0; i < results.size(); i++) {
                    int status = results.get(i).path("status").asInt();
                    var reply = replies.get(i);
                    if (status == 429 || status >= 500) {
                      after(RETRY_MICROS, () -> enqueue(reply));
                    } else {
                      owed--;
                    }
                  }
                  flush();
                  while (owed <= MAX_OWED && !pausedClaims.isEmpty()) {
                    pausedClaims.remove().run();
                  }
                },
                thread);
  }

  private void after(long micros, Runnable task) {
    if (micros == 0) {
      task.run();
    } else {
      var _ = thread.schedule(task, micros, MICROSECONDS);
    }
  }

  private static JsonNode parse(String text) {
    try {
      return JSON.readTree(text);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
