import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.api.Http;
import dev.fermata.api.Is;
import dev.fermata.api.Mailbox;
import dev.fermata.client.AttemptFailedException;
import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import dev.fermata.client.Filter;
import dev.fermata.client.Ids;
import dev.fermata.client.PulledCall;
import dev.fermata.client.Query;
import dev.fermata.client.RefusedException;
import dev.fermata.client.Transaction;
import dev.fermata.client.UnknownOutcomeException;
import dev.fermata.client.Worker;
import dev.fermata.client.WorkflowAbortedException;
import dev.fermata.client.json.JsonValues;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Lets the conformance cases drive the Java client. See {@code adapters.py}. */
public final class JavaAdapter {
  public record Value(long whole, BigDecimal exact, String text) {}

  public record Refund(
      String order,
      @Http.Query long cents,
      @Http.Header("X-Dry-Run") boolean dryRun,
      String reason) {}

  private final Semaphore unlocked = new Semaphore(0);
  private final List<Map<String, String>> events = new CopyOnWriteArrayList<>();
  private Client client;
  private Worker worker;

  public static void main(String[] arguments) {
    var adapter = new JavaAdapter();
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .map(line -> adapter.outcomeOf(JsonValues.parse(line.getBytes(UTF_8))))
        .forEach(
            outcome -> {
              System.out.writeBytes(JsonValues.print(JsonValues.toJson(outcome)));
              System.out.println();
            });
  }

  private Object outcomeOf(JsonNode command) {
    try {
      return Map.of("ok", perform(command.get("op").asText(), command));
    } catch (RefusedException e) {
      return Map.of("refused", e.status());
    } catch (UnknownOutcomeException e) {
      return Map.of("unknown", true);
    } catch (WorkflowAbortedException e) {
      return Map.of("aborted", e.reason());
    }
  }

  private Object perform(String op, JsonNode it) {
    var id = it.path("id").asText();
    var name = it.path("name").asText();
    var value = it.path("value");
    switch (op) {
      case "connect" -> connect(it);
      case "send" -> client.send(id, inbox(), name, JsonValues.fromJson(value, Value.class));
      case "reply" -> client.reply(name, value);
      case "work" -> work(name, Duration.ofSeconds(it.get("lease").asInt()));
      case "stop" -> worker.close();
      default -> {
        return ask(op, id, name, value);
      }
    }
    return true;
  }

  private Object ask(String op, String id, String name, JsonNode value) {
    return switch (op) {
      case "start" -> client.start(id, name, value).state();
      case "run" -> client.run(id, name, value, JsonNode.class);
      case "result" -> client.result(id, JsonNode.class);
      case "status" -> client.status(id).state();
      case "cancel" -> client.cancel(id).state();
      case "ask" -> client.ask(id, inbox(), name, JsonValues.fromJson(value, Value.class));
      case "transact" -> client.transact(id, transactionOf(value)).state();
      case "read" -> client.read(Query.of(name)).results().get(0);
      case "page" -> {
        var newest = Query.of(name).where("n", Is.below(3_000)).descending("n");
        yield client.read(newest, 4, id.isEmpty() ? null : id);
      }
      case "count" -> client.count(Filter.running().withLabel("group", name));
      case "list" -> idsInGroup(name);
      case "changes" -> client.changes(name, id, Duration.ofSeconds(20)).changes();
      case "new_id" -> Ids.timed();
      case "events" -> events;
      default -> throw new IllegalArgumentException(op);
    };
  }

  private void connect(JsonNode it) {
    if (client != null) {
      client.close();
    }
    var urls = List.of(JsonValues.fromJson(it.get("urls"), String[].class));
    var patience = Duration.ofSeconds(it.get("patience").asInt());
    var authority = it.hasNonNull("authority") ? Path.of(it.get("authority").asText()) : null;
    client = Client.of(urls, patience, new Credentials(authority, it.path("token").textValue()));
  }

  private static Mailbox<Value, Value> inbox() {
    return Mailbox.of("inbox", Value.class, Value.class);
  }

  private static Transaction transactionOf(JsonNode parts) {
    var all = new Transaction();
    for (var it : parts.path("take")) {
      all.take(it.get("channel").asText(), it.get("key").asText(), it.get("match"), 1);
    }
    for (var it : parts.path("put")) {
      all.put(it.get("channel").asText(), it.get("key").asText(), it.get("tuple"), 1);
    }
    return all;
  }

  private List<String> idsInGroup(String group) {
    var ids = new ArrayList<String>();
    String after = null;
    do {
      var page = client.workflows(Filter.running().withLabel("group", group), 2, after);
      page.workflows().forEach(status -> ids.add(status.id()));
      after = page.next();
    } while (after != null);
    return ids;
  }

  private void work(String service, Duration lease) {
    var builder = client.worker(service).lease(lease).concurrency(4);
    for (var operation :
        ("echo flaky refuse crash garble later slow vote vote/confirm vote/release"
                + " stall letter fatal bloat hog locked")
            .split(" ")) {
      builder.on(operation, JsonNode.class, this::handle);
    }
    builder.on(
        "orders/{order}/refund",
        Refund.class,
        (it, call) -> it.order() + " " + it.cents() + " " + it.dryRun() + " " + it.reason());
    worker = builder.start();
  }

  private Object handle(JsonNode request, PulledCall call) throws InterruptedException {
    boolean isFirst = events.stream().noneMatch(it -> it.get("call").equals(call.id()));
    note(call, call.operation());
    switch (call.operation()) {
      case "flaky" -> {
        if (isFirst) {
          throw new AttemptFailedException(503, "not yet", Duration.ofSeconds(1));
        }
      }
      case "refuse" -> throw new AttemptFailedException(422, "no");
      case "crash" -> throw new IllegalStateException("password=hunter2");
      case "stall" -> Thread.sleep(isFirst ? 5_000 : 0);
      case "fatal" -> throw new AssertionError();
      case "bloat" ->
          throw new AttemptFailedException(422, "x".repeat(2 << 20), Duration.ofSeconds(-5));
      case "letter" -> {
        return request.textValue();
      }
      case "hog" -> {
        long until = System.nanoTime() + request.get("whole").asLong() * 1_000_000_000;
        IntStream.range(0, 1_000).parallel().forEach(any -> parkUntil(until));
      }
      case "locked" -> unlocked.acquire();
      case "vote/confirm" -> unlocked.release(request.at("/request/text").asText().equals("unlock") ? 4 : 0);
      case "garble" -> {
        return Map.of("whole", "none");
      }
      case "later" -> note(call, "token " + call.answerLater());
      case "slow" -> {
        for (int i = 0; i < 10 * request.get("whole").asInt() && !call.isCancelled(); i++) {
          Thread.sleep(100);
        }
        note(call, call.isCancelled() ? "cancelled" : "finished");
      }
      case "vote" -> {
        if (request.get("text").asText().equals("no")) {
          throw new AttemptFailedException(422, "no");
        }
      }
      default -> {}
    }
    return request;
  }

  private static void parkUntil(long nanos) {
    while (System.nanoTime() - nanos < 0) {
      LockSupport.parkNanos(nanos - System.nanoTime());
    }
  }

  private void note(PulledCall call, String what) {
    events.add(
        Map.of(
            "workflow",
            call.workflowId(),
            "call",
            call.id(),
            "key",
            call.idempotencyKey(),
            "what",
            what));
  }
}
