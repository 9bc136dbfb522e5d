package dev.fermata.core.archive;

import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ArchiveResponse;
import dev.fermata.core.schema.AwaitCut;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.LetGo;
import dev.fermata.core.service.DeedRules;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Decides whether a call that has been granted may leave. A sender needs no word from here only for
 * a grant that is fresh, and that {@linkplain #needsCut needs no cut}. It is told to send, to wait,
 * or to hand its calls back.
 *
 * <p>Invariant: a grant is called archived only once a flush is answered that was sent after its
 * sender first asked. Its sender asks only after the grant was applied, so that cut has it.
 *
 * <p>Invariant: a shard that is {@linkplain ArchiveLeader.Host#isOpen closed} grants no call and
 * lets none go. So none leaves later than {@link #LEAVES_WITHIN_MILLIS} after it has closed.
 */
public final class DeedGate {
  /** A sender acts on no word of its home that is older than this, however slow that home is. */
  public static final long MAX_WORD_AGE_MILLIS = 4_000;

  public static final long LEAVES_WITHIN_MILLIS = MAX_WORD_AGE_MILLIS + CallTransport.FRESH_MILLIS;

  private record Waiter(
      AwaitCut request, long ticket, long cameAtMillis, Consumer<ArchiveResponse> reply) {}

  private record Grant(String workflow, long nonce) {}

  private record Answer(Waiter waiter, boolean archived, long waitedMillis) {}

  private final ArchiveLeader.Host host;
  private final Loop loop;
  private final Router router;
  private final Flushes flushes;

  /** Their calls count as in flight, so the home's limits on those bound this list. */
  private final List<Waiter> waiters = new ArrayList<>();

  /**
   * Those who need no cut any more, and wait for their services' rates. A sender that asks again
   * shares the turn that its grant is waiting for, or its tries that have ended would get them all.
   */
  private final Map<Grant, List<Waiter>> paced = new LinkedHashMap<>();

  /** The answers that will share the next read index check. */
  private List<Answer> answers = new ArrayList<>();

  DeedGate(ArchiveLeader.Host host, Router router, Loop loop) {
    this.host = host;
    this.router = router;
    this.loop = loop;
    this.flushes = new Flushes(router, loop, this::tick);
  }

  public static boolean needsCut(Intent intent, HomeResponse grant) {
    return grant.hasDeedRule() && DeedRules.needsCut(intent, grant.getDeedRule());
  }

  /** For how long calls have waited without any cut being made. */
  long waitedMillis() {
    return flushes.waitedMillis();
  }

  void close() {
    flushes.close();
  }

  void await(AwaitCut request, Consumer<ArchiveResponse> reply) {
    if (!request.getTooFar().isEmpty() && !request.getTooFar().equals(router.self().getNode())) {
      // The leader's own check needs one round trip less, so it sends these calls itself.
      router.pinger().noteTooFar(request.getTooFar());
      var handBack = ArchiveResponse.newBuilder().setHandBack(true);
      host.callsGivenBy(request.getWorkflow(), request.getNonce())
          .forEach(intent -> handBack.addCalls(intent.getCall()));
      host.confirm(() -> reply.accept(handBack.build()));
      return;
    }
    long ticket = request.getTicket();
    if (!request.getNeedsNoCut() && !flushes.hasIssued(ticket)) {
      ticket = flushes.next();
    }
    var waiter = new Waiter(request, ticket, loop.millis(), reply);
    if (request.getNeedsNoCut() && host.isOpen()) {
      release(waiter);
    } else {
      waiters.add(waiter);
    }
  }

  /**
   * Answers those whose grants are archived, and those who have waited long enough. A read-only
   * shard has all calls handed back, since its last backup must have them as unsent.
   */
  void tick() {
    if (!host.isOpen()) {
      paced.values().forEach(sharing -> sharing.forEach(waiter -> answer(waiter, false)));
      paced.clear();
    }
    if (waiters.isEmpty()) {
      return;
    }
    long now = loop.millis();
    long overdue = now - loop.timings().shard().awaitCutMillis;
    var due = new ArrayList<Waiter>();
    waiters.removeIf(
        it -> (mayGo(it) || it.cameAtMillis <= overdue || host.isReadOnly()) && due.add(it));
    for (var waiter : due) {
      if (mayGo(waiter)) {
        release(waiter);
      } else {
        answer(waiter, false);
      }
    }
  }

  private boolean mayGo(Waiter waiter) {
    boolean hasCut =
        waiter.request.getNeedsNoCut() || !host.mark().hasRule() || flushes.isDone(waiter.ticket);
    return hasCut && host.isOpen();
  }

  /** Calls that were held back would otherwise all leave at once. */
  private void release(Waiter waiter) {
    var grant = new Grant(waiter.request.getWorkflow(), waiter.request.getNonce());
    var sharing = paced.computeIfAbsent(grant, _ -> new ArrayList<>(1));
    sharing.add(waiter);
    if (sharing.size() == 1) {
      host.pace(
          callsOf(waiter),
          () -> {
            if (paced.remove(grant, sharing)) {
              sharing.forEach(this::letGo);
            }
          });
    }
  }

  /** Until the log says this, a once call whose sender is lost gets another. */
  private void letGo(Waiter waiter) {
    var request = waiter.request;
    if (request.getNeedsNoCut()
        || callsOf(waiter).stream().noneMatch(it -> it.getKind() == Intent.Kind.ONCE)) {
      answer(waiter, true);
    } else {
      var grant =
          LetGo.newBuilder().setWorkflow(request.getWorkflow()).setNonce(request.getNonce());
      host.letGo(grant.build(), () -> answer(waiter, true));
    }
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
            Math.min(
                router.view().getArchive().getCutMillis(),
                loop.timings().workflow().freshGrantMillis / 2));
    for (int i = 0; i < confirmed.size(); i++) {
      var answer = confirmed.get(i);
      var waiter = answer.waiter;
      var response =
          ArchiveResponse.newBuilder()
              .setTicket(waiter.ticket)
              .setArchived(answer.archived && mayGo(waiter))
              .setHandBack(host.isReadOnly())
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
