package dev.fermata.core.worker.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ArchiveRequest;
import dev.fermata.core.schema.ArchiveResponse;
import dev.fermata.core.schema.AwaitCut;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Request;
import dev.fermata.core.service.Prepares;
import java.util.List;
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
  private final Consumer<List<ByteString>> send;
  private @Nullable PendingRequest pending;

  /** A home that is always slow must let calls go, so this doubles with each late answer. */
  private long freshMillis;

  GrantCheck(Router router, Loop loop, AwaitCut.Builder request, Consumer<List<ByteString>> send) {
    this.router = router;
    this.loop = loop;
    this.request = request;
    this.send = send;
    this.freshMillis = loop.timings().workflow().freshGrantMillis;
  }

  /** A service knows a repeat by its business key, but not a call after a commit that is lost. */
  static boolean needsCut(Intent intent, HomeResponse grant) {
    return grant.hasDeedRule()
        && !intent.getEndsInternal()
        && (intent.getDetached() || (Prepares.leavesATrace(intent) && !intent.getBusinessKey()))
        && !grant.getDeedRule().getWaivedList().contains(intent.getService());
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
    boolean fresh = tookMillis - answer.getWaitedMillis() <= freshMillis;
    if ((answer.getArchived() && fresh) || answer.getCallsCount() == 0) {
      send.accept(answer.getCallsList());
      return;
    }
    freshMillis *= answer.getArchived() ? 2 : 1;
    request.setTicket(answer.getTicket());
    ask();
  }
}
