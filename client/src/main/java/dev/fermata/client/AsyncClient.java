package dev.fermata.client;

import static dev.fermata.client.Requests.TO_ANSWER;
import static dev.fermata.client.Requests.encode;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.fermata.api.Channel;
import dev.fermata.api.Copies;
import dev.fermata.api.Mailbox;
import dev.fermata.client.Snapshot.Row;
import dev.fermata.client.json.JsonValues;
import dev.fermata.client.json.Spellings;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls of {@link Client} that an application makes in numbers, without a thread for each. Get
 * one from {@link Client#async}.
 *
 * <p>A future fails with the exception that the blocking call would throw, except that a value
 * without JSON is refused at once. Cancelling a future stops the asking, but not what a node has
 * already been asked to do. A client has at most 100,000 calls open, and fails further ones with a
 * {@link java.util.concurrent.RejectedExecutionException}. Futures complete on shared threads, so
 * give an executor to any stage that blocks.
 *
 * <pre>{@code
 * client.async().run("po-17", "purchase", request, Order.class).thenAccept(this::ship);
 * }</pre>
 */
public final class AsyncClient {
  private record Read(List<?> queries, int limit, @Nullable String after) {}

  private record ReadAt(List<?> queries, int limit, String at) {}

  private record Page(String position, List<List<EqualRows>> results, @Nullable String next) {}

  /** A node shows tuples that differ only in a number's scale as one row, and lists them in it. */
  private record EqualRows(
      String key, JsonNode tuple, long count, @Nullable List<Spelling> spellings) {
    List<Row> asStored() {
      return spellings == null
          ? List.of(new Row(key, tuple, count))
          : spellings.stream().map(it -> new Row(key, it.stored(), it.copies())).toList();
    }
  }

  private record Spelling(JsonNode stored, long copies) {}

  private static final Duration LONG_POLL = Duration.ofSeconds(20);
  private static final int PAGE_ROWS = 10_000;

  private final Requests requests;

  /** Makes every request of a call but its first. */
  private final AsyncClient later;

  AsyncClient(Requests requests) {
    this.requests = requests;
    this.later =
        requests.continues() ? this : new AsyncClient(new Requests(requests.nodes(), true));
  }

  /**
   * The same calls, whose starts and transactions are in the flow of this name, such as that of an
   * item. In an overloaded cluster the flows take turns, so a rush in one delays no other.
   */
  public AsyncClient inFlow(String name) {
    // Any text fits a header as its hash, and two flows that have the same merely share their
    // turns.
    var flow = Integer.toHexString(name.hashCode());
    return new AsyncClient(new Requests(requests.nodes(), requests.continues(), flow));
  }

  /** Starts a workflow, and completes once it is durable. See {@link Client#start}. */
  public CompletableFuture<Status> start(String id, String type, @Nullable Object input) {
    var start = JsonNodeFactory.instance.objectNode().put("type", type);
    start.set("input", JsonValues.toJson(input));
    return requests.askAsync(id, "PUT", workflow(id), start, TO_ANSWER, Status.class);
  }

  /** Starts a workflow, and completes with its result. See {@link Client#run}. */
  public <T> CompletableFuture<T> run(
      String id, String type, @Nullable Object input, Class<T> result) {
    var ended = untilItEnds(id, start(id, type, input));
    return Futures.map(ended, status -> status.result(result));
  }

  /** How a workflow or a transaction stands now. */
  public CompletableFuture<Status> status(String id) {
    return await(id, Duration.ZERO);
  }

  /** Completes when the workflow ends or the wait is over, which is at most a minute. */
  public CompletableFuture<Status> await(String id, Duration wait) {
    var path = workflow(id) + "?wait=" + wait.toMillis() + "ms";
    return requests.askAsync(id, "GET", path, null, TO_ANSWER.plus(wait), Status.class);
  }

  /** Completes when the workflow ends, however long that takes. */
  public CompletableFuture<Status> await(String id) {
    return untilItEnds(id, await(id, LONG_POLL));
  }

  private CompletableFuture<Status> untilItEnds(String id, CompletableFuture<Status> first) {
    return Futures.repeat(first, () -> later.await(id, LONG_POLL), status -> !status.running());
  }

  /** Completes with the workflow's result, or fails with a {@link WorkflowAbortedException}. */
  public <T> CompletableFuture<T> result(String id, Class<T> type) {
    return Futures.map(await(id), status -> status.result(type));
  }

  /** Aborts the workflow unless it has ended, and completes with how it did end. */
  public CompletableFuture<Status> cancel(String id) {
    return requests.askAsync(id, "DELETE", workflow(id), null, TO_ANSWER, Status.class);
  }

  /** The same, but it leaves the workflow alone unless the condition is true. */
  public CompletableFuture<Status> cancel(String id, Condition condition) {
    return condition.equals(Condition.NONE)
        ? cancel(id)
        : requests.changeAsync("DELETE", workflow(id) + condition.query(), Status.class);
  }

  /** The same, but it leaves the workflow alone unless that is paused for this reason. */
  public CompletableFuture<Status> cancelIfPausedAs(String id, String reason) {
    return cancel(id, new Condition(Objects.requireNonNull(reason), List.of()));
  }

  /** Sends a message, and completes once it is durable. See {@link Client#send}. */
  public <I extends Record> CompletableFuture<?> send(
      String id, Mailbox<I, ?> mailbox, String messageId, I body) {
    return Futures.orElse(
        ask(id, mailbox.name(), messageId, body, Duration.ZERO),
        failure -> failure instanceof RefusedException refused && refused.isOfARecordedMessage(),
        () -> CompletableFuture.completedFuture(Optional.empty()));
  }

  /**
   * Sends a message, and completes with its reply. See {@link Client#ask(String, Mailbox, String,
   * Record)}.
   */
  public <I extends Record, O extends Record> CompletableFuture<O> ask(
      String id, Mailbox<I, O> mailbox, String messageId, I body) {
    var answered =
        Futures.repeat(
            ask(id, mailbox, messageId, body, LONG_POLL),
            () -> later.ask(id, mailbox, messageId, body, LONG_POLL),
            Optional::isPresent);
    return Futures.map(answered, Optional::orElseThrow);
  }

  /** The same, but it completes with nothing once the wait is over, which is at most a minute. */
  public <I extends Record, O extends Record> CompletableFuture<Optional<O>> ask(
      String id, Mailbox<I, O> mailbox, String messageId, I body, Duration wait) {
    return Futures.map(
        ask(id, mailbox.name(), messageId, body, wait),
        reply -> reply.map(json -> JsonValues.fromJson(json, mailbox.reply())));
  }

  /** The same, for a caller who knows the mailbox only by its name. */
  public CompletableFuture<Optional<JsonNode>> ask(
      String id, String mailbox, String messageId, Object body, Duration wait) {
    var path =
        "%s/mailboxes/%s/%s?wait=%sms"
            .formatted(workflow(id), encode(mailbox), encode(messageId), wait.toMillis());
    var json = JsonValues.print(JsonValues.toJson(body));
    var request = new Request("PUT", path, "application/json", json, TO_ANSWER.plus(wait), id);
    return Futures.map(
        requests.askForResponse(request),
        response ->
            response.statusCode() == HttpURLConnection.HTTP_ACCEPTED
                ? Optional.empty()
                : Optional.of(Requests.parse(response.body(), JsonNode.class)));
  }

  /** Makes one atomic change, and completes with its final status. See {@link Client#transact}. */
  public CompletableFuture<Status> transact(String id, Transaction transaction) {
    var check = transaction.missCheck(id);
    return Futures.flatMap(
        send(id, transaction),
        status ->
            check == null || !"no-match".equals(status.reason())
                ? CompletableFuture.completedFuture(status)
                : confirmed(status, check));
  }

  private CompletableFuture<Status> confirmed(Status noMatch, MissCheck check) {
    var search =
        Futures.flatMap(
            later.read(check.queries(), noMatch.position()),
            found -> unlessAnotherIsShort(check.missIn(found), check, noMatch));
    CompletableFuture<Status> checked =
        search.handle(
            (miss, failure) -> {
              if (failure != null) {
                var cause = Futures.causeOf(failure);
                throw cause instanceof RefusedException refused
                    ? check.impossible(refused)
                    : new CompletionException(cause);
              }
              if (miss.isPresent()) {
                throw miss.get();
              }
              return noMatch;
            });
    Futures.whenDone(checked, () -> search.cancel(true));
    return checked;
  }

  private CompletableFuture<Optional<IllegalArgumentException>> unlessAnotherIsShort(
      Optional<IllegalArgumentException> miss, MissCheck check, Status noMatch) {
    var others = check.queriesOfOthers();
    return miss.isEmpty() || others.isEmpty()
        ? CompletableFuture.completedFuture(miss)
        : Futures.map(
            later.read(others, noMatch.position()),
            found -> miss.filter(any -> !check.isAnotherShortIn(found)));
  }

  private CompletableFuture<Status> send(String id, Transaction transaction) {
    var path = "/v1/transactions/" + encode(id);
    Function<Object, CompletableFuture<Status>> send =
        body -> requests.askAsync(id, "PUT", path, body, TO_ANSWER, Status.class);
    if (!transaction.hasOutlines()) {
      return send.apply(transaction.body());
    }
    // A node refuses outlines that are too large or ambiguous. Without one, a take can only miss.
    var plain = JsonValues.toJson(transaction.body());
    return Futures.orElse(
        send.apply(transaction.bodyWithOutlines()),
        failure ->
            failure instanceof RefusedException refused
                && (refused.status() == 400 || refused.status() == 413),
        () -> Futures.map(send.apply(plain), AsyncClient::unlessItMayHaveMissed));
  }

  private static Status unlessItMayHaveMissed(Status status) {
    if ("no-match".equals(status.reason())) {
      throw new IllegalArgumentException(
          """
          The transaction %s found no match as Java spells its records, and changed nothing. \
          An equal tuple may be there in another spelling, but their types are too large or \
          ambiguous to compare. Read the channel, and take the record that you get, under a new id."""
              .formatted(status.id()));
    }
    return status;
  }

  /** Reads all that the queries match, page after page, from one snapshot. */
  public CompletableFuture<Snapshot> read(Query... queries) {
    return read(List.of(queries), null);
  }

  private CompletableFuture<Snapshot> read(List<Query> queries, @Nullable String at) {
    var pages = new Pages(queries, at);
    var results = new ArrayList<List<Row>>();
    queries.forEach(query -> results.add(new ArrayList<>()));
    Function<Snapshot, Snapshot> collect =
        page -> {
          for (int query = 0; query < results.size(); query++) {
            results.get(query).addAll(page.results().get(query));
          }
          return new Snapshot(page.position(), results);
        };
    return Futures.repeat(
        Futures.map(pages.next(), collect),
        () -> Futures.map(pages.next(), collect),
        all -> !pages.hasNext());
  }

  /** Reads one page of a query's rows. See {@link Client#read(Query, int, String)}. */
  public CompletableFuture<RowPage> read(Query query, int limit, @Nullable String after) {
    var pages = new Pages(List.of(query), null);
    pages.after = after;
    var rows = new ArrayList<Row>();
    Supplier<CompletableFuture<RowPage>> more =
        () ->
            Futures.map(
                pages.next(limit - rows.size()),
                page -> {
                  rows.addAll(page.results().get(0));
                  return new RowPage(page.position(), rows, pages.after);
                });
    return Futures.repeat(more.get(), more, page -> !pages.hasNext() || rows.size() >= limit);
  }

  Pages pages(Query... queries) {
    return new Pages(List.of(queries), null);
  }

  /** Reads all tuples of one channel, as the channel's record. */
  public <T extends Record> CompletableFuture<List<Copies<T>>> read(Channel<T> channel) {
    return Futures.map(
        read(Query.of(channel)),
        snapshot ->
            snapshot.results().get(0).stream()
                .map(row -> new Copies<>(Spellings.read(channel, row.tuple()), row.count()))
                .toList());
  }

  /** Reads one page of a channel's committed changes. See {@link Client#changes}. */
  public CompletableFuture<ChangePage> changes(
      String channel, @Nullable String after, Duration wait) {
    return changes(null, channel, after, wait);
  }

  /** The same for a channel that another namespace has granted. Null is the client's own. */
  public CompletableFuture<ChangePage> changes(
      @Nullable String namespace, String channel, @Nullable String after, Duration wait) {
    var path = "/v1/changes?channel=" + encode(channel) + "&wait=" + wait.toMillis() + "ms";
    var query = Client.parameter("after", after) + Client.parameter("namespace", namespace);
    var timeout = TO_ANSWER.plus(wait);
    return requests.askAsync(null, "GET", path + query, null, timeout, ChangePage.class);
  }

  /** Answers a call that a service had accepted with 202. See {@link Client#reply}. */
  public CompletableFuture<?> reply(String token, Object answer) {
    return reply(token, HttpURLConnection.HTTP_OK, answer);
  }

  /** Answers such a call with a failure, which has this HTTP status. */
  public CompletableFuture<?> replyFailure(String token, int status, Object answer) {
    return reply(token, status, answer);
  }

  private CompletableFuture<?> reply(String token, int status, Object answer) {
    var path = "/v1/replies/" + encode(token) + "?status=" + status;
    var workflow = Homes.workflowOf(token).orElse(null);
    return requests.askAsync(
        AnswerBody.of(answer, status).postTo(path, TO_ANSWER, workflow), JsonNode.class);
  }

  private static String workflow(String id) {
    return "/v1/workflows/" + encode(id);
  }

  /** The pages of one read, which are asked for one after another. */
  final class Pages {
    private final List<?> queries;
    private final @Nullable String at;
    private @Nullable String after;
    private boolean ended;

    Pages(List<Query> queries, @Nullable String at) {
      this.at = at;
      this.queries = queries.stream().map(Query::body).toList();
    }

    boolean hasNext() {
      return !ended;
    }

    CompletableFuture<Snapshot> next() {
      return next(PAGE_ROWS);
    }

    CompletableFuture<Snapshot> next(int rows) {
      Record read =
          at == null || after != null
              ? new Read(queries, rows, after)
              : new ReadAt(queries, rows, at);
      var sender = after == null ? requests : later.requests;
      var page = sender.askAsync(null, "POST", "/v1/reads", read, TO_ANSWER, Page.class);
      return Futures.map(page, this::turn);
    }

    private Snapshot turn(Page page) {
      var results = new ArrayList<List<Row>>();
      for (var rows : page.results()) {
        results.add(rows.stream().flatMap(row -> row.asStored().stream()).toList());
      }
      after = page.next();
      ended = after == null;
      return new Snapshot(page.position(), results);
    }
  }
}
