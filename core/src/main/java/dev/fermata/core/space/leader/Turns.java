package dev.fermata.core.space.leader;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Turn;
import dev.fermata.core.schema.TurnOutcome;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.Bounds;
import dev.fermata.core.space.Hold;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.Stake;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Says when a workflow that has met a conflict should try again, so that the oldest is not starved
 * and a crowd does not rewind once for each of its commits. Safety never depends on it.
 *
 * <p>Contenders wait in a {@link Line} for each channel that they contest, and only the first is
 * looked at. If it is busy, it waits for holds to end. If it could be granted, it gets a shared
 * turn. If it is stale, it is sent to observe again: at once if it is merely too late, as when an
 * item is sold out, and with an exclusive turn if it would only be overtaken again, as on a
 * counter.
 */
final class Turns {
  /** Time to check, rewind and prepare. Only a worker that has died uses it all. */
  static final long TURN_MILLIS = 300;

  private static final long ASIDE_MILLIS = 500;

  /** Thousands that are looked at again twice a second would be much of a slow lane's work. */
  private static final long ASIDE_MILLIS_EACH = 2;

  private static final long LONGEST_ASIDE_MILLIS = 8_000;
  private static final long LONGEST_WAIT_MILLIS = 600_000;
  private static final int MOST_TICKETS = 100_000;
  private static final int MAX_TICKETS_IN_A_TASK = 256;

  /** With so many conflicts, any contender that is overtaken gets an exclusive turn. */
  private static final int CONFLICTS_FOR_EXCLUSIVE = 2;

  /** With so many, it keeps its turn here while it waits for one on the shard that refused it. */
  private static final int CONFLICTS_FOR_KEEPING = 4;

  private final Space space;
  private final Agenda agenda;
  private final Predicate<ChannelId> isStuck;
  private final Map<String, Ticket> tickets = new HashMap<>();
  private final Map<ChannelId, Line> lines = new HashMap<>();

  /** Channels whose first waiter may now be able to go. */
  private final LinkedHashSet<ChannelId> stirred = new LinkedHashSet<>();

  private boolean sliceIsDue;

  Turns(Space space, Agenda agenda, Predicate<ChannelId> isStuck) {
    this.space = space;
    this.agenda = agenda;
    this.isStuck = isStuck;
  }

  void request(Turn turn, Consumer<TurnOutcome> reply) {
    var contender = turn.getContender();
    var earlier = tickets.get(contender.getWorkflow());
    if (earlier != null) {
      end(earlier);
    }
    if (turn.getDone() || tickets.size() >= MOST_TICKETS) {
      reply.accept(TurnOutcome.getDefaultInstance());
    } else {
      var stakes = Stake.of(turn.getPart());
      var contested = stakes.stream().filter(stake -> isContested(contender, stake)).toList();
      long waitMillis = Math.min(turn.getWaitMillis(), LONGEST_WAIT_MILLIS);
      var ticket = new Ticket(contender, stakes, contested, agenda.millis() + waitMillis, reply);
      tickets.put(contender.getWorkflow(), ticket);
      enter(ticket, Ticket.State.WAITING, waitMillis);
      consider(ticket);
    }
    advance();
  }

  /** Whether a prepare may go to the log, or would push in before an older contender. */
  boolean admits(Prepare prepare) {
    if (lines.isEmpty()) {
      return true;
    }
    var contender = prepare.getContender();
    var own = tickets.get(contender.getWorkflow());
    boolean hasTurn = own != null && own.hasTurn();
    for (var stake : Stake.of(prepare.getPart())) {
      if (isKeptBack(contender, stake, hasTurn)) {
        return false;
      }
    }
    return true;
  }

  void judged(Prepare prepare, Verdict verdict) {
    var ticket = tickets.get(prepare.getContender().getWorkflow());
    if (ticket != null && ticket.hasTurn()) {
      if (verdict == Verdict.GRANTED) {
        move(ticket, Ticket.State.HOLDING, LONGEST_WAIT_MILLIS);
      } else {
        end(ticket);
      }
      advance();
    }
  }

  /** Takes note of a hold's end. {@link #advance} acts on it. */
  void released(Hold hold, boolean committed) {
    if (tickets.isEmpty()) {
      return;
    }
    hold.stakes().forEach(stake -> stirred.add(stake.channel()));
    var ticket = tickets.get(hold.prepare().getContender().getWorkflow());
    if (ticket == null || ticket.state != Ticket.State.HOLDING) {
      return;
    }
    if (committed || ticket.contender.getConflicts() < CONFLICTS_FOR_KEEPING) {
      end(ticket);
    } else {
      move(ticket, ticket.wasExclusive ? Ticket.State.EXCLUSIVE : Ticket.State.SHARED, TURN_MILLIS);
    }
  }

  /** Lets go whoever can, a slice at a time: when an item sells out, that is its whole line. */
  void advance() {
    for (int left = MAX_TICKETS_IN_A_TASK; !stirred.isEmpty(); left--) {
      if (left == 0) {
        advanceLater();
        return;
      }
      var line = lines.get(stirred.removeFirst());
      var first = line == null ? null : line.first();
      if (first != null) {
        consider(requireNonNull(tickets.get(first.getWorkflow())));
      }
    }
  }

  private void advanceLater() {
    if (!sliceIsDue) {
      sliceIsDue = true;
      agenda.nextSlice(
          () -> {
            sliceIsDue = false;
            advance();
          });
    }
  }

