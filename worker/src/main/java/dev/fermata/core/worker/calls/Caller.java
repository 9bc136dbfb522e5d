package dev.fermata.core.worker.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.archive.DeedGate;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.rpc.ArrivedAnswers;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Appended;
import dev.fermata.core.schema.ArchiveResponse;
import dev.fermata.core.schema.AwaitCut;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.QueuedCall;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.service.CallResults;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.service.OnceDeeds;
import dev.fermata.core.service.PulledServices;
import dev.fermata.core.service.TicketCalls;
import dev.fermata.core.view.ViewRefresher;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the calls that a home has assigned to this process, and reports their results.
 *
 * <p>Invariant: each send follows a log entry that names this process as the sender, so a once call
 * is never sent twice. It also follows a recent word from the home that the call is still open and
 * this sender's: the grant itself, or a {@link GrantCheck}. An answer can be recorded after that
 * word, which no sender can rule out.
 */
public final class Caller {
  private static final int NOT_IMPLEMENTED = 501;

  /**
   * One call that the request with this nonce has given to this process.
   *
   * @param name the hash of the call's own key, by which its home asks whether it is answered
   */
  private record Grant(
      Group group, String trace, Intent intent, long nonce, boolean repeat, String name) {
    Grant(Group group, String trace, Intent intent, long nonce, boolean repeat) {
      this(group, trace, intent, nonce, repeat, IdempotencyKeys.of(intent.getCall()));
    }
  }

  /** The answers to one workflow that will share a request. */
  private record Batch(Input.Builder input, ArrivedAnswers.Holder.Hold hold) {}

  /**
   * The calls that one request has given to this process. A 202 does not let the program go on, so
   * its report waits for the group's next answer, and shares that answer's command.
   */
  private final class Group {
    final String workflow;
    final OpenCalls.Watch watch;
    final long grantedAt = loop.millis();
    final List<Runnable> delayed = new ArrayList<>(0);
    Loop.@Nullable Timer timer;
    int unanswered;

    Group(String workflow, OpenCalls.Watch watch) {
      this.watch = watch;
      this.workflow = workflow;
    }

    void report(Grant grant, Answer answer) {
      unanswered--;
      if (answer.getKind() != Answer.Kind.ACCEPTED || unanswered == 0 || !mayDelay(grant.intent)) {
        deliverDelayed();
        deliver(grant, answer);
        return;
      }
      delayed.add(() -> deliver(grant, answer));
      if (timer == null) {
        openRequests++;
        timer = loop.after(delayMillis(), this::deliverDelayed);
      }
    }

    /**
     * Whether nothing depends on an early record of this call's 202. A once call would be lost with
     * this process, and so would the duty to announce a cancellation. Until the record, a call also
     * counts towards its service's limit, and its timeout counts as the service's failure.
     */
    private boolean mayDelay(Intent intent) {
      long recordedWithin = loop.millis() - grantedAt + 2 * delayMillis();
      return intent.getKind() == Intent.Kind.KEYED
          && intent.getOnCancel().isEmpty()
          && router.view().getServiceLimitsOrDefault(intent.getService(), 0) <= 0
          && (intent.getTimeoutMillis() == 0 || intent.getTimeoutMillis() > recordedWithin);
    }

    private long delayMillis() {
      return loop.timings().workflow().acceptanceDelayMillis;
    }

    private void deliverDelayed() {
      if (timer != null) {
        timer.cancel();
        timer = null;
        delayed.forEach(Runnable::run);
        delayed.clear();
        openRequests--;
      }
    }
  }

  /**
   * This limit and the next keep a request of several answers far below the size of the largest
   * command.
   */
  private static final int MAX_TOGETHER = 64;

  private static final int SHARED_BYTES = 16 << 10;

  private final Map<String, Batch> arrived = new LinkedHashMap<>();
  private final ArrivedAnswers.Holder holder;
  private final Set<Held> awaitingChecks = new LinkedHashSet<>();
  private final Router router;
  private final Loop loop;
  private final CallTransport callTransport;
  private final MemoryBudget.Account unlogged;
  private final OpenCalls openCalls;
  private final OnceCalls onceCalls;

  /** The number of unanswered requests to homes and to the control group. */
  private int openRequests;

  private int inFlight;
  private boolean stopping;
  private long lastFirstSendAt;

  /** For a caller whose memory is not limited. */
  public Caller(Router router, Loop loop, CallTransport callTransport) {
    this(router, loop, callTransport, new MemoryBudget(Long.MAX_VALUE));
  }

