package dev.fermata.core.workflow;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.api.Pattern;
import dev.fermata.api.Reserved;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.CommitActions.Confirm;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import dev.fermata.core.service.TicketCalls;
import dev.fermata.core.workflow.matching.Lots.Lot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The cuts and renewals that a workflow's branches are making. Each asks for one ticket on all of
 * the reservation's copies, which overlaps the old tickets at the shard, and then drops those. A
 * rise is a further grant, so {@link Reservations} makes it. See journal/changing-reservations.md.
 *
 * <p>Invariant: a branch holds the old tickets until the new one is granted and adds up with the
 * workflow's others. So a rival finds no gap, and a refused renewal changes nothing. A ticket that
 * takes over from live ones adds up as those did, so nothing is asked that could refuse it.
 */
final class ReservationChanges {
  /**
   * @param take says how to decode the tuples
   * @param toFree once a cut has its new ticket, the old ones that may still keep copies
   */
  record Change(
      Branch branch,
      Wait.Matching take,
      long lot,
      long millis,
      boolean isCut,
      List<ByteString> toFree) {
    ChannelId channel() {
      return take.wants().getFirst().channel();
    }

    Change freeing(List<ByteString> tickets) {
      return new Change(branch, take, lot, millis, isCut, List.copyOf(tickets));
    }
  }

  record Saved(List<Change> changes) {}

  private static final Finding GRANTED = Finding.newBuilder().setAlternative(1).build();
  private static final Finding CONTESTED = GRANTED.toBuilder().setReserved(true).build();

  private final Interpreter interpreter;
  private final Map<Integer, Change> byBranch = new LinkedHashMap<>(0);

  ReservationChanges(Interpreter interpreter) {
    this.interpreter = interpreter;
  }

  /** Throws unless the running branch holds the reservation. */
  Lot lotOf(ReservedCopies<?> handle) {
    var lot = interpreter.channels().lots().heldBy(interpreter.running().number(), handle.lot());
    if (lot == null) {
      throw new IllegalStateException(
          "Only the branch that holds a reservation can change it: the one that has made it, or"
              + " has joined that one.");
    }
    return lot;
  }

  /** Gives the copies back before anything is asked, so the next check has the lower claim. */
  <T extends Record> Reserved<T> cut(Lot lot, Wait.Matching take, long copies) {
    var branch = interpreter.running();
    var change = new Change(branch, take, lot.id(), lot.millis(), true, List.of());
    var before = lot.committed();
    for (var row : interpreter.channels().lots().cut(lot, copies)) {
      interpreter.carriedFields().cut(branch.number(), take, row.getTuple(), row.getCount());
      interpreter.put(change.channel(), true, row.getTuple(), row.getCount());
    }
    var rows = lot.committed();
    var last = lastTicketOf(branch, lot);
    if (last.isEmpty() || rows.equals(before)) {
      return atOnce(change, lot);
    } else if (rows.isEmpty()) {
      var old = drop(change, _ -> true);
      return suspend(
          change.freeing(old), TicketCalls.free(change.channel(), lot.id(), old.getFirst()));
    }
    return replace(
        change, TicketCalls.prepare(change.channel(), rows, lot.millis(), branch.path, last));
  }

  <T extends Record> Reserved<T> renew(Lot lot, Wait.Matching take, long millis) {
    var branch = interpreter.running();
    var change = new Change(branch, take, lot.id(), millis, false, List.of());
    var rows = lot.committed();
    if (rows.isEmpty()) {
      lot.renewFor(millis);
      return atOnce(change, lot);
    }
    var last = lastTicketOf(branch, lot);
    return replace(change, TicketCalls.renew(change.channel(), rows, millis, branch.path, last));
  }

  boolean isMadeBy(Branch branch) {
    return byBranch.containsKey(branch.number());
  }

  /** Asks the shard the next thing, or lets the branch go on. */
  void answered(Branch branch, Intent call, Answer answer, long event) {
    var change = requireNonNull(byBranch.remove(branch.number()));
    var lot = requireNonNull(interpreter.channels().lots().heldBy(branch.number(), change.lot));
    if (!change.toFree.isEmpty()) {
      free(change, lot, change.toFree.subList(1, change.toFree.size()));
      return;
    }
    boolean isYes = answer.getKind() == Answer.Kind.VALUE;
    if (isYes && call.hasPrepares()) {
      Reservations.hold(branch, call, event, lot.id());
      var question = answer.getBody().equals(TicketCalls.TOOK_OVER) ? null : addUp(change, lot);
      if (question != null) {
        askNext(change, question);
        return;
      }
    }

    // A cut is refused only once its time is up, when its copies are a plain take anyway.
    if (change.isCut) {
      free(change, lot, drop(change, Confirm::getIsBeingReplaced));
    } else if (isYes) {
      var _ = drop(change, Confirm::getIsBeingReplaced);
      lot.renewFor(change.millis);
      finish(change, lot, GRANTED);
    } else {
      var _ = drop(change, it -> !it.getIsBeingReplaced());
      mark(change, false);
      finish(change, lot, CONTESTED);
    }
  }

  private Intent.@Nullable Builder addUp(Change change, Lot lot) {
    var channels = interpreter.channels();
    return interpreter
        .reservations()
        .addUp(
            change.channel(),
            picksOf(lot.committed()),
            it -> -channels.stagedForGood(change.branch, change.channel(), withAnySlack(it)));
  }

