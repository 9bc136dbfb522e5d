package dev.fermata.core.inspect;

import dev.fermata.core.home.leader.SortedLists;
import dev.fermata.core.home.state.WorkflowListing;
import dev.fermata.core.port.Loop;
import dev.fermata.core.program.ProgramLoader;
import dev.fermata.core.rpc.Callback;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Browsed;
import dev.fermata.core.schema.Export;
import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.InspectRequest;
import dev.fermata.core.schema.ListCalls;
import dev.fermata.core.schema.ListTickets;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.TicketPage;
import dev.fermata.core.tuple.ClientQueries;
import dev.fermata.core.tuple.Namespace;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Serves operators' inspection requests, with a limit on how many run at once. */
public final class Inspector {
  /** The limit is low because each extraction may hold 128 MiB. */
  private static final int MAX_EXTRACTIONS = 2;

  /** Each holds pages of many shards. */
  private static final int MAX_LISTS = 8;

  /** A longer journal is shown from its newest checkpoint on, or else only in part. */
  private static final long MAX_INSPECTED_EVENTS = 20_000;

  private static final String NOT_A_CURSOR =
      "'after' must be the 'next' of a page in the same order.";

  private final Router router;
  private final Loop loop;
  private final ProgramLoader programLoader;
  private final Turns lists;
  private final Turns extractions;

  public Inspector(Router router, Loop loop, ProgramLoader programLoader) {
    this.router = router;
    this.loop = loop;
    this.programLoader = programLoader;
    this.lists = new Turns(loop, MAX_LISTS);
    this.extractions = new Turns(loop, MAX_EXTRACTIONS);
  }

  /** Lists a page of workflows from all shards. It fails if one of them does not answer. */
  public void list(Browse browse, Consumer<Outcome<Page>> then) {
    list(browse, Coverage.ALL_SHARDS, then);
  }

  public void list(Browse browse, Coverage coverage, Consumer<Outcome<Page>> then) {
    if (!WorkflowListing.hasValidCursor(browse)) {
      then.accept(new Outcome.Refused<>(Why.INVALID, NOT_A_CURSOR));
      return;
    }
    long deadline = loop.millis() + loop.timings().request().timeoutMillis;
    var ordered = browse.toBuilder().setInUtc(ClientQueries.isOrderOn(router.view())).build();
    list(ordered, coverage, shareOf(browse.getLimit()), deadline, then);
  }

  /**
   * Asks each shard for so many, and again for a whole page if that was too few. Each round takes a
   * turn of its own, so a list that is being gathered holds up no other.
   */
  private void list(
      Browse browse, Coverage coverage, int ofEach, long deadline, Consumer<Outcome<Page>> then) {
    askAllShards(
        askerOf(browse),
        InspectRequest.newBuilder().setBrowse(browse.toBuilder().setLimit(ofEach)),
        loop.timings().request().listTimeoutMillis,
        coverage,
        Function.identity(),
        outcome -> {
          switch (outcome) {
            case Outcome.Done<ScatterGather.Result>(var result) ->
                conclude(
                    result,
                    browse,
                    ofEach,
                    deadline,
                    again -> list(browse, coverage, again, deadline, then),
                    then);
            case Outcome.Refused<?>(var why, var detail) ->
                then.accept(new Outcome.Refused<>(why, detail));
            case Outcome.Unknown<?>(var detail) -> then.accept(new Outcome.Unknown<>(detail));
          }
        });
  }

  private void conclude(
      ScatterGather.Result result,
      Browse browse,
      int ofEach,
      long deadline,
      IntConsumer askAgain,
      Consumer<Outcome<Page>> then) {
    var pages = Page.pagesIn(result);
    if (SortedLists.isCounted(browse)
        && pages.stream().anyMatch(it -> !it.hasCount() && !it.getGathering())) {
      then.accept(new Outcome.Unknown<>("A shard is not upgraded yet, and cannot count or sort."));
    } else if (Page.countIn(pages) > SortedLists.MAX_WORKFLOWS) {
      var why =
          "A list of over %d cannot be counted or sorted by a label. Narrow it, by a label or a state."
              .formatted(SortedLists.MAX_WORKFLOWS);
      then.accept(new Outcome.Refused<>(Why.INVALID, why));
    } else if (pages.stream().noneMatch(Browsed::getGathering)) {
      Page.of(result, browse, ofEach)
          .ifPresentOrElse(
              page -> then.accept(new Outcome.Done<>(page)),
              () -> askAgain.accept(browse.getLimit()));
    } else if (loop.millis() >= deadline) {
      then.accept(new Outcome.Unknown<>("The list is still being gathered. Ask again."));
    } else if (pages.stream().anyMatch(it -> !it.hasCount())) {
      loop.after(loop.timings().rpc().retryPauseMillis, () -> askAgain.accept(ofEach));
    } else {
      askAgain.accept(ofEach);
    }
  }

  private static Namespace askerOf(Browse browse) {
    return browse.hasNamespace() ? Namespace.named(browse.getNamespace()) : Namespace.INTERNAL;
  }

  /**
   * How many of a page's workflows one shard seldom has. Ids are hashed, so its part is Poisson
   * distributed, and this is over four standard deviations above the mean.
   */
  private int shareOf(int limit) {
    double mean = (double) limit / Math.max(1, Groups.shardCount(router.view()));
    return Math.min(limit, (int) Math.ceil(mean + 4 * Math.sqrt(mean)) + 2);
  }

