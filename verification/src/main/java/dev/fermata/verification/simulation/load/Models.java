package dev.fermata.verification.simulation.load;

import dev.fermata.verification.checker.Model;
import dev.fermata.verification.checker.Rule;
import dev.fermata.verification.checker.WorkflowEffects;
import dev.fermata.verification.checker.WorkflowEvidence;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Accounts;
import dev.fermata.verification.simulation.programs.Counters;
import dev.fermata.verification.simulation.programs.Permits;
import dev.fermata.verification.simulation.programs.Queues;
import dev.fermata.verification.simulation.programs.Reports;
import dev.fermata.verification.simulation.programs.Rooms;
import dev.fermata.verification.simulation.programs.Rota;
import dev.fermata.verification.simulation.programs.SideEffects;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What each of the simulation's own programs would do, were it to run alone. */
public final class Models {
  private static final String UNIT = "{}";

  private Models() {}

  public static Map<String, Model> byType() {
    var models = new TreeMap<String, Model>();
    models.put("bump", new Increments());
    models.put(ImprovisationModel.TYPE, new ImprovisationModel());
    models.put(CorrespondenceModel.TYPE, new CorrespondenceModel());
    models.put(ImprovisationModel.RECUE, committed(ImprovisationModel::recue));
    models.put(SeatingModel.TYPE, new SeatingModel());
    models.put("swap", Models::swap);
    models.put("lodge", committed(Models::lodge));
    models.put("serve", committed(Models::serve));
    models.put("transfer", Models::transfer);
    models.put("inspect", committed(Models::inspect));
    models.put("summarize", committed(Models::report));
    models.put("declare", new Declarations());
    models.put("doze", committed(Models::doze));
    models.put("plead", new Pleas());
    models.put(Participants.TYPE, Participants::judge);
    models.put("promise", new Promises());
    models.put(Repairs.TYPE, committed(Models::apply));
    models.put("note", committed(Models::note));
    models.put("increment", Probes.gated(Probes::increment));
    models.put("book", Probes.gated(Probes::book));
    models.put("work", Probes.gated(Probes::work));
    models.put("receive", committed(Probes::receive));
    return models;
  }

  /** The model of a program that has no reason to abort. */
  private static Model committed(Model model) {
    return ended -> ended.outcome().committed() ? model.judge(ended) : ended.abortedWithoutReason();
  }

  private static final class Increments implements Model {
    @Override
    public WorkflowEffects judge(WorkflowEvidence ended) {
      return committed(Increments::bump).judge(ended);
    }

    @Override
    public boolean isOnce(WorkflowEvidence ended, Event.Call call) {
      return true;
    }

    private static WorkflowEffects bump(WorkflowEvidence ended) {
      var keys = input(ended, Counters.Increment.class).keys();
      var result = result(ended, Counters.Incremented.class);
      var deltas = new ArrayList<WorkflowEffects.Delta>();
      for (int i = 0; i < keys.size(); i++) {
        long from = result.from().get(i);
        deltas.add(delta("counters", keys.get(i), new Counters.Counter(from), -1));
        deltas.add(delta("counters", keys.get(i), new Counters.Counter(from + 1), 1));
      }
      for (int i = 0; i < result.refs().size(); i++) {
        judgeAnswer(ended, keys.get(i), result.refs().get(i));
      }
      return WorkflowEffects.changing(deltas);
    }

    private static void judgeAnswer(WorkflowEvidence ended, String key, String ref) {
      var calls = about(ended, "once", key);
      boolean mishandled =
          ended.mayHaveFailed("once", key, 1)
              || calls.stream().anyMatch(call -> call.handling() == Event.Handling.DROPPED);
      boolean confirmed = calls.stream().anyMatch(call -> ended.confirmedAt(call).isPresent());
      if (!ref.isEmpty()) {
        var _ = ended.used("once", ref);
      } else if (confirmed || !(mishandled || ended.mayHaveLostACall())) {
        ended.violates(Rule.TRUE_RESULT, "it missed the answer to %s", calls);
      }
    }
  }

  private static WorkflowEffects swap(WorkflowEvidence ended) {
    var swap = input(ended, Rota.Swap.class);
    var doctor = Event.Query.all("rota", swap.doctor());
    var colleague = Event.Query.all("rota", swap.colleague());
    if ("last-on-duty".equals(ended.outcome().reason())) {
      return new WorkflowEffects(List.of(exactly(1, doctor), exactly(0, colleague)), List.of());
    }
    if (!ended.outcome().committed()) {
      return ended.abortedWithoutReason();
    }
    boolean left = result(ended, Rota.Swapped.class).left();
    return new WorkflowEffects(
        List.of(left ? exactly(1, colleague) : exactly(0, doctor)),
        List.of(new WorkflowEffects.Delta("rota", swap.doctor(), UNIT, left ? -1 : 1)));
  }

