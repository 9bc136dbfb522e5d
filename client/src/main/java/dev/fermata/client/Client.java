package dev.fermata.client;

import static dev.fermata.client.Futures.block;
import static dev.fermata.client.Requests.TO_ANSWER;
import static dev.fermata.client.Requests.TO_WORK;
import static dev.fermata.client.Requests.encode;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.api.Channel;
import dev.fermata.api.Copies;
import dev.fermata.api.Mailbox;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cluster, reached through any of its nodes. It is safe for many threads. Its calls block, and
 * {@link #async} has calls that do not. Values travel as {@linkplain
 * dev.fermata.client.json.JsonValues the JSON that a workflow would write}.
 *
 * <p>A call whose outcome is unknown is repeated on another node, which is safe because the caller
 * chooses the ids. It ends in an answer, a {@link RefusedException} or, once its patience has run
 * out, an {@link UnknownOutcomeException}. While it is in use, the client learns which node leads
 * each workflow's home and asks that node first. It leaves a node that fails its readiness probe
 * for one that passes.
 *
 * <pre>{@code
 * try (var client = Client.of(List.of("http://127.0.0.1:7100", "http://127.0.0.1:7102"))) {
 *   Order order = client.run("po-17", "purchase", request, Order.class);
 * }
 * }</pre>
 */
public final class Client implements AutoCloseable {
  private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(60);
  private static final String PARTIAL = "&partial=true";
  private static final int PAGE_WORKFLOWS = 250;
  private final Nodes nodes;
  private final Requests requests;
  private final AsyncClient async;

  private Client(Nodes nodes) {
    this.nodes = nodes;
    this.requests = new Requests(nodes, false);
    this.async = new AsyncClient(requests);
  }

  /** A client that repeats a request for up to a minute. It connects at its first call. */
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

  /** A client of a secured cluster that stops repeating a request after this long. */
  public static Client of(List<String> urls, Duration patience, Credentials credentials) {
    return new Client(new Nodes(urls, patience, credentials));
  }

  /** Hears what the trouble is, once for each call that has gone on failing for two seconds. */
  public void onDelay(Consumer<String> listener) {
    nodes.onDelay(listener);
  }

  /**
   * Lets the client go straight to any node that the cluster names, and not only to those that it
   * was given. An address that it cannot reach is never used, since it fails its readiness probe.
   *
   * <p>This can save a hop, whose gain for this client was not measured. It is off because behind a
   * proxy or in containers those addresses may lead to another cluster. Turn it on where the client
   * shares the nodes' network. See journal/java-stack.md.
   */
  public void useAdvertisedAddresses() {
    nodes.useAdvertisedAddresses();
  }

  /** The same calls, returning futures. They share this client's connections. */
  public AsyncClient async() {
    return async;
  }

  /** Returns once the workflow is durable. The same id and input again are the same workflow. */
  public Status start(String id, String type, @Nullable Object input) {
    return block(async.start(id, type, input));
  }

  /**
   * Starts a workflow, waits for it however long that takes, and returns its result. It is safe to
   * call again with the same id and input.
   *
   * @throws WorkflowAbortedException if it aborted
   */
  public <T> T run(String id, String type, @Nullable Object input, Class<T> result) {
    return block(async.run(id, type, input, result));
  }

  /**
   * Sends a running workflow a message, and returns once that is durable. The same message id and
   * body again are the same message.
   *
   * @throws RefusedException with 410 if the workflow has ended, or 422 if it has refused already
   */
  public <I extends Record> void send(String id, Mailbox<I, ?> mailbox, String messageId, I body) {
    block(async.send(id, mailbox, messageId, body));
  }

  /**
   * Sends a message, waits for its reply however long that takes, and returns it.
   *
   * @throws RefusedException with 422 if the workflow refuses it, or 410 if it ends without a reply
   */
  public <I extends Record, O extends Record> O ask(
      String id, Mailbox<I, O> mailbox, String messageId, I body) {
    return block(async.ask(id, mailbox, messageId, body));
  }

  /** The same, but it returns empty once the wait is over, which is at most a minute. */
  public <I extends Record, O extends Record> Optional<O> ask(
      String id, Mailbox<I, O> mailbox, String messageId, I body, Duration wait) {
    return block(async.ask(id, mailbox, messageId, body, wait));
  }