  /** What the program gets of a reservation, once this finding has been added to it. */
  Reply replyTo(Branch branch, Wait.Matching take, Lot lot, Finding finding) {
    var told = finding;
    if (lot.isGranted()) {
      boolean isRefused = finding.getReserved() || finding.getAlternative() == 0;
      told = isRefused ? CONTESTED : GRANTED.toBuilder().addAllPicks(picksOf(lot.all())).build();
    }
    var reply = Replies.to(take, told, interpreter.mailroom(), branch.location());
    return reply instanceof Reply.Value(Reserved<?> reserved) && reserved.isGranted()
        ? new Reply.Value(naming(lot, take.asked().getFirst().pattern(), reserved))
        : reply;
  }

  /** Returns empty if the reservation has no ticket. */
  static ByteString lastTicketOf(Branch holder, Lot lot) {
    var confirms = holder.commitActions.getConfirmsList().reversed().stream();
    var own = confirms.filter(it -> it.getLot() == lot.id());
    return own.map(Confirm::getCall).findFirst().orElse(ByteString.EMPTY);
  }

  Saved save() {
    byBranch.values().removeIf(it -> it.branch.outcome != null);
    return new Saved(List.copyOf(byBranch.values()));
  }

  void restore(Saved saved) {
    saved.changes.forEach(it -> byBranch.put(it.branch.number(), it));
  }

  @SuppressWarnings("unchecked") // The tuples were decoded by this pattern's record.
  private static <T extends Record> Reserved<T> naming(Lot lot, Pattern<T> of, Reserved<?> plain) {
    var tuples = ((Reserved<T>) plain).tuples();
    return new Reserved<>(plain.outcome(), new ReservedCopies<>(lot.id(), of, tuples));
  }

  @SuppressWarnings("unchecked") // Likewise.
  private <T extends Record> Reserved<T> atOnce(Change change, Lot lot) {
    return switch (replyTo(change.branch, change.take, lot, GRANTED)) {
      case Reply.Value(var reserved) -> (Reserved<T>) requireNonNull(reserved);
      case Reply other -> throw new IllegalArgumentException("A tuple no longer fits: " + other);
    };
  }

  private <T extends Record> Reserved<T> replace(Change change, Intent.Builder prepare) {
    var terms = prepare.getPreparesBuilder().setLot(change.lot);
    change.branch.commitActions.getConfirmsList().stream()
        .filter(it -> it.getLot() == change.lot)
        .forEach(it -> terms.addReplaces(it.getCall()));
    var wait = waitFor(change, prepare);
    mark(change, true);
    return interpreter.suspend(wait);
  }

  private <T extends Record> Reserved<T> suspend(Change change, Intent.Builder call) {
    return interpreter.suspend(waitFor(change, call));
  }

  /**
   * The append that carries this question also releases the dropped tickets, but nobody hears when
   * that is done. A rival must find the copies free as soon as the program can tell anybody so.
   */
  private void free(Change change, Lot lot, List<ByteString> tickets) {
    if (tickets.isEmpty()) {
      finish(change, lot, GRANTED);
    } else {
      askNext(
          change.freeing(tickets),
          TicketCalls.free(change.channel(), lot.id(), tickets.getFirst()));
    }
  }

  private void askNext(Change change, Intent.Builder call) {
    change.branch.waitingFor = waitFor(change, call);
    interpreter.queues().makeReady(change.branch);
  }

  private Wait waitFor(Change change, Intent.Builder call) {
    var request = Requests.message(call.getRequest());
    call.setCall(interpreter.nextKey(change.branch, "change a reservation", request));
    byBranch.put(change.branch.number(), change);
    return new Wait.Calling(call.build(), Record.class);
  }

  private void finish(Change change, Lot lot, Finding outcome) {
    var branch = change.branch;
    branch.past = branch.past.with(outcome.getReserved() ? 0 : 1);
    interpreter.run(branch, replyTo(branch, change.take, lot, outcome));
  }

  private static void mark(Change change, boolean isBeingReplaced) {
    var actions = change.branch.commitActions.toBuilder();
    actions.getConfirmsBuilderList().stream()
        .filter(it -> it.getLot() == change.lot)
        .forEach(it -> it.setIsBeingReplaced(isBeingReplaced));
    change.branch.commitActions = actions.build();
  }

  /** Drops some of the reservation's tickets, and returns their keys. */
  private static List<ByteString> drop(Change change, Predicate<Confirm> which) {
    var dropped = new ArrayList<ByteString>();
    var kept = change.branch.commitActions.toBuilder().clearConfirms();
    for (var confirm : change.branch.commitActions.getConfirmsList()) {
      if (confirm.getLot() == change.lot && which.test(confirm)) {
        dropped.add(confirm.getCall());
      } else {
        kept.addConfirms(confirm);
      }
    }
    change.branch.commitActions = kept.build();
    return dropped;
  }

  /** So that no put of a sibling counts, since that may yet be dropped. */
  private static SeenCopies withAnySlack(SeenCopies pick) {
    return pick.toBuilder().setSeen(Long.MAX_VALUE).build();
  }

  private static List<SeenCopies> picksOf(List<Row> rows) {
    return rows.stream()
        .map(it -> SeenCopies.newBuilder().setTuple(it.getTuple()).setCopies(it.getCount()).build())
        .toList();
  }
}