  private static WorkflowEffects lodge(WorkflowEvidence ended) {
    var booking = input(ended, Rooms.Booking.class);
    var booked = result(ended, Rooms.Booked.class);
    if (booked.evicted().size() != (booked.found() >= booking.beds() ? booked.found() : 0)) {
      ended.violates(Rule.TRUE_RESULT, "%s does not follow from %s", booked, booking);
    }
    var deltas = new ArrayList<WorkflowEffects.Delta>();
    booked.evicted().forEach(guest -> deltas.add(delta("guests", booking.room(), guest, -1)));
    deltas.add(delta("guests", booking.room(), new Rooms.Guest(ended.id(), booking.night()), 1));
    var night = Json.write(Map.of("night", booking.night()));
    return new WorkflowEffects(
        List.of(exactly(booked.found(), new Event.Query("guests", booking.room(), night))), deltas);
  }

  private static WorkflowEffects serve(WorkflowEvidence ended) {
    var queues = input(ended, Queues.Shift.class).queues();
    var jobs = result(ended, Queues.Done.class).jobs();
    return WorkflowEffects.changing(
        IntStream.range(0, queues.size())
            .mapToObj(i -> delta("chores", queues.get(i), jobs.get(i), -1))
            .toList());
  }

  private static WorkflowEffects transfer(WorkflowEvidence ended) {
    var transfer = input(ended, Accounts.Transfer.class);
    return switch (ended.outcome().reason()) {
      case null ->
          WorkflowEffects.changing(
              List.of(
                  new WorkflowEffects.Delta("coins", transfer.from(), UNIT, -transfer.coins()),
                  new WorkflowEffects.Delta("coins", transfer.to(), UNIT, transfer.coins())));
      case "too-poor" ->
          WorkflowEffects.observing(
              WorkflowEffects.Count.fewerThan(
                  transfer.coins(), Event.Query.all("coins", transfer.from())));
      default -> ended.abortedWithoutReason();
    };
  }

  private static WorkflowEffects inspect(WorkflowEvidence ended) {
    var accounts = input(ended, Accounts.Inspection.class).accounts();
    var coins = result(ended, Accounts.Balances.class).coins();
    return new WorkflowEffects(
        IntStream.range(0, accounts.size())
            .mapToObj(i -> exactly(coins.get(i), Event.Query.all("coins", accounts.get(i))))
            .toList(),
        List.of());
  }

  /** All that it saw was true at its position, and it never ran again with other figures. */
  private static WorkflowEffects report(WorkflowEvidence ended) {
    var keys = input(ended, Reports.Request.class).keys();
    var report = result(ended, Reports.Report.class);
    var told = ended.calls("keyed").stream().map(Event.Call::subject).distinct().toList();
    if (!told.stream().allMatch(("coins " + report.coins().getFirst())::equals)) {
      ended.violates(Rule.TRUE_RESULT, "it told %s, and yet returned %s", told, report);
    }
    var seen = new ArrayList<WorkflowEffects.Observation>();
    for (int i = 0; i < keys.size(); i++) {
      var counter = Json.write(new Counters.Counter(report.counters().get(i)));
      seen.add(exactly(report.coins().get(i), Event.Query.all("coins", keys.get(i))));
      seen.add(exactly(1, new Event.Query("counters", keys.get(i), counter)));
    }
    return new WorkflowEffects(seen, List.of());
  }

  private static final class Declarations implements Model {
    @Override
    public WorkflowEffects judge(WorkflowEvidence ended) {
      return committed(
              it -> new WorkflowEffects(view(it, result(it, Accounts.Declared.class)), List.of()))
          .judge(ended);
    }

    @Override
    public List<WorkflowEffects.Observation> viewBehind(WorkflowEvidence ended, Event.Call call) {
      var words = List.of(call.subject().split(" ", -1));
      var coins = words.stream().skip(1).map(Long::valueOf).toList();
      return view(ended, new Accounts.Declared(Boolean.parseBoolean(words.getFirst()), coins));
    }

    private static List<WorkflowEffects.Observation> view(
        WorkflowEvidence ended, Accounts.Declared seen) {
      var declaration = input(ended, Accounts.Declaration.class);
      var account = Event.Query.all("coins", declaration.account());
      var view = new ArrayList<WorkflowEffects.Observation>();
      view.add(
          seen.covered()
              ? new WorkflowEffects.Count(account, declaration.stake(), Long.MAX_VALUE)
              : WorkflowEffects.Count.fewerThan(declaration.stake(), account));
      for (int i = 0; i < seen.coins().size(); i++) {
        view.add(
            exactly(seen.coins().get(i), Event.Query.all("coins", declaration.others().get(i))));
      }
      return view;
    }
  }