  /** Looks again at those who wait for a hold that has been found stuck. */
  void reconsider(Hold stuck) {
    stuck.stakes().forEach(stake -> stirred.add(stake.channel()));
    advance();
  }

  private void consider(Ticket ticket) {
    var verdict = space.holds.judge(ticket.contested);
    boolean exclusive = verdict == Verdict.STALE && wouldBeOvertaken(ticket);
    if (verdict == Verdict.OVERFLOW || (verdict == Verdict.STALE && !exclusive)) {
      leave(ticket);
      tickets.remove(ticket.contender.getWorkflow());
      ticket.grant(stalePatterns(ticket));
    } else if (verdict == Verdict.BUSY || (exclusive && isChanging(ticket))) {
      waitForHolds(ticket);
    } else if (ticket.contested.stream().noneMatch(stake -> mustWait(ticket, stake, exclusive))) {
      ticket.wasExclusive = exclusive;
      move(ticket, exclusive ? Ticket.State.EXCLUSIVE : Ticket.State.SHARED, TURN_MILLIS);
      ticket.grant(stalePatterns(ticket));
    }
  }

  private List<Pattern> stalePatterns(Ticket ticket) {
    return ticket.contested.stream()
        .flatMap(stake -> stake.claims().entrySet().stream())
        .filter(claim -> claim.getValue().includesNone(space.holds.possible(claim.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A waiter keeps younger ones back, which it must not do for as long as a home is down. */
  private void waitForHolds(Ticket ticket) {
    if (ticket.contested.stream().anyMatch(stake -> isStuck.test(stake.channel()))) {
      long millis = tickets.size() * ASIDE_MILLIS_EACH;
      move(ticket, Ticket.State.ASIDE, Math.clamp(millis, ASIDE_MILLIS, LONGEST_ASIDE_MILLIS));
    }
  }

  private boolean mustWait(Ticket ticket, Stake stake, boolean exclusive) {
    var line = requireNonNull(lines.get(stake.channel()));
    return isKeptBack(ticket.contender, stake, false)
        || (exclusive && line.isBehindSharedTurn(ticket.contender, stake));
  }

  private boolean isKeptBack(Contender contender, Stake stake, boolean hasTurn) {
    var line = lines.get(stake.channel());
    if (line == null) {
      return false;
    }
    return line.isBehindExclusiveTurn(contender, stake)
        || (!hasTurn
            && (line.isBehindWaiter(contender, stake)
                || line.intrudes(contender, stake, space.holds)));
  }

  private boolean isContested(Contender contender, Stake stake) {
    return (stake.takes() && stake.puts())
        || isKeptBack(contender, stake, false)
        || space.holds.on(stake.channel()).judge(stake) != Verdict.GRANTED;
  }

  private boolean isChanging(Ticket ticket) {
    return ticket.contested.stream()
        .anyMatch(stake -> space.holds.on(stake.channel()).isChanging());
  }

  /** Whether a stale contender will find something else, which others are likely to change too. */
  private boolean wouldBeOvertaken(Ticket ticket) {
    boolean unlucky = ticket.contender.getConflicts() >= CONFLICTS_FOR_EXCLUSIVE;
    boolean overtaken = false;
    for (var stake : ticket.contested) {
      for (var claim : stake.claims().entrySet()) {
        var possible = space.holds.possible(claim.getKey());
        if (claim.getValue().includesNone(possible)) {
          if (isSoldOut(claim.getKey(), claim.getValue(), possible)) {
            return false;
          }
          overtaken |= unlucky || (stake.takes() && stake.puts());
        }
      }
    }
    return overtaken;
  }

  /** There are too few copies of a tuple, and no other tuple has taken its place. */
  private boolean isSoldOut(Pattern pattern, Bounds claimed, Bounds possible) {
    return !claimed.hasCeiling()
        && (possible.max() > 0 || space.channels.total(pattern.getChannel()) == 0);
  }

  private void move(Ticket ticket, Ticket.State state, long millis) {
    leave(ticket);
    enter(ticket, state, millis);
  }

  private void enter(Ticket ticket, Ticket.State state, long millis) {
    ticket.state = state;
    for (var stake : ticket.standsIn()) {
      lines.computeIfAbsent(stake.channel(), _ -> new Line()).enter(ticket, stake);
    }
    ticket.timer =
        agenda.after(
            millis,
            () -> {
              timeOut(ticket);
              advance();
            });
  }

  /** Who stood aside returns without being asked to, as asking would keep the holds from ending. */
  private void timeOut(Ticket ticket) {
    long leftMillis = ticket.waitsUntilMillis - agenda.millis();
    if (ticket.state == Ticket.State.ASIDE && leftMillis > 0) {
      move(ticket, Ticket.State.WAITING, leftMillis);
      consider(ticket);
    } else {
      end(ticket);
    }
  }

  private void leave(Ticket ticket) {
    ticket.timer.cancel();
    for (var stake : ticket.standsIn()) {
      var line = requireNonNull(lines.get(stake.channel()));
      line.leave(ticket, stake);
      if (line.isEmpty()) {
        lines.remove(stake.channel());
      }
      stirred.add(stake.channel());
    }
  }

  private void end(Ticket ticket) {
    leave(ticket);
    tickets.remove(ticket.contender.getWorkflow());
    if (ticket.isUnanswered()) {
      ticket.refuse();
    }
  }
}
