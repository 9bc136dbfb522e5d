package dev.fermata.core.inspect;

import dev.fermata.core.journal.Catalogue;
import dev.fermata.core.port.Loop;
import dev.fermata.core.program.Library;
import dev.fermata.core.route.Outcome;
import dev.fermata.core.route.Outcome.Why;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Export;
import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.InspectRequest;
import dev.fermata.core.schema.ListCalls;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Answers an operator's questions, a few at a time. */
public final class Inspector {
  private static final long LIST_PATIENCE_MILLIS = 3_000;
  private static final long PULSE_PATIENCE_MILLIS = 600;
  private static final int MOST_QUESTIONS = 8;

  /** Each may gather 128 MiB. */
  private static final int MAX_EXTRACTIONS = 2;

  /** A longer journal is shown from its newest checkpoint on, or else only in part. */
  private static final long MOST_INSPECTED_EVENTS = 20_000;

  private final Router router;
  private final Loop loop;
  private final Library library;
  private int questions;
  private int extractions;

  public Inspector(Router router, Loop loop, Library library) {
    this.router = router;
    this.loop = loop;
    this.library = library;
  }

  public void list(Browse browse, Consumer<Outcome<Page>> then) {
    if (!Catalogue.hasValidCursor(browse)) {
      var why = "'after' must be the 'next' of a page in the same order.";
      then.accept(new Outcome.Refused<>(Why.INVALID, why));
      return;
    }
    var question = InspectRequest.newBuilder().setBrowse(browse);
    canvass(question, LIST_PATIENCE_MILLIS, result -> Page.of(result, browse), then);
  }

  /** After-commit calls and cancellation notices that are not delivered. */
  public void calls(ListCalls list, Consumer<Outcome<CallList>> then) {
    var question = InspectRequest.newBuilder().setCalls(list);
    canvass(question, LIST_PATIENCE_MILLIS, result -> CallList.of(result, list.getLimit()), then);
  }

  public void activity(Consumer<Outcome<Activity>> then) {
    canvass(InspectRequest.newBuilder().setPulse(true), PULSE_PATIENCE_MILLIS, Activity::of, then);
  }

  public void inspect(String id, Consumer<Outcome<Dossier>> then) {
    extract(id, MOST_INSPECTED_EVENTS, then, this::addProgram);
  }

  /** All that is needed to run the workflow again. Whoever has it can answer its calls. */
  public void export(String id, Consumer<Outcome<Export>> then) {
    extract(id, 0, then, this::addJar);
  }

  private void addProgram(Extraction<Dossier> extraction, Extracted found) {
    var history = found.hasHistory() ? found.getHistory() : null;
    library.load(
        found.getHistory().getStart().getProgram(),
        program ->
            extraction.end(
                new Outcome.Done<>(
                    new Dossier(
                        found.getStatus(),
                        found.getCommitting(),
                        found.getIncidentsList(),
                        found.getLogList(),
                        found.getCallsList(),
                        found.getDeadlinesList(),
                        history,
                        program))));
  }

  private void addJar(Extraction<Export> extraction, Extracted found) {
    var export = Export.newBuilder().setStatus(found.getStatus()).setHistory(found.getHistory());
    var hash = found.getHistory().getStart().getProgram();
    if (!found.hasHistory()) {
      var why = "Its journal has been purged. The nodes' --journal-retention says after how long.";
      extraction.end(new Outcome.Refused<>(Why.GONE, why));
    } else if (hash.isEmpty()) {
      extraction.end(new Outcome.Done<>(export.build()));
    } else {
      extraction.waitFor(
          library.download(
              hash, jar -> extraction.end(new Outcome.Done<>(export.setJar(jar).build()))));
    }
  }

  private <T> void canvass(
      InspectRequest.Builder question,
      long patienceMillis,
      Function<Canvass.Result, T> summary,
      Consumer<Outcome<T>> then) {
    if (admit(then)) {
      Canvass.ask(
          router,
          loop,
          patienceMillis,
          question,
          result -> releasing(then).accept(new Outcome.Done<>(summary.apply(result))));
    }
  }

  private <T> void extract(
      String id,
      long mostEvents,
      Consumer<Outcome<T>> then,
      BiConsumer<Extraction<T>, Extracted> finish) {
    if (extractions >= MAX_EXTRACTIONS) {
      then.accept(tooMany());
    } else if (admit(then)) {
      extractions++;
      var first = Extract.newBuilder().setWorkflow(id).setMostEvents(mostEvents).build();
      var extraction =
          new Extraction<T>(
              router,
              loop,
              first,
              releasing(
                  outcome -> {
                    extractions--;
                    then.accept(outcome);
                  }));
      extraction.fetch(found -> finish.accept(extraction, found));
    }
  }

  private <T> boolean admit(Consumer<Outcome<T>> then) {
    if (router.view().getGroupsCount() == 0) {
      then.accept(new Outcome.Unknown<>("This node has not joined a cluster yet."));
      return false;
    }
    if (questions >= MOST_QUESTIONS) {
      then.accept(tooMany());
      return false;
    }
    questions++;
    return true;
  }

  private <T> Consumer<Outcome<T>> releasing(Consumer<Outcome<T>> then) {
    return outcome -> {
      questions--;
      then.accept(outcome);
    };
  }

  private static <T> Outcome<T> tooMany() {
    return new Outcome.Refused<>(
        Why.OVERLOADED, "Too many are looking at once. Ask again shortly.");
  }
}
