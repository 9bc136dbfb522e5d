package dev.fermata.core.shard;

import dev.fermata.core.archive.ArchiveLease;
import dev.fermata.core.archive.DeedGate;
import dev.fermata.core.home.state.Leases;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.ServiceCensus;
import dev.fermata.core.schema.WriteMode;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocks writes to a shard while the cluster is read-only, or its node lacks the {@link
 * ArchiveLease}. Clients' writes are refused. Workers' appends, with which every commit begins,
 * wait here. Reads, and the commits that are already open, continue.
 *
 * <p>The mode comes with the view and is then logged, so a later leader obeys it even if its own
 * view is old. Invariant: once {@link #quietSince} names a mode, this shard starts, commits and
 * sends nothing until a later mode ends it.
 */
final class WriteGate implements Server {
  private static final Logger LOG = LoggerFactory.getLogger(WriteGate.class);

  private static final int RELEASED_IN_A_TICK = 500;

  private static final Response READ_ONLY =
      Response.newBuilder()
          .setHome(HomeResponse.newBuilder().setRefusal(HomeResponse.Refusal.READ_ONLY))
          .build();

  private record Held(Request request, Consumer<Response> reply) {}

  private final Shard shard;
  private final Term term;
  private final Server leader;

  /**
   * The requests that wait for the mode to end. Their senders keep them open, so the workers' own
   * limits bound this queue.
   */
  private final Queue<Held> held = new ArrayDeque<>();

  private WriteMode mode = WriteMode.getDefaultInstance();
  private long modeKnownAtMillis;
  private int openWrites;

  WriteGate(Shard shard, Term term, Server leader) {
    this.shard = shard;
    this.term = term;
    this.leader = leader;
  }

  void open() {
    mode = shard.writeMode();
    modeKnownAtMillis = shard.loop.millis();
  }

  @Override
  public void serve(Request request, Consumer<Response> reply) {
    if (!isWrite(request)) {
      leader.serve(request, reply);
    } else if (isOpen()) {

      openWrites++;
      leader.serve(
          request,
          response -> {
            openWrites--;
            reply.accept(response);
          });
    } else if (hasArchiveLease() && respondsToLeasedCalls(request.getHome().getInput())) {
      leader.serve(request, reply);
    } else if (isFromClient(request)) {
      reply.accept(READ_ONLY);
    } else {
      held.add(new Held(request, reply));
    }
  }

  void tick() {
    var wanted = shard.router.view().getWriteMode();
    if (wanted.getSince() > mode.getSince()) {
      LOG.info("Shard {} {}", shard.number, wanted.getReadOnly() ? "is read-only" : "takes writes");
      mode = wanted;
      modeKnownAtMillis = shard.loop.millis();
      term.propose(mode);
    }
    for (int i = 0; i < RELEASED_IN_A_TICK && !held.isEmpty() && isOpen(); i++) {
      var next = held.remove();
      if (mustAskAgain(next.request)) {
        next.reply.accept(READ_ONLY);
      } else {
        serve(next.request, next.reply);
      }
    }
  }

  /**
   * Whether a held request would assign calls to its sender. That process may have stopped since,
   * and a once call would be lost unsent. So only a sender that repeats the request gets them.
   */
  private static boolean mustAskAgain(Request request) {
    return request.getHome().hasAppend() || request.getHome().hasReclaim();
  }

  boolean isReadOnly() {
    return mode.getReadOnly();
  }

  boolean isOpen() {
    return !mode.getReadOnly() && hasArchiveLease();
  }

  private boolean hasArchiveLease() {
    return shard.lease.allows(
        shard.archiveMark.get(), shard.router.view().getArchive(), shard.loop.millis());
  }

  /** A worker's post is the response to a call in flight, which a read-only shard records. */
  private boolean respondsToLeasedCalls(Input input) {
    if (input.hasLease()) {
      return true;
    }
    var workflow =
        input.getAnswersCount() == 0 || input.getByHand()
            ? null
            : shard.home.workflows.find(input.getWorkflow());
    return workflow != null
        && input.getAnswersList().stream()
            .allMatch(answer -> new Leases(workflow.calls()).isOut(answer.getCall()));
  }

  /**
   * The version of the view that made the shard read-only, once that has taken full effect, or else
   * 0.
   */
  long quietSince(int committing, List<ServiceCensus> services) {
    // The sender of a call that is in flight may not have sent it yet.
    boolean sending = services.stream().anyMatch(service -> service.getInFlight() > 0);
    if (sending && shard.loop.millis() - modeKnownAtMillis <= DeedGate.LEAVES_WITHIN_MILLIS) {
      return 0;
    }
    boolean quiet =
        mode.getReadOnly() && mode.equals(shard.writeMode()) && openWrites + committing == 0;
    return quiet ? mode.getSince() : 0;
  }

  /**
   * Whether the request is blocked in read-only mode. The response to a call that was already in
   * flight is not, so that it is still recorded.
   */
  private static boolean isWrite(Request request) {
    var home = request.getHome();
    return request.hasHome()
        && !home.hasAwait()
        && !home.hasLoad()
        && !home.hasClaim() // None of these three lets a call leave. Only a reclaim does.
        && !home.hasPoll()
        && !home.hasHeartbeat()
        && !home.hasLookUp()
        && !home.hasChildrenOf()
        && (!home.hasInput() || isFromClient(request));
  }

  /** Only clients' requests have a deadline. */
  private static boolean isFromClient(Request request) {
    return request.getTimeoutMillis() > 0;
  }
}
