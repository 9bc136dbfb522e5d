package dev.fermata.core.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.control.Refresher;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Outside;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Appended;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Reclaim;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the calls that a home has given to this process. It never decides to send one itself: each
 * send follows a log entry that names this process, and so none follows a recorded answer.
 */
public final class Caller {
  private static final Logger LOG = LoggerFactory.getLogger(Caller.class);

  private static final int OK = 200;
  private static final int ACCEPTED = 202;
  private static final int NOT_IMPLEMENTED = 501;

  /** The home times the call out first, so that the program hears "timed out" and not "lost". */
  private static final long EXTRA_PATIENCE_MILLIS = 5_000;

  private static final long FIRST_BACKOFF_MILLIS = 20;
  private static final int MOST_DOUBLINGS = 8;

  /** These two keep a request of several answers far below the largest command. */
  private static final int MOST_TOGETHER = 64;

  private static final int SHARED_BYTES = 16 << 10;

  private final Map<String, Input.Builder> arrived = new LinkedHashMap<>();
  private final Router router;
  private final Loop loop;
  private final Outside outside;

  /** Requests to homes, and to services, that have no answer yet. */
  private int debts;

  private int inFlight;
  private long lastFirstSendAt;

  public Caller(Router router, Loop loop, Outside outside) {
    this.router = router;
    this.loop = loop;
    this.outside = outside;
  }

  /** Takes an append to its home, and sends the calls that the home gives to this process. */
  public void appendAndSend(Append append, String trace, Consumer<Appended> then) {
    router.askHome(
        append.getWorkflow(),
        HomeRequest.newBuilder().setAppend(append),
        owing(
            response -> {
              // Whatever has become of the run that asked, nobody else will send these.
              var given = new HashSet<>(response.getAppended().getCallsList());
              for (var intent : append.getProgress().getIntentsList()) {
                if (given.remove(intent.getCall())) {
                  send(append.getWorkflow(), trace, intent);
                }
              }
              then.accept(response.getAppended());
            }));
  }

  /** This node's view may be older than the deploy that named the service. */
  private void send(String workflow, String trace, Intent intent) {
    if (router.view().containsServices(intent.getService())) {
      sendOrFail(workflow, trace, intent);
      return;
    }
    debts++;
    // One of its own, since a shared one drops those who wait when they are too many.
    var refresher = new Refresher(router);
    refresher.refresh(
        () -> {
          debts--;
          sendOrFail(workflow, trace, intent);
        });
  }

  private void sendOrFail(String workflow, String trace, Intent intent) {
    if (router.view().containsServices(intent.getService())) {
      lastFirstSendAt = loop.millis();
      post(workflow, trace, intent, 0, false);
      return;
    }
    var service = intent.getService();
    var body =
        ByteString.copyFromUtf8(
            "No address is known for '%s'. Deploy with --service %s=URL, or in a test stub it."
                .formatted(service, service));
    deliver(workflow, answerOf(intent, new Outside.Responded(NOT_IMPLEMENTED, body)));
  }

  /** Takes over the calls of a process that is gone. */
  public void inherit(String workflow, Owner lost, int handovers) {
    if (!lost.equals(router.self())) {
      reclaim(Reclaim.newBuilder().setWorkflow(workflow).setLost(lost).setHandovers(handovers), 0);
    }
  }

  /** Wraps the callback of a request to a home, without which a call may be lost. */
  private <T> Consumer<T> owing(Consumer<T> callback) {
    debts++;
    return value -> {
      callback.accept(value);
      debts--;
    };
  }

  /** Whether this process could end without losing a call, other than one that is this slow. */
  public boolean owesNothing(long slowMillis) {
    return debts == 0
        && arrived.isEmpty()
        && (inFlight == 0 || loop.millis() - lastFirstSendAt > slowMillis);
  }

  private void post(String workflow, String trace, Intent intent, int failures, boolean again) {
    var baseUrl = router.view().getServicesMap().get(intent.getService());
    if (baseUrl == null) {
      onBroken(workflow, intent, failures, "no address is known for the service");
      return;
    }
    var token = new ReplyToken(workflow, intent.getCall());
    long timeout = intent.getTimeoutMillis();
    var post =
        new Outside.Post(
            intent.getService(),
            baseUrl,
            intent.getOperation(),
            workflow,
            token.idempotencyKey(),
            token.text(),
            trace,
            intent.getRequest(),
            timeout == 0 ? 0 : Math.max(timeout, timeout + EXTRA_PATIENCE_MILLIS));
    inFlight++;
    Consumer<Outside.Result> then =
        result -> {
          inFlight--;
          switch (result) {
            case Outside.Responded response -> deliver(workflow, answerOf(intent, response));
            case Outside.Broken(var why) -> onBroken(workflow, intent, failures, why);
          }
        };
    if (again) {
      outside.repeat(post, then);
    } else {
      outside.send(post, then);
    }
  }

  private void onBroken(String workflow, Intent intent, int failures, String why) {
    LOG.debug("{}: {} {} broke: {}", workflow, intent.getService(), intent.getOperation(), why);
    var reclaim = Reclaim.newBuilder().setWorkflow(workflow).setCall(intent.getCall());
    long backoff = FIRST_BACKOFF_MILLIS << Math.min(failures, MOST_DOUBLINGS);
    long wait = intent.getKind() == Intent.Kind.ONCE ? 0 : loop.random().nextLong(backoff) + 1;
    loop.after(wait, () -> reclaim(reclaim, failures + 1));
  }

  private void reclaim(Reclaim.Builder reclaim, int failures) {
    var workflow = reclaim.getWorkflow();
    reclaim.setHeir(router.self()).setNonce(loop.random().nextLong() | 1);
    router.askHome(
        workflow,
        HomeRequest.newBuilder().setReclaim(reclaim),
        response -> {
          var sends = response.getSends();
          for (var call : sends.getIntentsList()) {
            post(workflow, sends.getTrace(), call, failures, call.getKind() != Intent.Kind.ONCE);
          }
        });
  }

  /** Quotes that arrive in one turn share a request, a command and a wake. */
  private void deliver(String workflow, Answer answer) {
    if (arrived.isEmpty()) {
      loop.soon(this::deliverArrived);
    }
    var input = arrived.computeIfAbsent(workflow, _ -> Input.newBuilder().setWorkflow(workflow));
    input.addAnswers(answer).setArrivedWallMillis(loop.arrivalWallMillis());
    if (answer.getBody().size() > SHARED_BYTES || input.getAnswersCount() == MOST_TOGETHER) {
      arrived.remove(workflow);
      deliver(input);
    }
  }

  private void deliverArrived() {
    arrived.values().forEach(this::deliver);
    arrived.clear();
  }

  private void deliver(Input.Builder input) {
    router.askHome(input.getWorkflow(), HomeRequest.newBuilder().setInput(input), owing(_ -> {}));
  }

  private static Answer answerOf(Intent intent, Outside.Responded response) {
    return response.status() == ACCEPTED
        ? Answer.newBuilder().setCall(intent.getCall()).setKind(Answer.Kind.ACCEPTED).build()
        : answer(intent.getCall(), response.status(), response.body());
  }

  /** What a service has said, in a response or in a reply of its own. */
  public static Answer answer(ByteString call, int status, ByteString body) {
    var answer = Answer.newBuilder().setCall(call).setBody(body);
    return (status == OK ? answer : answer.setKind(Answer.Kind.FAILED).setStatus(status)).build();
  }
}
