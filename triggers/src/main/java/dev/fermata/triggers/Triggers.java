package dev.fermata.triggers;

import static dev.fermata.triggers.TriggerListing.describe;

import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.JsonText;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.view.AgreedClock;
import dev.fermata.core.view.Stamps;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What an operator can do with one namespace's triggers. Each change is safe to repeat. */
public final class Triggers {
  public static final int MAX_TRIGGERS = 500;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,100}");
  public static final int MAX_SPEC_BYTES = 4 << 10;

  /** Each has a cron expression, so this many still fit in a tuple. */
  private static final int MAX_ERAS = 100;

  /**
   * Decides a change from the definitions as they are now, and answers or calls {@link #commit}.
   */
  private interface Edit {
    void apply(Session session, @Nullable Definition current);
  }

  private final ClientService client;
  private final Loop loop;
  private final AgreedClock clock;
  private final RestoreMarks marks;
  private final Namespace namespace;

  /** Those of the default namespace. */
  public Triggers(ClientService client, Loop loop, AgreedClock clock, RestoreMarks marks) {
    this(client, loop, clock, marks, Namespace.DEFAULT);
  }

  private Triggers(
      ClientService client, Loop loop, AgreedClock clock, RestoreMarks marks, Namespace namespace) {
    this.client = client;
    this.loop = loop;
    this.clock = clock;
    this.marks = marks;
    this.namespace = namespace;
  }

  public Triggers in(Namespace other) {
    return new Triggers(client, loop, clock, marks, other);
  }

  /**
   * Refuses a client's transaction that would change the tuples in which triggers are stored. It
   * could otherwise define or delete a trigger without being an administrator, or stop them all.
   */
  public static void checkLeftAlone(JsonText transaction) {
    for (var verb : List.of("put", "take")) {
      int operations = transaction.field(JsonText.ROOT, verb);
      if (transaction.kind(operations) == JsonText.Kind.ARRAY) {
        for (int op = operations + 1;
            op < transaction.after(operations);
            op = transaction.after(op)) {
          if (transaction.tree(transaction.field(op, "channel")) instanceof Json.Text(var name)) {
            Limits.checkWritable(name);
          }
        }
      }
    }
  }

  static boolean isName(String name) {
    return NAME.matcher(name).matches();
  }

  /** Creates a trigger, or replaces its specification and keeps its runs and counts. */
  public void define(String name, Json spec, Consumer<Outcome<Json>> then) {
    define(name, spec, Stamps.NONE, then);
  }

  public void define(String name, Json spec, Stamp stamp, Consumer<Outcome<Json>> then) {
    var fence = new TriggerFence(name, stamp);
    TriggerSpec parsed;
    try {
      parsed = check(name, spec);
    } catch (IllegalArgumentException e) {
      then.accept(new Outcome.Refused<>(Why.INVALID, String.valueOf(e.getMessage())));
      return;
    }
    Runnable write = () -> edit(fence, then, (s, old) -> define(s, fence, spec, old, then));
    var source = parsed.source();
    Consumer<String> forbid = why -> then.accept(new Outcome.Refused<>(Why.FORBIDDEN, why));
    Runnable writeIfGranted =
        source == null ? write : () -> session(then).ifGranted(source, write, forbid);
    Consumer<Outcome<Boolean>> checked =
        outcome -> {
          switch (outcome) {
            case Outcome.Done<Boolean> _ -> writeIfGranted.run();
            case Outcome.Refused<Boolean>(var why, var it) ->
                then.accept(new Outcome.Refused<>(why, it));
            case Outcome.Unknown<Boolean>(var detail) -> then.accept(new Outcome.Unknown<>(detail));
          }
        };
    switch (parsed) {
      case Schedule it ->
          client.check(namespace.stored(it.type()), it.inputAt(0).withScale(), checked);
      case StandingConsumer it -> client.check(namespace.stored(it.type()), null, checked);
      case Expiry _ -> writeIfGranted.run();
    }
  }

  private static TriggerSpec check(String name, Json spec) {
    if (!isName(name)) {
      throw new IllegalArgumentException("A name has 1 to 100 letters, digits, '.', '_' or '-'.");
    }
    if (spec.withScale().size() > MAX_SPEC_BYTES) {
      throw new IllegalArgumentException(
          "A trigger may have " + MAX_SPEC_BYTES + " bytes at most.");
    }
    var parsed = TriggerSpec.parse(spec);
    if (parsed instanceof Schedule schedule && schedule.times().after(0) == Timetable.NEVER) {
      throw new IllegalArgumentException("No date fits the cron expression.");
    }
    return parsed;
  }

  private void define(
      Session session,
      TriggerFence fence,
      Json spec,
      @Nullable Definition old,
      Consumer<Outcome<Json>> then) {
    var name = fence.name();
    if (old != null && !old.deleted() && old.spec().withScale().equals(spec.withScale())) {
      then.accept(new Outcome.Done<>(describe(old).json()));
      return;
    }
    Directory.findAll(
        session,
        all -> {
          var obstacle = Directory.obstacleTo(name, spec, old, all);
          if (obstacle != null) {
            then.accept(new Outcome.Refused<>(Why.CONFLICT, obstacle));
            return;
          }

          marks.read(
              session,
              isMarked -> {
                var mark =
                    Directory.sharingTuplesWith(spec, namespace, all)
                        .filter(isMarked)
                        .map(Definition::trustedIn)
                        .findFirst();
                if (old == null) {
                  var trustedIn = mark.orElse(marks.thisCluster());
                  Directory.enter(
                      session,
                      () ->
                          now(session, now -> create(session, fence, spec, now, trustedIn, then)));
                } else {
                  var trustedIn = mark.filter(_ -> old.isMovedBy(spec)).orElse(old.trustedIn());
                  replace(
                      session, fence, old, spec, old.paused() && !old.deleted(), trustedIn, then);
                }
              });
        });
  }

  private void create(
      Session session,
      TriggerFence fence,
      Json spec,
      long now,
      String trustedIn,
      Consumer<Outcome<Json>> then) {
    var name = fence.name();
    var next =
        new Definition(
            name, session.randomId(), spec, false, now, List.of(), trustedIn, false, false);
    var body = fence.transaction();
    body.requireAbsent(Definition.ALL, new JsonObject().with("name", name));
    body.put(TriggerState.channelOf(name), new TriggerState().tuple(), 1);
    commit(session, body.put(Definition.ALL, next.tuple(), 1), next, then);
  }

  /** A change is dated by the clocks that its controller goes by, and not by this node's. */
  private void now(Session session, LongConsumer then) {
    clock.read(
        now ->
            now.ifPresentOrElse(
                then,
                () ->
                    session
                        .failed()
                        .accept(
                            "No majority of the control group has told its clocks. Ask again.")));
  }

  /**
   * A paused trigger records no new run. The times that a schedule was paused for are not missed.
   */
  public void setPaused(String name, boolean paused, Consumer<Outcome<Json>> then) {
    setPaused(name, paused, Stamps.NONE, then);
  }

  public void setPaused(String name, boolean paused, Stamp stamp, Consumer<Outcome<Json>> then) {
    change(name, stamp, _ -> paused, Definition::trustedIn, then);
  }

  /**
   * Takes a restore's mark from a trigger, so that the runs which it begins from now on do not
   * pause. One that an operator has paused stays paused.
   */
  public void resumeAfterRestore(String name, Stamp stamp, Consumer<Outcome<Json>> then) {
    change(name, stamp, Definition::paused, _ -> marks.thisCluster(), then);
  }

  private void change(
      String name,
      Stamp stamp,
      Predicate<Definition> paused,
      Function<Definition, String> trustedIn,
      Consumer<Outcome<Json>> then) {
    var fence = new TriggerFence(name, stamp);
    edit(
        fence,
        then,
        (session, old) -> {
          // A deleted one is kept for its mark, until that is taken.
          if (old == null || (old.deleted() && old.trustedIn().equals(trustedIn.apply(old)))) {
            then.accept(
                new Outcome.Refused<>(Why.NOT_FOUND, "There is no trigger '" + name + "'."));
          } else if (old.deleted()) {
            var next = old.asDeleted(session.randomId(), trustedIn.apply(old));
            var body = fence.transaction().take(Definition.ALL, old.match());
            commit(session, body.put(Definition.ALL, next.tuple(), 1), next, then);
          } else if (old.paused() == paused.test(old)
              && old.trustedIn().equals(trustedIn.apply(old))) {
            then.accept(new Outcome.Done<>(describe(old).json()));
          } else {
            replace(session, fence, old, old.spec(), paused.test(old), trustedIn.apply(old), then);
          }
        });
  }

  /**
   * The workflows that it has decided to start go on. A home lets in only a run that its trigger
   * still lists, so the trigger is paused until all have started. It is only hidden while its
   * tuples may have deeds, or it has a restore's mark. Answers with whether there was such a
   * trigger.
   */
  public void delete(String name, Consumer<Outcome<Json>> then) {
    delete(name, Stamps.NONE, then);
  }

  public void delete(String name, Stamp stamp, Consumer<Outcome<Json>> then) {
    var fence = new TriggerFence(name, stamp);
    long deadline = loop.millis() + loop.timings().request().timeoutMillis;
    edit(
        fence,
        then,
        (session, old) -> {
          if (old == null || old.deleted()) {
            fence.whetherDeleted(session, it -> then.accept(deleted(it)));
          } else if (old.paused()) {
            deleteOnceStarted(session, fence, old, deadline, then);
          } else {
            pauseAndDelete(session, fence, old, deadline, then);
          }
        });
  }

  /** The pause keeps the times that are owed, since the delete may fail and be given up. */
  private void pauseAndDelete(
      Session session,
      TriggerFence fence,
      Definition old,
      long deadline,
      Consumer<Outcome<Json>> then) {
    revise(
        session,
        old,
        old.spec(),
        true,
        old.trustedIn(),
        paused -> {
          var body = fence.transaction().take(Definition.ALL, old.match());
          commit(
              session,
              body.put(Definition.ALL, paused.tuple(), 1),
              () -> deleteOnceStarted(session, fence, paused, deadline, then),
              then);
        });
  }

  private void deleteOnceStarted(
      Session session,
      TriggerFence fence,
      Definition paused,
      long deadline,
      Consumer<Outcome<Json>> then) {
    marks.read(
        session, it -> deleteOnceStarted(session, fence, paused, it.test(paused), deadline, then));
  }

  private void deleteOnceStarted(
      Session session,
      TriggerFence fence,
      Definition paused,
      boolean isMarked,
      long deadline,
      Consumer<Outcome<Json>> then) {
    var channel = TriggerState.channelOf(paused.name());
    var body = fence.deletion().take(Definition.ALL, paused.match());
    Runnable delete = () -> commit(session, body, () -> then.accept(deleted(true)), then);
    Runnable later =
        () -> {
          if (loop.millis() < deadline) {
            loop.after(
                loop.timings().rpc().retryPauseMillis,
                () -> deleteOnceStarted(session, fence, paused, deadline, then));
          } else {
            session
                .failed()
                .accept("It is paused, but a run of it has not started yet. Ask again.");
          }
        };
    var open = new ArrayList<Run>();
    session.scan(
        List.of(Query.newBuilder().setPattern(Patterns.any(channel)).build()),
        1,
        row -> {
          var state = TriggerState.parse(row.getTuple());
          state.runs.stream().filter(Run::isOpen).forEach(open::add);
          // A trigger that is paused gains no run.
          if (isMarked || state.mayHaveTuplesWithDeeds()) {
            body.put(
                Definition.ALL,
                paused.asDeleted(session.randomId(), paused.trustedIn()).tuple(),
                1);
          } else {
            body.take(channel, new JsonObject());
          }
          return false;
        },
        () -> whetherStarted(open, delete, later));
  }

  private void whetherStarted(List<Run> runs, Runnable ifAll, Runnable otherwise) {
    var answers = new ArrayList<Boolean>();
    for (var run : runs) {
      client.status(
          namespace.stored(run.id()),
          0,
          outcome -> {
            answers.add(outcome instanceof Outcome.Done);
            if (answers.size() == runs.size()) {
              (answers.contains(false) ? otherwise : ifAll).run();
            }
          });
    }
    if (runs.isEmpty()) {
      ifAll.run();
    }
  }

  private static Outcome<Json> deleted(boolean found) {
    return new Outcome.Done<>(new JsonObject().with("deleted", found).json());
  }

  /** All triggers by name, with their progress, from one snapshot. */
  public void list(Consumer<Outcome<Json>> then) {
    TriggerListing.read(session(then), json -> then.accept(new Outcome.Done<>(json)));
  }

  /**
   * The first time after the given one at which a trigger of any namespace acts if no tuple
   * changes, or {@link Long#MAX_VALUE}. It is for virtual time: see {@link Agenda}.
   */
  public void firstActAfter(long millis, Consumer<Outcome<Long>> then) {
    Consumer<String> failed = why -> then.accept(new Outcome.Unknown<>(why));
    var session = new Session(client, loop, namespace, failed);
    Agenda.firstAfter(millis, session, next -> then.accept(new Outcome.Done<>(next)));
  }

  private void edit(TriggerFence fence, Consumer<Outcome<Json>> then, Edit edit) {
    var session = session(then);
    Runnable read = () -> edit(session, fence.name(), edit);
    if (isName(fence.name())) {
      long deadline = loop.millis() + loop.timings().request().timeoutMillis;
      fence.claim(session, deadline, read, () -> then.accept(Stamps.overtaken()));
    } else {
      read.run();
    }
  }

  private static void edit(Session session, String name, Edit edit) {
    var all = new ArrayList<Definition>();
    session.scan(
        List.of(Definition.queryAll()),
        MAX_TRIGGERS,
        row -> {
          Definition.parse(row.getTuple()).ifPresent(all::add);
          return all.size() < 2 * MAX_TRIGGERS;
        },
        () -> {
          var current = all.stream().filter(it -> it.name().equals(name)).findFirst();
          edit.apply(session, current.orElse(null));
        });
  }

  /** Writes the next revision. A schedule keeps the times that it owes. */
  private void replace(
      Session session,
      TriggerFence fence,
      Definition old,
      Json spec,
      boolean paused,
      String trustedIn,
      Consumer<Outcome<Json>> then) {
    Consumer<Definition> write =
        next -> {
          // The pause of a delete is never refused, so it may have left one more.
          if (next.eras().size() > (old.paused() ? MAX_ERAS + 1 : MAX_ERAS)) {
            var behind =
                "'%s' still has runs due from before %d changes. Let it catch up, or delete it."
                    .formatted(old.name(), MAX_ERAS);
            then.accept(new Outcome.Refused<>(Why.CONFLICT, behind));
            return;
          }
          var body = fence.transaction().take(Definition.ALL, old.match());
          commit(session, body.put(Definition.ALL, next.tuple(), 1), next, then);
        };
    revise(session, old, spec, paused, trustedIn, write);
  }

  /**
   * Makes the next revision. Only a schedule's needs the time, and the timetables that owe times.
   */
  private void revise(
      Session session,
      Definition old,
      Json spec,
      boolean paused,
      String trustedIn,
      Consumer<Definition> then) {
    var eras = new ArrayList<Era>();
    boolean hasMoved = old.hasMoved() || old.isMovedBy(spec);
    LongConsumer since =
        millis ->
            then.accept(
                new Definition(
                    old.name(),
                    session.randomId(),
                    spec,
                    paused,
                    millis,
                    eras,
                    trustedIn,
                    false,
                    hasMoved));
    if (!(TriggerSpec.parse(spec) instanceof Schedule)) {
      since.accept(old.sinceMillis());
      return;
    }
    var query = Query.newBuilder().setPattern(Patterns.any(TriggerState.channelOf(old.name())));
    now(
        session,
        now ->
            session.scan(
                List.of(query.build()),
                1,
                row -> {
                  eras.addAll(Schedule.erasAfter(old, TriggerState.parse(row.getTuple()), now));
                  return false;
                },
                () -> since.accept(now)));
  }

  private static void commit(
      Session session, TransactionBody body, Definition next, Consumer<Outcome<Json>> then) {
    commit(session, body, () -> then.accept(new Outcome.Done<>(describe(next).json())), then);
  }

  private static void commit(
      Session session, TransactionBody body, Runnable next, Consumer<Outcome<Json>> then) {
    session.transact(
        body,
        committed -> {
          if (committed) {
            next.run();
          } else {
            then.accept(overtaken());
          }
        });
  }

  private static Outcome<Json> overtaken() {
    return new Outcome.Unknown<>("Another change of this trigger came first. Ask again.");
  }

  private Session session(Consumer<Outcome<Json>> then) {
    return new Session(client, loop, namespace, why -> then.accept(new Outcome.Unknown<>(why)));
  }
}
