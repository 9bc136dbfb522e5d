package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Parked workflows are answered faster than their lane can record that. All times are virtual. */
class MassAnswersTest {
  private static final int DAY = 86_400;
  private static final int IN_FLIGHT = 1_000;

  private final ScriptedCluster cluster =
      new ScriptedCluster(1, new Budgets(64, 64, 64, 64 << 20, 512, 256 << 10, 16 << 20));
  private final Queue<CallTransport.Post> unanswered = new ArrayDeque<>();
  private int appends;

  MassAnswersTest() {
    var jar = Program.pack(List.of(Canvassing.class));
    cluster.<Admin.Deployed>done(
        then -> cluster.lane().admin().deploy(jar, Map.of("voters", "http://voters"), then));
    cluster.service = _ -> ScriptedCluster.status(202);
  }

  @Test
  void mostWorkflowsRunOnceForAllTheirAnswers() {
    var crowd = park("w", 4_000, 4, 4, DAY);
    cluster.onProposal(
        it -> appends += it instanceof Command command && command.getHome().hasAppend() ? 1 : 0);
    answerVoterByVoter(IN_FLIGHT);

    assertThat(results(crowd)).containsOnly("4");
    assertThat(appends).isLessThan(crowd.size() * 3 / 2);
  }

  @Test
  void theyAlsoDoSoIfTheQueueIsAtTheSender() {
    var crowd = park("w", 1_000, 4, 4, DAY);
    cluster.onProposal(
        it -> appends += it instanceof Command command && command.getHome().hasAppend() ? 1 : 0);

    answerVoterByVoter(48);

    assertThat(results(crowd)).containsOnly("4");
    assertThat(appends).isLessThan(crowd.size() * 3 / 2);
  }

  @Test
  void oneThatNeedsNoMoreAnswersStillEndsDuringTheRush() {
    var crowd = park("w", 3_000, 4, 4, DAY);
    var content = park("content", 1, 2, 1, DAY).getFirst();
    var calls = cluster.arrivals;
    calls.removeLast(); // One voter never answers.
    var only = calls.removeLast().post();
    answerVoterByVoter(IN_FLIGHT / 4);
    cluster.pass(Duration.ofMillis(100));
    answer(only, () -> {});

    assertThat(cluster.result(content)).isEqualTo("1");
    assertThat(unanswered).hasSizeGreaterThan(crowd.size());
  }

  @Test
  void anAnswerThatCameInTimeDoesNotTimeOutInTheQueue() {
    var crowd = park("w", 2_000, 4, 4, 600);
    long dueAt = cluster.arrivals.getFirst().millis() + 600_000;
    cluster.pass(Duration.ofMillis(dueAt - 100 - cluster.scheduler.millis()));
    answerVoterByVoter(4 * crowd.size());

    assertThat(results(crowd)).containsOnly("4");
  }

  @Test
  void aNewWorkflowPassesTheCrowd() {
    park("w", 3_000, 4, 4, DAY);
    answerVoterByVoter(IN_FLIGHT);
    cluster.service = post -> new CallTransport.Responded(200, post.body());
    long began = cluster.scheduler.millis();
    start("new", 2, 2, DAY);

    assertThat(cluster.result("new")).isEqualTo("2");
    assertThat(cluster.scheduler.millis() - began).isLessThan(300);
  }

  private List<String> results(List<String> ids) {
    var results = new ArrayList<String>();
    Consumer<Outcome<Status>> note =
        it ->
            results.add(((Outcome.Done<Status>) it).value().getEnding().getResult().toStringUtf8());
    ids.forEach(id -> cluster.lane().clientService().status(id, 60_000, note));
    cluster.pass(Duration.ofMinutes(2));
    return results;
  }

  private List<String> park(String prefix, int count, int voters, int wanted, int seconds) {
    var ids = IntStream.range(0, count).mapToObj(n -> prefix + n).toList();
    ids.forEach(id -> start(id, voters, wanted, seconds));
    cluster.pass(Duration.ofMinutes(1));
    return ids;
  }

  private void start(String id, int voters, int wanted, int seconds) {
    var poll =
        ByteString.copyFromUtf8(
            "{\"seconds\":%d,\"voters\":%d,\"wanted\":%d}".formatted(seconds, voters, wanted));
    cluster.<Status>done(
        then -> cluster.lane().clientService().start(id, "canvass", poll, "", then));
  }

  private void answerVoterByVoter(int inFlight) {
    cluster.commitMillis = 20;
    cluster.arrivals.stream()
        .map(ScriptedCluster.Arrival::post)
        .sorted(Comparator.comparing(post -> post.body().toStringUtf8()))
        .forEach(unanswered::add);
    IntStream.range(0, inFlight).forEach(_ -> answerNext());
  }

  private void answerNext() {
    if (!unanswered.isEmpty()) {
      answer(unanswered.remove(), this::answerNext);
    }
  }

  private void answer(CallTransport.Post call, Runnable then) {
    cluster.lane().clientService().reply(call.replyToken(), 200, call.body(), _ -> then.run());
  }
}