  /** Lists the after-commit calls and cancellation notices that are not delivered. */
  public void calls(ListCalls list, Consumer<Outcome<CallList>> then) {
    calls(list, Coverage.ALL_SHARDS, then);
  }

  public void calls(ListCalls list, Coverage coverage, Consumer<Outcome<CallList>> then) {
    var question = InspectRequest.newBuilder().setCalls(list);
    askAllShards(
        list.hasNamespace() ? Namespace.named(list.getNamespace()) : Namespace.DEFAULT,
        question,
        loop.timings().request().listTimeoutMillis,
        coverage,
        result -> CallList.of(result, list.getLimit()),
        then);
  }

  /** Lists a page of the reservations on one channel. */
  public void reservations(ListTickets list, Consumer<Outcome<TicketPage>> then) {
    if (hasJoined(then)) {
      lists.ask(Namespace.of(list.getChannel().getName()), end -> askForTickets(list, end), then);
    }
  }

  private void askForTickets(ListTickets list, Consumer<Outcome<TicketPage>> then) {
    var answer = new Callback<>(then);
    int shard = router.shardOf(list.getChannel().getKey());
    var request = SpaceRequest.newBuilder().setListTickets(list);
    var pending =
        router.askSpace(
            shard,
            request,
            0,
            it -> {
              answer.accept(new Outcome.Done<>(it.getTickets()));
              answer.cancel();
            });
    loop.after(
        loop.timings().request().listTimeoutMillis,
        () -> {
          pending.cancel();
          answer.accept(new Outcome.Unknown<>("Shard " + shard + " did not answer in time."));
        });
  }

  public void activity(Consumer<Outcome<Activity>> then) {
    askAllShards(
        Namespace.INTERNAL,
        InspectRequest.newBuilder().setPulse(true),
        loop.timings().request().surveyTimeoutMillis,
        Coverage.PARTIAL,
        result -> Activity.of(result, router::shardOf),
        then);
  }

  public void inspect(String id, Consumer<Outcome<WorkflowExport>> then) {
    extract(id, MAX_INSPECTED_EVENTS, then, this::addProgram);
  }

  /** Exports all that is needed to run the workflow again. Whoever has it can answer its calls. */
  public void export(String id, Consumer<Outcome<Export>> then) {
    extract(id, 0, then, this::addJar);
  }

  private void addProgram(HistoryExporter<WorkflowExport> exporter, Extracted found) {
    var history = found.hasHistory() ? found.getHistory() : null;
    programLoader.load(
        found.getHistory().getStart().getProgram(),
        program ->
            exporter.end(
                new Outcome.Done<>(
                    new WorkflowExport(
                        found.getStatus(),
                        found.getCommitting(),
                        found.getIncidentsList(),
                        found.getLogList(),
                        found.getCallsList(),
                        found.getDeadlinesList(),
                        found.getMessagesList(),
                        history,
                        program))));
  }

  private void addJar(HistoryExporter<Export> exporter, Extracted found) {
    var export = Export.newBuilder().setStatus(found.getStatus()).setHistory(found.getHistory());
    var hash = found.getHistory().getStart().getProgram();
    if (!found.hasHistory()) {
      var why = "Its journal has been purged. The nodes' --journal-retention says after how long.";
      exporter.end(new Outcome.Refused<>(Why.GONE, why));
    } else if (hash.isEmpty()) {
      exporter.end(new Outcome.Done<>(export.build()));
    } else {
      exporter.waitFor(
          programLoader.download(
              hash, jar -> exporter.end(new Outcome.Done<>(export.setJar(jar).build()))));
    }
  }

  private <T> void askAllShards(
      Namespace asker,
      InspectRequest.Builder question,
      long timeoutMillis,
      Coverage coverage,
      Function<ScatterGather.Result, T> summary,
      Consumer<Outcome<T>> then) {
    if (hasJoined(then)) {
      lists.ask(
          asker,
          end ->
              ScatterGather.ask(
                  router,
                  loop,
                  timeoutMillis,
                  question,
                  result ->
                      end.accept(
                          result.silent().isEmpty() || coverage == Coverage.PARTIAL
                              ? new Outcome.Done<>(summary.apply(result))
                              : incomplete(result.silent()))),
          then);
    }
  }

  private static <T> Outcome<T> incomplete(List<Integer> silent) {
    return new Outcome.Unknown<>(
        "Shards "
            + silent
            + " did not answer, so the page would lack their rows. Ask again, or add partial=true"
            + " to list only the other shards.");
  }

  private <T> void extract(
      String id,
      long mostEvents,
      Consumer<Outcome<T>> then,
      BiConsumer<HistoryExporter<T>, Extracted> finish) {
    if (hasJoined(then)) {
      var first = Extract.newBuilder().setWorkflow(id).setMostEvents(mostEvents).build();
      extractions.<T>ask(
          Namespace.of(id),
          end -> {
            var exporter = new HistoryExporter<>(router, loop, first, end);
            exporter.fetch(found -> finish.accept(exporter, found));
          },
          then);
    }
  }

  /** If not, this has answered the request. */
  private <T> boolean hasJoined(Consumer<Outcome<T>> then) {
    if (router.view().getGroupsCount() == 0) {
      then.accept(new Outcome.Unknown<>("This node has not joined a cluster yet."));
      return false;
    }
    return true;
  }
}
