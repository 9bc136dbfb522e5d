package dev.fermata.core.space.leader;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.TeamTurn;
import dev.fermata.core.schema.Turn;
import dev.fermata.core.schema.TurnOutcome;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.Bounds;
import dev.fermata.core.space.ChannelPart;
import dev.fermata.core.space.Hold;
import dev.fermata.core.space.KeptTurns;
import dev.fermata.core.space.Space;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides when a workflow that has met a conflict should retry. This keeps the oldest workflow from
 * starving, and keeps many contenders from all rewinding after each commit. Safety never depends on
 * it.
 *
 * <p>Contenders wait in a {@link ChannelQueue} for each channel that they contest, and only the
 * head of a queue is examined. If its verdict is BUSY, it waits for holds to end. If it could be
 * granted, it gets a shared turn. If it is STALE, it is told to read again: at once if retrying is
 * unlikely to conflict, as when an item is sold out, and with an exclusive turn if others would
 * overtake it again, as on a counter. It shares that turn with its {@link Team}, if it has one.
 */
final class ConflictQueue {

  private static final int MAX_ENTRIES = 100_000;
  private static final int MAX_ENTRIES_IN_A_TASK = 256;

  /** After this many conflicts, any contender that is overtaken gets an exclusive turn. */
  private static final int CONFLICTS_FOR_EXCLUSIVE = 2;

  /** How far down a queue the members of a team are looked for. */
  private static final int MAX_WAITERS_SEARCHED = 8_192;

  private final Space space;
  private final DeadlineQueue deadlines;
  private final Predicate<ChannelId> isStuck;
  private final Map<String, QueueEntry> queueEntries = new HashMap<>();
  private final Map<ChannelId, ChannelQueue> channelQueues = new HashMap<>();

  /** The channels whose first waiter may now be able to proceed. */
  private final LinkedHashSet<ChannelId> changedChannels = new LinkedHashSet<>();

  private boolean sliceIsDue;

  ConflictQueue(Space space, DeadlineQueue deadlines, Predicate<ChannelId> isStuck) {
    this.space = space;
    this.deadlines = deadlines;
    this.isStuck = isStuck;
  }

  void request(Turn turn, Consumer<TurnOutcome> reply) {
    var contender = turn.getContender();
    var earlier = queueEntries.get(contender.getWorkflow());
    if (earlier != null && !turn.getRenew()) {
      end(earlier);
    } else if (earlier != null && earlier.state == QueueEntry.State.EXCLUSIVE) {
      giveTurn(earlier);
    }
    if (turn.getDone() || turn.getRenew() || queueEntries.size() >= MAX_ENTRIES) {
      reply.accept(TurnOutcome.getDefaultInstance());
    } else {
      var channelParts = ChannelPart.of(turn.getPart());
      var contested =
          channelParts.stream().filter(channelPart -> isContested(contender, channelPart)).toList();
      long waitMillis =
          Math.min(turn.getWaitMillis(), deadlines.timings().commit().maxQueueWaitMillis);
      long exclusiveMillis =
          Math.clamp(
              turn.getTurnMillis(),
              deadlines.timings().commit().conflictTurnMillis,
              deadlines.timings().commit().maxConflictTurnMillis);
      var queueEntry =
          new QueueEntry(
              contender,
              channelParts,
              contested,
              deadlines.millis() + waitMillis,
              exclusiveMillis,
              reply);
      queueEntry.team = mayJoinATeam(turn, contested) ? turn.getTeam() : 0;
      if (turn.getMayRewindFirst() && hasTimeToRewind(queueEntry)) {
        reply.accept(TurnOutcome.newBuilder().addAllStale(stalePatterns(queueEntry)).build());
      } else {
        queueEntries.put(contender.getWorkflow(), queueEntry);
        enter(queueEntry, QueueEntry.State.WAITING, waitMillis);
        consider(queueEntry);
      }
    }
    advance();
  }