  private static WorkflowEffects doze(WorkflowEvidence ended) {
    var before = about(ended, "keyed", "before");
    var after = about(ended, "keyed", "after");
    long micros = input(ended, SideEffects.Nap.class).millis() * 1_000;
    if (before.isEmpty()
        || after.isEmpty()
        || after.getFirst().arrivedAt() - before.getFirst().arrivedAt() < micros) {
      ended.violates(
          Rule.TRUE_RESULT, "it did not sleep %d µs from %s to %s", micros, before, after);
    }
    return WorkflowEffects.NONE;
  }

  /** A service is told of a cancellation if, and only if, it accepted a call that was given up. */
  private static final class Pleas implements Model {
    @Override
    public WorkflowEffects judge(WorkflowEvidence ended) {
      if (!ended.outcome().committed()) {
        return ended.abortedWithoutReason();
      }
      boolean timedOut = result(ended, SideEffects.Pleaded.class).timedOut();
      var accepted =
          ended.calls("keyed").stream()
              .filter(call -> call.handling() == Event.Handling.DEFERRED)
              .toList();
      var notices = ended.calls("withdraw");
      for (var notice : notices) {
        if (!timedOut || accepted.stream().noneMatch(call -> isEndedBy(call, notice))) {
          ended.violates(
              Rule.DELIVERED,
              "it names no call that was given up after a 202, or has its key: %s",
              notice);
        }
      }
      // A 202 is lost with its sender, and one that comes after the end may find the journal
      // purged.
      boolean recorded =
          !ended.wasDisturbed()
              && accepted.stream().anyMatch(call -> call.answeredAt() < ended.outcome().seenAt());
      if (timedOut
          && recorded
          && notices.stream().noneMatch(it -> it.handling() == Event.Handling.ANSWERED)) {
        ended.violates(Rule.DELIVERED, "it gave up %s, and never said so", accepted);
      }
      return WorkflowEffects.NONE;
    }

    private static boolean isEndedBy(Event.Call call, Event.Call notice) {
      return call.token().equals(notice.token()) && !call.key().equals(notice.key());
    }

    @Override
    public boolean isDetached(Event.Call call) {
      return call.operation().equals("withdraw");
    }
  }

  private static final class Promises implements Model {
    @Override
    public WorkflowEffects judge(WorkflowEvidence ended) {
      var promise = input(ended, SideEffects.Promise.class);
      if (ended.outcome().committed() == promise.regretted()) {
        ended.violates(Rule.TRUE_RESULT, "%s does not follow from %s", ended.outcome(), promise);
      }
      return ended.outcome().committed()
          ? WorkflowEffects.changing(
              List.of(delta("notes", promise.key(), new SideEffects.Note(promise.key(), ""), 1)))
          : "regretted".equals(ended.outcome().reason())
              ? WorkflowEffects.NONE
              : ended.abortedWithoutReason();
    }

    @Override
    public boolean followsCommit(Event.Call call) {
      return true;
    }

    @Override
    public List<String> promises() {
      return List.of("notify", "file");
    }
  }

  private static WorkflowEffects apply(WorkflowEvidence ended) {
    var granted = result(ended, Permits.Granted.class);
    if (granted.version() == 1 && input(ended, Permits.Application.class).unlucky()) {
      ended.violates(Rule.TRUE_RESULT, "version 1 cannot have returned %s", granted);
    }
    granted.refs().stream().filter(ref -> !ref.isEmpty()).forEach(ref -> ended.used("keyed", ref));
    return WorkflowEffects.changing(List.of(new WorkflowEffects.Delta("permits", "k0", UNIT, -1)));
  }

  private static WorkflowEffects note(WorkflowEvidence ended) {
    var note = input(ended, SideEffects.Note.class);
    return WorkflowEffects.changing(List.of(delta("notes", note.key(), note, 1)));
  }

  private static List<Event.Call> about(WorkflowEvidence ended, String operation, String subject) {
    return ended.calls(operation).stream().filter(call -> call.subject().equals(subject)).toList();
  }

  static WorkflowEffects.Observation exactly(long count, Event.Query query) {
    return new WorkflowEffects.Count(query, count, count);
  }

  static WorkflowEffects.Delta delta(String channel, String key, Record tuple, long count) {
    return new WorkflowEffects.Delta(channel, key, Json.write(tuple), count);
  }

  static <T> T input(WorkflowEvidence ended, Class<T> type) {
    return Json.parse(ended.input().toString(), type);
  }

  static <T> T result(WorkflowEvidence ended, Class<T> type) {
    return Json.parse(ended.result().toString(), type);
  }
}
