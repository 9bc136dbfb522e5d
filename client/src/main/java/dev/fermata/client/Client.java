package dev.fermata.client;

import static dev.fermata.client.Requests.TO_ANSWER;
import static dev.fermata.client.Requests.TO_WORK;
import static dev.fermata.client.Requests.encode;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.client.Snapshot.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cluster, reached through any of its nodes. It is safe for many threads, and its calls block.
 *
 * <p>A call whose outcome is unknown is repeated on another node, which is safe because the caller
 * chooses the ids. It ends in an answer, a {@link RefusedException} or, once its patience has run
 * out, an {@link UnknownOutcomeException}. While it is in use, the client leaves a node that fails
 * its readiness probe for one that passes.
 *
 * {@snippet :
 * try (var client = Client.of(List.of("http://127.0.0.1:7100", "http://127.0.0.1:7102"))) {
 *   client.start("po-17", "purchase", order);
 *   if (client.await("po-17").committed()) { ship(order); }
 * }
 * }
 */
public final class Client implements AutoCloseable {
  private record Start(String type, @Nullable Object input) {}

  private record Read(List<Query> queries, int limit, @Nullable String after) {}

  private record Page(String position, List<List<Row>> results, @Nullable String next) {}

  private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration LONG_POLL = Duration.ofSeconds(20);
  private static final int PAGE_ROWS = 10_000;
  private static final int PAGE_WORKFLOWS = 250;
  private final Nodes nodes;
  private final Requests requests;

  private Client(Nodes nodes) {
    this.nodes = nodes;
    this.requests = new Requests(nodes);
  }

  public static Client of(List<String> urls) {
    return of(urls, USUAL_TIMEOUT);
  }

  /** A client that stops repeating a request once it has tried for this long. */
  public static Client of(List<String> urls, Duration patience) {
    return of(urls, patience, Credentials.NONE);
  }

  /** A client of a secured cluster. */
  public static Client of(List<String> urls, Credentials credentials) {
    return of(urls, USUAL_TIMEOUT, credentials);
  }

  public static Client of(List<String> urls, Duration patience, Credentials credentials) {
    return new Client(new Nodes(urls, patience, credentials));
  }

  /** Hears what the trouble is, once for each call that has gone on failing for two seconds. */
  public void onDelay(Consumer<String> listener) {
    nodes.onDelay(listener);
  }

  /** Returns once the workflow is durable. The same id and input again are the same workflow. */
  public Status start(String id, String type, @Nullable Object input) {
    return requests.ask("PUT", workflow(id), new Start(type, input), TO_ANSWER, Status.class);
  }

  public Status status(String id) {
    return await(id, Duration.ZERO);
  }

  /** Waits for the workflow to end, but no longer than given, which is at most a minute. */
  public Status await(String id, Duration wait) {
    var path = workflow(id) + "?wait=" + wait.toMillis() + "ms";
    return requests.ask("GET", path, null, TO_ANSWER.plus(wait), Status.class);
  }

  /** Waits for the workflow to end, however long that takes. */
  public Status await(String id) {
    Status status;
    do {
      status = await(id, LONG_POLL);
    } while (status.running());
    return status;
  }

  /** Aborts the workflow unless it has ended, and says how it did end. */
  public Status cancel(String id) {
    return requests.ask("DELETE", workflow(id), null, TO_ANSWER, Status.class);
  }

  public Status transact(String id, Transaction transaction) {
    return requests.ask(
        "PUT", "/v1/transactions/" + encode(id), transaction.body(), TO_ANSWER, Status.class);
  }

  /** Reads all that the queries match, page after page, from one snapshot. */
  public Snapshot read(Query... queries) {
    var results = new ArrayList<List<Row>>();
    while (results.size() < queries.length) {
      results.add(new ArrayList<>());
    }
    String after = null;
    while (true) {
      var read = new Read(List.of(queries), PAGE_ROWS, after);
      var page = requests.ask("POST", "/v1/reads", read, TO_ANSWER, Page.class);
      for (int query = 0; query < queries.length; query++) {
        results.get(query).addAll(page.results().get(query));
      }
      after = page.next();
      if (after == null) {
        return new Snapshot(page.position(), results);
      }
    }
  }

  /** Answers a call that a service had accepted with 202. Refused with 410 if it comes too late. */
  public void reply(String token, Object answer) {
    requests.ask("POST", "/v1/replies/" + encode(token), answer, TO_ANSWER, JsonNode.class);
  }

  /** Answers such a call with a failure. */
  public void replyFailure(String token, int status, Object answer) {
    var path = "/v1/replies/" + encode(token) + "?status=" + status;
    requests.ask("POST", path, answer, TO_ANSWER, JsonNode.class);
  }

  /** Nodes, shards and leaders, as {@code GET /v1/cluster} gives them. */
  public JsonNode cluster() {
    return requests.ask("GET", "/v1/cluster", null, TO_ANSWER, JsonNode.class);
  }

  /** Rates, latency and the hottest channels, as {@code GET /v1/activity} gives them. */
  public JsonNode activity() {
    return requests.ask("GET", "/v1/activity", null, TO_ANSWER, JsonNode.class);
  }

  /** One page of {@code GET /v1/workflows}. Its {@code next} is where the page after it begins. */
  public JsonNode list(Filter filter, @Nullable String after) {
    var path =
        "/v1/workflows?limit="
            + PAGE_WORKFLOWS
            + parameter("state", filter.state())
            + parameter("type", filter.type())
            + parameter("prefix", filter.prefix())
            + parameter("paused", filter.paused() ? "true" : null)
            + parameter("reason", filter.reason())
            + parameter("program", filter.program())
            + parameter("since", Objects.toString(filter.since(), null))
            + parameter("until", Objects.toString(filter.until(), null))
            + parameter("after", after);
    return requests.ask("GET", path, null, TO_ANSWER, JsonNode.class);
  }

  /**
   * One page of the after-commit calls that are not delivered, as {@code GET /v1/calls} has it.
   *
   * @param state {@code pending}, {@code failed}, or null for both
   */
  public JsonNode calls(@Nullable String state, @Nullable String service, @Nullable String after) {
    var path =
        "/v1/calls?limit="
            + PAGE_WORKFLOWS
            + parameter("state", state)
            + parameter("service", service)
            + parameter("after", after);
    return requests.ask("GET", path, null, TO_ANSWER, JsonNode.class);
  }

  /** A workflow's branches, staged effects and journal, as {@code GET /v1/inspections} has them. */
  public JsonNode inspect(String id) {
    return requests.ask("GET", "/v1/inspections/" + encode(id), null, TO_WORK, JsonNode.class);
  }

  /** The shard of a channel's key, or the home of a workflow's id. */
  public int shardOf(String keyOrId) {
    var path = "/v1/placement?key=" + encode(keyOrId);
    return requests.ask("GET", path, null, TO_ANSWER, JsonNode.class).path("shard").asInt();
  }

  /** What only an admin may do. It shares this client's connections. */
  public Admin admin() {
    return new Admin(requests);
  }

  private static String workflow(String id) {
    return "/v1/workflows/" + encode(id);
  }

  private static String parameter(String name, @Nullable String value) {
    return value == null ? "" : "&" + name + "=" + encode(value);
  }

  @Override
  public void close() {
    nodes.close();
  }
}