  /** One that is slow or keeps failing gets a turn of its own, so that it cannot starve. */
  private static boolean mayJoinATeam(Turn turn, List<ChannelPart> contested) {
    return turn.getTurnMillis() == 0
        && !KeptTurns.outlastAFailureOf(turn.getContender())
        && contested.size() == 1
        && contested.getFirst().takes()
        && contested.getFirst().puts();
  }

  /**
   * Rewinds are most of a turn's work, and outside the turns all lanes can do them at once. The
   * oldest contender stays in line, or a younger one could get in its way each time.
   */
  private boolean hasTimeToRewind(QueueEntry newcomer) {
    return newcomer.team != 0
        && isKeptBack(newcomer.contender, newcomer.contested.getFirst(), false)
        && wouldBeOvertaken(newcomer);
  }

  boolean isEmpty() {
    return channelQueues.isEmpty();
  }

  /** Whether a prepare may go to the log. It may not if it would overtake an older contender. */
  boolean admits(Prepare prepare) {
    if (channelQueues.isEmpty()) {
      return true;
    }
    var contender = prepare.getContender();
    var own = queueEntries.get(contender.getWorkflow());
    boolean hasTurn = own != null && own.hasTurn();
    for (var channelPart : ChannelPart.of(prepare.getPart())) {
      if (isKeptBack(contender, channelPart, hasTurn)) {
        return false;
      }
    }
    return true;
  }

  void judged(Prepare prepare, Verdict verdict) {
    var queueEntry = queueEntries.get(prepare.getContender().getWorkflow());
    if (queueEntry != null && queueEntry.hasTurn()) {
      if (verdict == Verdict.GRANTED) {
        if (queueEntry.state == QueueEntry.State.IN_TEAM) {
          queueOf(queueEntry).team.onGranted(deadlines.millis());
        }
        move(queueEntry, QueueEntry.State.HOLDING, deadlines.timings().commit().maxQueueWaitMillis);
      } else {
        end(queueEntry);
      }
      advance();
    }
  }

  /** Records that a hold has ended. The caller must then call {@link #advance}. */
  void released(Hold hold, boolean committed) {
    if (queueEntries.isEmpty()) {
      return;
    }
    hold.channelParts().forEach(channelPart -> changedChannels.add(channelPart.channel()));
    var queueEntry = queueEntries.get(hold.prepare().getContender().getWorkflow());
    if (queueEntry == null || queueEntry.state != QueueEntry.State.HOLDING) {
      return;
    }
    if (committed || !KeptTurns.outlastAFailureOf(queueEntry.contender)) {
      end(queueEntry);
    } else {
      giveTurn(queueEntry);
    }
  }

  /**
   * Answers the waiters that can proceed. It works a slice at a time, since an item that sells out
   * releases its whole queue.
   */
  void advance() {
    for (int left = MAX_ENTRIES_IN_A_TASK; !changedChannels.isEmpty(); left--) {
      if (left == 0) {
        advanceLater();
        return;
      }
      var channelQueue = channelQueues.get(changedChannels.removeFirst());
      var first = channelQueue == null ? null : channelQueue.first();
      if (first != null) {
        consider(requireNonNull(queueEntries.get(first.getWorkflow())));
      }
    }
  }

  private void advanceLater() {
    if (!sliceIsDue) {
      sliceIsDue = true;
      deadlines.nextSlice(
          () -> {
            sliceIsDue = false;
            advance();
          });
    }
  }

  /** Re-examines the waiters on the channels of a hold that has been in doubt for long. */
  void reconsider(Hold stuck) {
    stuck.channelParts().forEach(channelPart -> changedChannels.add(channelPart.channel()));
    advance();
  }

  private void consider(QueueEntry queueEntry) {
    var verdict = space.holds.judge(queueEntry.contested);
    boolean exclusive = verdict == Verdict.STALE && wouldBeOvertaken(queueEntry);
    if (verdict == Verdict.OVERFLOW || (verdict == Verdict.STALE && !exclusive)) {
      leave(queueEntry);
      queueEntries.remove(queueEntry.contender.getWorkflow());
      queueEntry.grant(stalePatterns(queueEntry));
    } else if (verdict == Verdict.BUSY || (exclusive && isThreatened(queueEntry))) {
      waitForHolds(queueEntry);
    } else if (queueEntry.contested.stream()
        .noneMatch(channelPart -> mustWait(queueEntry, channelPart, exclusive))) {
      var team = exclusive ? teamOf(queueEntry) : List.of(queueEntry);
      if (team.size() > 1) {
        giveTurn(team);
      } else {
        queueEntry.wasExclusive = exclusive;
        giveTurn(queueEntry);
        queueEntry.grant(stalePatterns(queueEntry));
      }
    }
  }