  /** The same, for a caller who knows the mailbox only by its name. */
  public Optional<JsonNode> ask(
      String id, String mailbox, String messageId, Object body, Duration wait) {
    return block(async.ask(id, mailbox, messageId, body, wait));
  }

  /** How a workflow or a transaction stands now. Refused with 404 if there is none. */
  public Status status(String id) {
    return block(async.status(id));
  }

  /** Waits for the workflow to end, but no longer than given, which is at most a minute. */
  public Status await(String id, Duration wait) {
    return block(async.await(id, wait));
  }

  /** Waits for the workflow to end, however long that takes. */
  public Status await(String id) {
    return block(async.await(id));
  }

  /**
   * Waits for the workflow to end, however long that takes, and returns its result.
   *
   * @throws WorkflowAbortedException if it aborted
   */
  public <T> T result(String id, Class<T> type) {
    return block(async.result(id, type));
  }

  /** Aborts the workflow unless it has ended, and says how it did end. */
  public Status cancel(String id) {
    return block(async.cancel(id));
  }

  /** The same, but it leaves the workflow alone unless the condition is true. */
  public Status cancel(String id, Condition condition) {
    return block(async.cancel(id, condition));
  }

  /** The same, but it leaves the workflow alone unless that is paused for this reason. */
  public Status cancelIfPausedAs(String id, String reason) {
    return block(async.cancelIfPausedAs(id, reason));
  }

  /**
   * Makes one atomic change that never waits for tuples, and returns its final status. The same id
   * and change again are the same transaction.
   *
   * @throws IllegalArgumentException if a take of a record found nothing, though an equal tuple may
   *     have been there: one that the record's constructor changes, or of a type that is too large
   *     or ambiguous to compare. Nothing has changed then
   */
  public Status transact(String id, Transaction transaction) {
    return block(async.transact(id, transaction));
  }

  /**
   * Reads all that the queries match, page after page, from one snapshot. It is refused with 410 if
   * that outlasts the snapshot, which is kept for at least 30 s.
   */
  public Snapshot read(Query... queries) {
    return block(async.read(queries));
  }

  /**
   * Reads one page of a query's rows, in its order. Only the last page is short.
   *
   * @param limit from 1 to 10,000
   * @param after the {@code next} of the page before, or null for the first page of a new snapshot
   */
  public RowPage read(Query query, int limit, @Nullable String after) {
    return block(async.read(query, limit, after));
  }

  /**
   * Like {@link #read(Query...)}, for more rows than fit into memory. Each page is fetched when it
   * is asked for. There is at least one, and all have the same position.
   */
  public Iterator<Snapshot> readPages(Query... queries) {
    var pages = async.pages(queries);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return pages.hasNext();
      }