  /** The transport reads large answers only while the budget has room for unlogged ones. */
  public Caller(Router router, Loop loop, CallTransport callTransport, MemoryBudget budget) {
    this.unlogged = budget.open(MemoryBudget.Use.UNLOGGED_ANSWERS);
    this.router = router;
    this.holder = router.overdueCalls().arrived().newHolder();
    this.loop = loop;
    this.callTransport = callTransport;
    this.onceCalls = new OnceCalls(loop);
    this.openCalls = new OpenCalls(router, loop);
  }

  /** Takes an append to its home, and sends the calls that the home gives to this process. */
  public void appendAndSend(Append append, String trace, Consumer<Appended> then) {
    var request = HomeRequest.newBuilder().setAppend(append);
    if (append.getProgress().getIntentsCount() > 0) {
      request.getAppendBuilder().setWallMillis(loop.wallMillis());
    }
    askForCalls(
        append.getWorkflow(),
        request,
        (response, stale) -> {
          // Send the calls even if their run has stopped, since nobody else will.
          var given = new HashSet<>(response.getAppended().getCallsList());
          var watch = openCalls.watch(append.getWorkflow(), append.getNonce());
          var group = new Group(append.getWorkflow(), watch);
          var grants = new ArrayList<Grant>(given.size());
          for (var intent : append.getProgress().getIntentsList()) {
            if (given.remove(intent.getCall())) {
              grants.add(new Grant(group, trace, intent, append.getNonce(), false));
            }
          }
          send(grants, response, stale);
          then.accept(response.getAppended());
        });
  }

  /** Takes over the calls of a process that is gone. */
  public void inherit(String workflow, Owner lost, int handovers) {
    if (!lost.equals(router.self())) {
      reclaim(Reclaim.newBuilder().setWorkflow(workflow).setLost(lost).setHandovers(handovers));
    }
  }

  /** Asks a home to assign its due calls to this process. */
  public void claim(String workflow, List<QueuedCall> due) {
    reclaim(Reclaim.newBuilder().setWorkflow(workflow).addAllDue(due));
  }

  private void reclaim(Reclaim.Builder reclaim) {
    var workflow = reclaim.getWorkflow();
    long nonce = loop.random().nextLong() | 1;
    reclaim
        .setAgesByShardTime(true)
        .setNewOwner(router.self())
        .setNonce(nonce)
        .setWallMillis(loop.wallMillis());
    askForCalls(
        workflow,
        HomeRequest.newBuilder().setReclaim(reclaim),
        (response, stale) -> {
          var sends = response.getSends();
          var watch = openCalls.watch(workflow, nonce);
          var grants = new ArrayList<Grant>();
          for (var intent : sends.getIntentsList()) {
            boolean repeat = intent.getKind() != Intent.Kind.ONCE;
            // Each is a group of its own, since a call that has waited may be near its timeout.
            grants.add(
                new Grant(new Group(workflow, watch), sends.getTrace(), intent, nonce, repeat));
          }
          send(grants, response, stale);
        });
  }

  /**
   * Sends a request that may give calls to this process, and says whether its response is stale.
   * This process may have been frozen or cut off for that long, and have lost the calls again.
   */
  private void askForCalls(
      String workflow, HomeRequest.Builder request, BiConsumer<HomeResponse, Boolean> then) {
    long staleAt = loop.millis() + loop.timings().workflow().freshGrantMillis;
    router.askHome(
        workflow,
        request,
        counted(
            response -> {
              if (response.getRefusal() == HomeResponse.Refusal.READ_ONLY) {
                askForCalls(workflow, request, then); // The read-only period has just ended.
              } else {
                then.accept(response, loop.millis() > staleAt);
              }
            }));
  }

  /** Sends the calls of one response, and its deeds only once the archive has them. */
  private void send(List<Grant> grants, HomeResponse response, boolean stale) {
    var deeds = new ArrayList<Grant>(0);
    var late = new ArrayList<Grant>(0);
    for (var grant : grants) {
      if (DeedGate.needsCut(grant.intent, response)) {
        deeds.add(grant);
      } else if (stale) {
        late.add(grant);
      } else {
        send(grant);
      }
    }
    checkAndSend(deeds, true);
    checkAndSend(late, false);
  }

  private void checkAndSend(List<Grant> grants, boolean needsCut) {
    if (grants.isEmpty()) {
      return;
    }
    if (stopping) {
      grants.forEach(this::handBack);
      return;
    }
    var held = new Held(grants, needsCut);
    awaitingChecks.add(held);
    held.check.ask();
  }

  /** The calls that wait for one {@link GrantCheck}. */
  private final class Held {
    final List<Grant> grants;
    final GrantCheck check;