  /** The contender whose exclusive turn it is, and the waiters that may share it. */
  private List<QueueEntry> teamOf(QueueEntry first) {
    if (first.team == 0) {
      return List.of(first);
    }
    var others =
        queueOf(first)
            .waiters()
            .limit(MAX_WAITERS_SEARCHED)
            .map(waiter -> requireNonNull(queueEntries.get(waiter.getWorkflow())))
            .filter(other -> other.team == first.team && other != first && wouldBeOvertaken(other));
    return Stream.concat(Stream.of(first), others.limit(Team.MAX_SIZE - 1)).toList();
  }

  private void giveTurn(List<QueueEntry> team) {
    var first = team.getFirst();
    var turn =
        TeamTurn.newBuilder()
            .setChannel(first.contested.getFirst().channel())
            .setFirst(first.contender)
            .setMembers(team.size())
            .build();
    queueOf(first).team.begin(first.contender, deadlines.millis());
    for (var member : team) {
      move(member, QueueEntry.State.IN_TEAM, member.exclusiveMillis);
      member.grant(stalePatterns(member), turn);
    }
  }

  /** The one queue of a contender that may be in a team. */
  private ChannelQueue queueOf(QueueEntry queueEntry) {
    return requireNonNull(channelQueues.get(queueEntry.contested.getFirst().channel()));
  }

  private void giveTurn(QueueEntry queueEntry) {
    if (queueEntry.wasExclusive) {
      move(queueEntry, QueueEntry.State.EXCLUSIVE, queueEntry.exclusiveMillis);
    } else {
      move(queueEntry, QueueEntry.State.SHARED, deadlines.timings().commit().conflictTurnMillis);
    }
  }