      @Override
      public Snapshot next() {
        if (!hasNext()) {
          throw new NoSuchElementException("The last page has been read.");
        }
        return block(pages.next());
      }
    };
  }

  /** Reads all tuples of one channel, as the channel's record. */
  public <T extends Record> List<Copies<T>> read(Channel<T> channel) {
    return block(async.read(channel));
  }

  /**
   * Reads one page of the committed changes to the channels of one name. It is refused with 410 if
   * they are no longer kept: read a snapshot then, and go on after its position.
   *
   * @param after the {@code next} of the page before, or the position of a snapshot or a commit;
   *     null to begin with the cluster's first commit
   * @param wait how long to wait while there is no change, at most a minute
   */
  public ChangePage changes(String channel, @Nullable String after, Duration wait) {
    return block(async.changes(channel, after, wait));
  }

  /** The same for a channel that another namespace has granted. Null is the client's own. */
  public ChangePage changes(
      @Nullable String namespace, String channel, @Nullable String after, Duration wait) {
    return block(async.changes(namespace, channel, after, wait));
  }

  /** Answers a call that a service had accepted with 202. Refused with 410 if it comes too late. */
  public void reply(String token, Object answer) {
    block(async.reply(token, answer));
  }

  /** Answers such a call with a failure, which has this HTTP status. */
  public void replyFailure(String token, int status, Object answer) {
    block(async.replyFailure(token, status, answer));
  }

  /** Begins to describe a {@link Worker} for a service that is deployed as {@code NAME=pull}. */
  public Worker.Builder worker(String service) {
    return new Worker.Builder(requests, service);
  }

  /** The name of the namespace that this client acts in, which may follow from its token. */
  public String namespace() {
    return requests
        .ask("GET", "/v1/namespace", null, TO_ANSWER, JsonNode.class)
        .required("name")
        .asText();
  }

  /** Nodes, shards and leaders, as {@code GET /v1/cluster} gives them. */
  public JsonNode cluster() {
    return requests.ask("GET", "/v1/cluster", null, TO_ANSWER, JsonNode.class);
  }

  /** The JSON Schemas of the deployed programs, as {@code GET /v1/schemas} gives them. */
  public JsonNode schemas() {
    return requests.ask("GET", "/v1/schemas", null, TO_ANSWER, JsonNode.class);
  }

  /** Rates, latency and the hottest channels, as {@code GET /v1/activity} gives them. */
  public JsonNode activity() {
    return requests.ask("GET", "/v1/activity", null, TO_ANSWER, JsonNode.class);
  }

  /**
   * One page of {@code GET /v1/workflows}. Its {@code next} is where the page after it begins. It
   * fails if a shard does not answer in time, so no workflow is left out.
   */
  public JsonNode list(Filter filter, @Nullable String after) {
    return requests.ask(
        "GET", listPath(filter, PAGE_WORKFLOWS, after), null, TO_ANSWER, JsonNode.class);
  }

  /** The same as statuses, and at most so many: from 1 to 250. */
  public WorkflowPage workflows(Filter filter, int limit, @Nullable String after) {
    return requests.ask("GET", listPath(filter, limit, after), null, TO_ANSWER, WorkflowPage.class);
  }

  /**
   * Like {@link #list}, for use during an outage. It leaves out the shards that do not answer, and
   * names them in {@code silent}.
   */
  public JsonNode partialList(Filter filter, @Nullable String after) {
    var path = listPath(filter, PAGE_WORKFLOWS, after) + PARTIAL;
    return requests.ask("GET", path, null, TO_ANSWER, JsonNode.class);
  }

  /** Like {@link #workflows}, and leaves out shards as {@link #partialList} does. */
  public WorkflowPage partialWorkflows(Filter filter, int limit, @Nullable String after) {
    var path = listPath(filter, limit, after) + PARTIAL;
    return requests.ask("GET", path, null, TO_ANSWER, WorkflowPage.class);
  }

  /** How many workflows the list has. It is refused with 400 if those are over 100,000. */
  public long count(Filter filter) {
    var path = listPath(filter, 1, null) + "&count=true";
    return requests.ask("GET", path, null, TO_ANSWER, JsonNode.class).path("count").asLong();
  }

  private static String listPath(Filter filter, int limit, @Nullable String after) {
    return "/v1/workflows?limit="
        + limit
        + filter.labels().stream()
            .map(label -> "&" + label.asParameter())
            .collect(Collectors.joining())
        + parameter("state", filter.state())
        + parameter("type", filter.type())
        + parameter("prefix", filter.prefix())
        + parameter("paused", filter.paused() ? "true" : null)
        + parameter("reason", filter.reason())
        + parameter("program", filter.program())
        + parameter("since", Objects.toString(filter.since(), null))
        + parameter("until", Objects.toString(filter.until(), null))
        + parameter("order", filter.order())
        + parameter("after", after);
  }

  /**
   * One page of the after-commit calls that are not delivered, as {@code GET /v1/calls} has it.
   *
   * @param state {@code pending}, {@code failed}, or null for both
   */
  public JsonNode calls(@Nullable String state, @Nullable String service, @Nullable String after) {
    return requests.ask("GET", callsPath(state, service, after), null, TO_ANSWER, JsonNode.class);
  }

  /** Like {@link #calls}, and leaves out shards as {@link #partialList} does. */
  public JsonNode partialCalls(
      @Nullable String state, @Nullable String service, @Nullable String after) {
    var path = callsPath(state, service, after) + PARTIAL;
    return requests.ask("GET", path, null, TO_ANSWER, JsonNode.class);
  }

  private static String callsPath(
      @Nullable String state, @Nullable String service, @Nullable String after) {
    return "/v1/calls?limit="
        + PAGE_WORKFLOWS
        + parameter("state", state)
        + parameter("service", service)
        + parameter("after", after);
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

  static String parameter(String name, @Nullable String value) {
    return value == null ? "" : "&" + name + "=" + encode(value);
  }

  /** Ends all open calls with an {@link UnknownOutcomeException}, and lets go of connections. */
  @Override
  public void close() {
    nodes.close();
  }
}