    Held(List<Grant> grants, boolean needsCut) {
      this.grants = grants;
      var first = grants.getFirst();
      var request = AwaitCut.newBuilder().setWorkflow(first.group.workflow).setNonce(first.nonce);
      this.check = new GrantCheck(router, loop, request.setNeedsNoCut(!needsCut), this::release);
    }

    private void release(ArchiveResponse word) {
      awaitingChecks.remove(this);
      var own = new HashSet<>(word.getCallsList());
      grants.stream()
          .filter(grant -> own.contains(grant.intent.getCall()))
          .forEach(word.getHandBack() ? Caller.this::handBack : Caller.this::send);
    }
  }

  /** Its home ignores this if the call is no longer that of this grant. */
  private void handBack(Grant grant) {
    deliver(grant, answerOf(grant, CallTransport.Broken.STALE));
  }

  /**
   * Sends a call. If its service is unknown the view is refreshed first, since the service may just
   * have been deployed.
   */
  private void send(Grant grant) {
    if (TicketCalls.isOne(grant.intent)) {
      grant.group.unanswered++;
      var request = TicketCalls.requestOf(grant.group.workflow, grant.intent);
      new TicketSender(router, loop, request, reporting(grant)).send();
      return;
    }
    if (router.view().containsServices(grant.intent.getService())) {
      sendOrFail(grant);
      return;
    }
    openRequests++;
    // Use a separate refresher, since a shared one drops its waiters when there are too many.
    var refresher = new ViewRefresher(router);
    refresher.refresh(
        () -> {
          openRequests--;
          if (router.view().containsServices(grant.intent.getService())) {
            checkAndSend(List.of(grant), false);
          } else {
            sendOrFail(grant);
          }
        });
  }

  private void sendOrFail(Grant grant) {
    grant.group.unanswered++;
    var service = grant.intent.getService();
    var baseUrl = router.view().getServicesMap().get(service);
    if (OnceDeeds.isRefused(grant.intent)) {
      // An earlier release has recorded it. It waits unsent until a migration makes it keyed.
      var why = OnceDeeds.explain(grant.intent.getHttp().getMethod());
      grant.group.report(grant, answerOf(grant, new CallTransport.Broken(why, true)));
    } else if (baseUrl != null) {
      post(grant, baseUrl);
    } else if (grant.intent.getDetached()) {
      var unsent = new CallTransport.Broken("it has no address", true);
      grant.group.report(grant, answerOf(grant, unsent));
    } else {
      var body =
          ByteString.copyFromUtf8(
              "No address is known for '%s'. Deploy with --service %s=URL, or in a test stub it."
                  .formatted(service, service));
      grant.group.report(grant, CallResults.answer(grant.intent.getCall(), NOT_IMPLEMENTED, body));
    }
  }

  /**
   * Wraps the callback of a request to a home, to count the request as open. Stopping while it is
   * open could lose a call.
   */
  private <T> Consumer<T> counted(Consumer<T> callback) {
    openRequests++;
    return value -> {
      callback.accept(value);
      openRequests--;
    };
  }

  /**
   * From now on, calls that need a check are handed back unsent, rather than lost with the process.
   * A check may wait for its service's rate for much longer than a stop takes.
   */
  public void beginToStop() {
    stopping = true;
    for (var held : awaitingChecks) {
      held.check.cancel();
      held.grants.forEach(this::handBack);
    }
    awaitingChecks.clear();
  }

  public void cancelStop() {
    stopping = false;
  }

  /** Calls back once it is drained, or once the homes have had their time to record answers. */
  public void drain(Runnable then) {
    onceCalls.watch();
    drain(loop.millis(), then);
  }

  private void drain(long sinceMillis, Runnable then) {
    var timings = loop.timings().workflow();
    boolean inVain =
        loop.millis() > sinceMillis + timings.recordingMillis && !onceCalls.areRecent();
    if (inVain || isDrained(sinceMillis, timings.callDrainMillis)) {
      then.run();
    } else {
      loop.after(loop.timings().rpc().localPollMillis, () -> drain(sinceMillis, then));
    }
  }

  /** Whether the end of this process would lose neither a once call nor an answer. */
  public boolean hasNothingToLose() {
    return openRequests == 0 && arrived.isEmpty() && onceCalls.isEmpty();
  }

  /** See {@link OnceCalls#watch}. */
  public void dropUnwantedCalls() {
    onceCalls.watch();
  }

  /** Whether a once call is out, or its answer may still be on its way to its home. */
  public boolean awaitsAnswers() {
    return !onceCalls.isEmpty() || (onceCalls.areRecent() && openRequests + arrived.size() > 0);
  }

