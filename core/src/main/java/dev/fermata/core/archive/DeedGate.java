package dev.fermata.core.archive;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.schema.ArchiveResponse;
import dev.fermata.core.schema.AwaitCut;
import dev.fermata.core.schema.Intent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Tells senders which calls of a grant are still theirs: those of deeds, once the archive has that
 * grant. Cuts get consecutive tickets as they are opened, from a random first one, so another
 * leader's mean nothing here.
 *
 * <p>Invariant: a grant is called archived only once a cut is written that was opened after its
 * sender first asked. Its sender asks only after the grant was applied, so that cut has it.
 */
final class DeedGate {
  private record Waiter(
      AwaitCut request, long ticket, long cameAtMillis, Consumer<ArchiveResponse> reply) {}

  private record Answer(Waiter waiter, boolean archived, long waitedMillis) {}

  private final ArchiveLeader.Host host;
  private final Loop loop;
  private final LongSupplier cutMillis;
  private final long firstTicket;

  /** Their calls count as in flight, so the home's limits on those bound this list. */
  private final List<Waiter> waiters = new ArrayList<>();

  /** The answers that will share the next read index check. */
  private List<Answer> answers = new ArrayList<>();

  private long nextTicket;
  private long writtenTicket;

  DeedGate(ArchiveLeader.Host host, Loop loop, LongSupplier cutMillis) {
    this.host = host;
    this.loop = loop;
    this.cutMillis = cutMillis;
    this.firstTicket = loop.random().nextLong(1, Long.MAX_VALUE / 2);
    this.nextTicket = firstTicket;
  }

  long onOpened() {
    return nextTicket++;
  }

  void onWritten(long ticket) {
    if (ticket >= firstTicket && ticket < nextTicket) {
      writtenTicket = Math.max(writtenTicket, ticket);
      tick();
    }
  }

  void await(AwaitCut request, Consumer<ArchiveResponse> reply) {
    boolean known = request.getTicket() >= firstTicket && request.getTicket() <= nextTicket;
    var waiter =
        new Waiter(request, known ? request.getTicket() : nextTicket, loop.millis(), reply);
    if (request.getNeedsNoCut()) {
      release(waiter);
    } else {
      waiters.add(waiter);
    }
  }

  /** Answers those whose grants are archived, and those who have waited long enough. */
  void tick() {
    if (waiters.isEmpty()) {
      return;
    }
    long now = loop.millis();
    long written = host.mark().hasRule() ? writtenTicket : Long.MAX_VALUE;
    long overdue = now - loop.timings().shard().awaitCutMillis;
    var due = new ArrayList<Waiter>();
    waiters.removeIf(it -> (it.ticket <= written || it.cameAtMillis <= overdue) && due.add(it));
    for (var waiter : due) {
      if (waiter.ticket <= written) {
        release(waiter);
      } else {
        answer(waiter, false);
      }
    }
  }

  /** Calls that were held back would otherwise all leave at once. */
  private void release(Waiter waiter) {
    host.pace(callsOf(waiter), () -> answer(waiter, true));
  }

  private void answer(Waiter waiter, boolean archived) {
    if (answers.isEmpty()) {
      loop.soon(this::confirmAnswers);
    }
    answers.add(new Answer(waiter, archived, loop.millis() - waiter.cameAtMillis));
  }

  /** A later leader may have ended their calls, or have given them to other senders. */
  private void confirmAnswers() {
    var confirmed = answers;
    answers = new ArrayList<>();
    host.confirm(() -> send(confirmed));
  }

  /**
   * The deeds of one cut leave one workflow after the other, since all at once they would hold up
   * the lane's commits. To a sender that is a slow network, so it must leave their answers fresh.
   */
  private void send(List<Answer> confirmed) {
    long spreadMillis =
        Math.min(
            confirmed.size() * ShardTimings.BETWEEN_DEEDS_MILLIS,
            Math.min(cutMillis.getAsLong(), loop.timings().workflow().freshGrantMillis / 2));
    for (int i = 0; i < confirmed.size(); i++) {
      var answer = confirmed.get(i);
      var waiter = answer.waiter;
      var response =
          ArchiveResponse.newBuilder()
              .setTicket(waiter.ticket)
              .setArchived(answer.archived)
              .setWaitedMillis(answer.waitedMillis);
      callsOf(waiter).forEach(intent -> response.addCalls(intent.getCall()));
      long delayMillis = waiter.request.getNeedsNoCut() ? 0 : i * spreadMillis / confirmed.size();
      if (delayMillis == 0) {
        waiter.reply.accept(response.build());
      } else {
        loop.after(delayMillis, () -> waiter.reply.accept(response.build()));
      }
    }
  }

  private List<Intent> callsOf(Waiter waiter) {
    return host.callsGivenBy(waiter.request.getWorkflow(), waiter.request.getNonce());
  }
}