  private List<Pattern> stalePatterns(QueueEntry queueEntry) {
    return queueEntry.contested.stream()
        .flatMap(channelPart -> channelPart.claims().entrySet().stream())
        .filter(claim -> claim.getValue().includesNone(space.holds.possible(claim.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Takes the waiter out of its queues if it waits for a hold that is stuck. Otherwise it would
   * delay younger contenders for as long as that hold's home is down.
   */
  private void waitForHolds(QueueEntry queueEntry) {
    if (queueEntry.contested.stream()
        .anyMatch(channelPart -> isStuck.test(channelPart.channel()))) {
      long millis = queueEntries.size() * deadlines.timings().commit().asideMillisEach;
      move(
          queueEntry,
          QueueEntry.State.ASIDE,
          Math.clamp(
              millis,
              deadlines.timings().commit().minAsideMillis,
              deadlines.timings().commit().maxAsideMillis));
    }
  }

  private boolean mustWait(QueueEntry queueEntry, ChannelPart channelPart, boolean exclusive) {
    var channelQueue = requireNonNull(channelQueues.get(channelPart.channel()));
    return isKeptBack(queueEntry.contender, channelPart, false)
        || (exclusive && !channelQueue.team.isEmpty())
        || (exclusive && channelQueue.isBehindShared(queueEntry.contender, channelPart));
  }

  private boolean isKeptBack(Contender contender, ChannelPart channelPart, boolean hasTurn) {
    var channelQueue = channelQueues.get(channelPart.channel());
    if (channelQueue == null) {
      return false;
    }
    return channelQueue.isBehindExclusive(contender, channelPart)
        || (!hasTurn
            && (channelQueue.isBehindWaiter(contender, channelPart)
                || channelQueue.takesCopiesOfTurns(contender, channelPart, space.holds)));
  }

  private boolean isContested(Contender contender, ChannelPart channelPart) {
    return (channelPart.takes() && channelPart.puts())
        || isKeptBack(contender, channelPart, false)
        || space.holds.on(channelPart.channel()).judge(channelPart) != Verdict.GRANTED;
  }

  /**
   * An exclusive turn waits only for the holds that could overtake it. It keeps no others back, so
   * those might never end, as with the puts of a steady stream of jobs.
   */
  private boolean isThreatened(QueueEntry queueEntry) {
    return queueEntry.contested.stream()
        .anyMatch(channelPart -> space.holds.on(channelPart.channel()).threatens(channelPart));
  }

  /**
   * Whether a stale contender will find other tuples when it reads again, and others are likely to
   * change those too.
   */
  private boolean wouldBeOvertaken(QueueEntry queueEntry) {
    boolean hasManyConflicts = queueEntry.contender.getConflicts() >= CONFLICTS_FOR_EXCLUSIVE;
    boolean overtaken = false;
    for (var channelPart : queueEntry.contested) {
      for (var claim : channelPart.claims().entrySet()) {
        var possible = space.holds.possible(claim.getKey());
        if (claim.getValue().includesNone(possible)) {
          if (isSoldOut(claim.getKey(), claim.getValue(), possible)) {
            return false;
          }
          overtaken |= hasManyConflicts || (channelPart.takes() && channelPart.puts());
        }
      }
    }
    return overtaken;
  }

  /** Whether there are too few copies of a tuple, and no other tuple has replaced it. */
  private boolean isSoldOut(Pattern pattern, Bounds claimed, Bounds possible) {
    return !claimed.hasCeiling()
        && (possible.max() > 0 || space.channels.total(pattern.getChannel()) == 0);
  }

  private void move(QueueEntry queueEntry, QueueEntry.State state, long millis) {
    leave(queueEntry);
    enter(queueEntry, state, millis);
  }

  private void enter(QueueEntry queueEntry, QueueEntry.State state, long millis) {
    queueEntry.state = state;
    for (var channelPart : queueEntry.queuedParts()) {
      channelQueues
          .computeIfAbsent(channelPart.channel(), _ -> new ChannelQueue())
          .enter(queueEntry, channelPart);
    }
    setTimer(queueEntry, millis);
  }

  private void setTimer(QueueEntry queueEntry, long millis) {
    queueEntry.timer =
        deadlines.after(
            millis,
            () -> {
              timeOut(queueEntry);
              advance();
            });
  }

  /**
   * Ends an entry whose time is up, or puts one that was set aside back in its queues. The worker
   * is not made to ask again, since that load would delay the settling of the holds.
   */
  private void timeOut(QueueEntry queueEntry) {
    long leftMillis = queueEntry.waitsUntilMillis - deadlines.millis();
    if (queueEntry.state == QueueEntry.State.ASIDE && leftMillis > 0) {
      move(queueEntry, QueueEntry.State.WAITING, leftMillis);
      consider(queueEntry);
    } else if (queueEntry.state == QueueEntry.State.IN_TEAM && teamMillisLeft(queueEntry) > 0) {
      setTimer(queueEntry, teamMillisLeft(queueEntry));
    } else {
      end(queueEntry);
    }
  }

  /** A team's turn begins anew whenever a member gets its hold. */
  private long teamMillisLeft(QueueEntry member) {
    return queueOf(member).team.progressedAtMillis() + member.exclusiveMillis - deadlines.millis();
  }

  private void leave(QueueEntry queueEntry) {
    queueEntry.timer.cancel();
    for (var channelPart : queueEntry.queuedParts()) {
      var channelQueue = requireNonNull(channelQueues.get(channelPart.channel()));
      channelQueue.leave(queueEntry, channelPart);
      if (channelQueue.isEmpty()) {
        channelQueues.remove(channelPart.channel());
      }
      changedChannels.add(channelPart.channel());
    }
  }

  private void end(QueueEntry queueEntry) {
    leave(queueEntry);
    queueEntries.remove(queueEntry.contender.getWorkflow());
    if (queueEntry.isUnanswered()) {
      queueEntry.refuse();
    }
  }
}