  /**
   * Whether this process could stop without losing a call. Keyed calls in flight are ignored once
   * {@code slowMillis} have passed since both the last first send and the beginning of the stop.
   */
  public boolean isDrained(long stopBeganAtMillis, long slowMillis) {
    long waitedMillis = loop.millis() - Math.max(lastFirstSendAt, stopBeganAtMillis);
    return hasNothingToLose() && (inFlight == 0 || waitedMillis > slowMillis);
  }

  private void post(Grant grant, String baseUrl) {
    var intent = grant.intent;
    var token = new ReplyToken(grant.group.workflow, IdempotencyKeys.subjectOf(intent));
    var call = intent.getCancelledCall().isEmpty() ? grant.name : token.callName();
    var open = grant.group.watch.add(intent);
    boolean once = intent.getKind() == Intent.Kind.ONCE;
    if (once) {
      onceCalls.add(open);
    }
    var post =
        new CallTransport.Post(
            intent.getService(),
            baseUrl,
            intent.getOperation(),
            grant.group.workflow,
            intent.getIdempotencyKey().isEmpty() ? call : intent.getIdempotencyKey(),
            token.text(),
            grant.trace,
            intent.getRequest(),
            timeoutMillis(intent),
            intent.getEnds() == Intent.Ends.NOTHING
                ? intent.getHttp()
                : intent.getHttp().toBuilder().setUnblocks(true).build(),
            true,
            once,
            call,
            open::isTakenBack);
    var report = reporting(grant);
    Consumer<CallTransport.Result> then =
        result -> {
          open.end();
          onceCalls.remove(open);
          report.accept(result);
        };
    // A home with an older view may have granted a call that must wait for a claim.
    if ((stopping && post.once()) || baseUrl.equals(PulledServices.ADDRESS)) {
      then.accept(CallTransport.Broken.STALE);
    } else if (grant.repeat) {
      callTransport.repeat(post, intent.getRepeat(), then);
    } else {
      lastFirstSendAt = loop.millis();
      callTransport.send(post, then);
    }
  }

  /** Counts a call as in flight until its result is reported. */
  private Consumer<CallTransport.Result> reporting(Grant grant) {
    inFlight++;
    long beganAt = loop.millis();
    return result -> {
      inFlight--;
      var answer = answerOf(grant, result);
      if (CallTransport.Broken.SILENT.equals(result)) {
        var silence =
            answer.getAttempt().toBuilder()
                .setSilence(true)
                .setWaitedMillis(loop.millis() - beganAt);
        answer = answer.toBuilder().setAttempt(silence).build();
      }
      grant.group.report(grant, answer);
    };
  }

  private long timeoutMillis(Intent intent) {
    long timeout = intent.getTimeoutMillis();
    if (intent.getDetached()) {
      return WorkflowTimings.detachedTimeoutMillis(timeout);
    }
    return timeout == 0
        ? 0
        : Math.max(timeout, timeout + loop.timings().workflow().callTimeoutSlackMillis);
  }

  /**
   * Sends an answer to its home. A workflow's answers that arrive in one turn of the event loop
   * share a request, a command and a wake.
   */
  private void deliver(Grant grant, Answer answer) {
    if (arrived.isEmpty()) {
      loop.soon(this::deliverArrived);
    }
    var workflow = grant.group.workflow;
    var batch = arrived.get(workflow);
    if (batch == null) {
      batch = new Batch(Input.newBuilder().setWorkflow(workflow), holder.hold(grant.name));
      arrived.put(workflow, batch);
    } else {
      batch.hold.add(grant.name);
    }
    batch.input.addAnswers(answer).setArrivedWallMillis(loop.arrivalWallMillis());
    if (answer.getSerializedSize() > SHARED_BYTES
        || batch.input.getAnswersCount() == MAX_TOGETHER) {
      arrived.remove(workflow);
      deliver(batch);
    }
  }

  private void deliverArrived() {
    arrived.values().forEach(this::deliver);
    arrived.clear();
  }

  private void deliver(Batch batch) {
    var input = batch.input.build();
    var hold = batch.hold;
    long bytes = input.getSerializedSize();
    unlogged.add(bytes);
    Consumer<HomeResponse> recorded =
        _ -> {
          unlogged.add(-bytes);
          hold.release();
        };
    router.askHome(
        input.getWorkflow(), HomeRequest.newBuilder().setInput(input), counted(recorded));
  }

  private Answer answerOf(Grant grant, CallTransport.Result result) {
    return new CallResults(grant.intent, grant.nonce, loop).answerOf(result);
  }
}
