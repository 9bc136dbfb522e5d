package dev.fermata.core.worker.calls;

import static dev.fermata.core.schema.Answer.Kind.ACCEPTED;
import static dev.fermata.core.schema.Answer.Kind.VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.space.leader.SpaceHarness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** When a caller reports a 202, while another call of the same workflow is still in flight. */
class CallerTest {
  private final SpaceHarness harness = new SpaceHarness(1, 1);
  private final Map<String, Consumer<CallTransport.Result>> inFlight = new HashMap<>();
  private final Caller caller =
      new Caller(harness.router, harness.loop, (post, then) -> inFlight.put(post.service(), then));

  /** The kinds of the answers in each request that the home has got. */
  private final List<List<Answer.Kind>> reports = new ArrayList<>();

  @Test
  void itSharesTheRequestOfTheNextAnswer() {
    sendWithAQuote(keyed("approver"));
    respond("approver", 202);
    assertThat(reports).isEmpty();
    respond("supplier", 200);
    harness.loop.runFor(1_000);
    assertThat(reports).containsExactly(List.of(ACCEPTED, VALUE));
  }

  @Test
  void itWaitsOnlyBrieflyAndAStoppingProcessWaitsForIt() {
    sendWithAQuote(keyed("approver"));
    respond("approver", 202);
    assertThat(caller.isDrained(0, 0)).isFalse();
    harness.loop.runFor(100);
    assertThat(reports).containsExactly(List.of(ACCEPTED));
    assertThat(caller.isDrained(0, 0)).isTrue();
  }

  @Test
  void aStoppingProcessGivesAnOldCallTheWholeWait() {
    sendWithAQuote(keyed("approver"));
    harness.loop.runFor(3_000);
    long stopBeganAt = harness.loop.millis();
    harness.loop.runFor(3_900);
    assertThat(caller.isDrained(stopBeganAt, 4_000)).isFalse();
    harness.loop.runFor(200);
    assertThat(caller.isDrained(stopBeganAt, 4_000)).isTrue();
  }

  static Stream<Intent.Builder> urgentCalls() {
    return Stream.of(
        keyed("approver").setKind(Intent.Kind.ONCE),
        keyed("approver").setOnCancel("withdraw"),
        keyed("approver").setTimeoutMillis(150),
        keyed("limited"));
  }

  @ParameterizedTest
  @MethodSource("urgentCalls")
  void itIsReportedAtOnceIfSomethingDependsOnThat(Intent.Builder call) {
    sendWithAQuote(call);
    respond(call.getService(), 202);
    assertThat(reports).containsExactly(List.of(ACCEPTED));
  }

  private void sendWithAQuote(Intent.Builder call) {
    var view = harness.router.view().toBuilder().setVersion(2).putServiceLimits("limited", 5);
    Stream.of("approver", "supplier", "limited").forEach(it -> view.putServices(it, "http://x"));
    harness.router.see(view.build());
    harness.router.host(Groups.ofShard(0), this::serve);
    var append = Append.newBuilder().setWorkflow("w");
    append.getProgressBuilder().addIntents(call).addIntents(keyed("supplier"));
    caller.appendAndSend(append.build(), "", _ -> {});
    harness.loop.runFor(1);
  }

  private void serve(Request request, Consumer<Response> reply) {
    var response = Response.newBuilder();
    for (var intent : request.getHome().getAppend().getProgress().getIntentsList()) {
      response.getHomeBuilder().getAppendedBuilder().addCalls(intent.getCall());
    }
    if (request.getHome().hasInput()) {
      var answers = request.getHome().getInput().getAnswersList();
      reports.add(answers.stream().map(Answer::getKind).toList());
    }
    reply.accept(response.build());
  }

  private void respond(String service, int status) {
    inFlight.remove(service).accept(new CallTransport.Responded(status, ByteString.EMPTY));
    harness.loop.runFor(5);
  }

  private static Intent.Builder keyed(String service) {
    var key = ByteString.copyFromUtf8("%16s".formatted(service));
    return Intent.newBuilder().setCall(key).setKind(Intent.Kind.KEYED).setService(service);
  }
}
