package dev.fermata.core.worker.calls;

import dev.fermata.core.archive.DeedGate;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ArchiveRequest;
import dev.fermata.core.schema.ArchiveResponse;
import dev.fermata.core.schema.AwaitCut;
import dev.fermata.core.schema.Request;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a home which calls of one grant are still to be sent, until it has a recent answer. That is
 * needed if the grant is no longer recent. It is also how deeds wait until the archive has their
 * grant, so that a cluster which is promoted from it knows of every deed that has left.
 */
final class GrantCheck {
  private final Router router;
  private final Loop loop;
  private final AwaitCut.Builder request;
  private final Consumer<ArchiveResponse> then;
  private @Nullable PendingRequest pending;

  /** A home that is always slow must let calls go, so this doubles with each late answer. */
  private long freshMillis;

  GrantCheck(Router router, Loop loop, AwaitCut.Builder request, Consumer<ArchiveResponse> then) {
    this.router = router;
    this.loop = loop;
    this.request = request;
    this.then = then;
    this.freshMillis = loop.timings().workflow().freshGrantMillis;
  }

  void ask() {
    long askedAtMillis = loop.millis();
    pending =
        router.ask(
            Groups.ofShard(router.homeOf(request.getWorkflow())),
            Request.newBuilder().setArchive(ArchiveRequest.newBuilder().setAwait(request)).build(),
            loop.timings().shard().awaitCutMillis,
            response -> onAnswer(response.getArchive(), loop.millis() - askedAtMillis));
  }

  void cancel() {
    if (pending != null) {
      pending.cancel();
    }
  }

  private void onAnswer(ArchiveResponse answer, long tookMillis) {
    long ageMillis = tookMillis - answer.getWaitedMillis();
    boolean fresh = ageMillis <= Math.min(freshMillis, DeedGate.MAX_WORD_AGE_MILLIS);
    if ((answer.getArchived() && fresh) || answer.getHandBack() || answer.getCallsCount() == 0) {
      then.accept(answer);
      return;
    }
    freshMillis *= answer.getArchived() && freshMillis < DeedGate.MAX_WORD_AGE_MILLIS ? 2 : 1;
    if (answer.getArchived() && ageMillis > DeedGate.MAX_WORD_AGE_MILLIS) {
      request.setTooFar(router.self().getNode());
    }
    request.setTicket(answer.getTicket());
    ask();
  }
}
