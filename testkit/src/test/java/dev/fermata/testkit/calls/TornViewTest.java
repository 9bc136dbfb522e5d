package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.core.sandbox.Sandbox;
import dev.fermata.core.sandbox.SandboxServer;
import dev.fermata.core.sandbox.Usage;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One transaction moves a permit between a workflow's two reads, so that it sees it nowhere. */
class TornViewTest {
  private static final ByteString JAR = Program.pack(List.of(Tearing.class));

  private final Guard guard =
      new Guard() {
        @Override
        public <T> T call(Usage usage, Limits limits, Supplier<T> code) {
          var result = code.get();
          boolean returned = result instanceof Pause || result instanceof SandboxResponse.Builder;
          if (returned && overrunsOnce) {
            overrunsOnce = false;
            throw new Overrun(false, "Tearing.java:1", "its CPU time");
          }
          // Every step in a sandbox takes 2 s at that line.
          if (returned && !limits.runawayLines().isEmpty() && limits.runawayCpuMillis() < 2_000) {
            throw new Overrun(false, "Tearing.java:1", "its CPU time");
          }
          if (returned && result.toString().contains("endless")) {
            throw new Overrun(false, "Tearing.java:1", "its CPU time");
          }
          return result;
        }
      };

  private final ScriptedCluster cluster =
      new ScriptedCluster(2, Budgets.DEFAULT, new Isolation(guard, new Pool(), Long.MAX_VALUE));

  /** Whether a sandbox is killed at an overrun, and so reports nothing else. */
  private boolean killsSandboxes;

  private boolean overrunsOnce;
  private long sandboxMillis = 1;
  private long overrunMillis;
  private final List<String> runawayLines = new ArrayList<>();

  TornViewTest() {
    var services = Map.of("bank", "http://bank");
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(JAR, services, then));
    cluster.latencyMillis = 10_000;
    cluster.service =
        _ -> new CallTransport.Responded(200, ByteString.copyFromUtf8("{\"text\":\"paid\"}"));
    transact("fill", "{\"put\":" + putAt("pending") + "}");
  }

  @Test
  void noCallIsCancelled() {
    assertThat(resultAfterATear("cancels")).isEqualTo("paid");
  }

  @Test
  void noTimerIsStarted() {
    assertThat(resultAfterATear("startsATimer")).isEqualTo("done");
  }

  @Test
  void noWorkflowIsAbortedAsTooCostly() {
    assertThat(resultAfterATear("costsTooMuch")).isEqualTo("done");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noWorkflowIsPausedAsARunaway(boolean killed) {
    killsSandboxes = killed;
    assertThat(resultAfterATear("runsAway")).isEqualTo("done");
    assertThat(runawayLines).isEmpty();
  }

  @Test
  void oneThatRunsAwayOnATrueViewStillIs() {
    tear("runsAway", "always");
    cluster.pass(Duration.ofSeconds(30));
    assertThat(cluster.status("w").getPaused().getReason()).isEqualTo("runaway");
    assertThat(runawayLines).containsExactly("Tearing.java:1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneWhoseViewIsAlwaysStaleAfterOneMoreRun(boolean killed) {
    killsSandboxes = killed;
    sandboxMillis = 700;
    start("countsAndRunsAway", "");
    for (int i = 0; i < 20; i++) {
      transact("busy" + i, "{\"put\":" + putAt("busy") + "}");
    }

    assertThat(cluster.status("w").getPaused().getReason()).isEqualTo("runaway");
    assertThat(cluster.status("w").getRewinds()).isOne();
  }

  /** The channel is quiet for as long as the wait lasts, but never for a whole overrun. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatFirstWaitsForATupleInVain(boolean killed) {
    killsSandboxes = killed;
    overrunMillis = 3_000;
    start("waitsAndRunsAway", "");
    for (int i = 0; i < 20; i++) {
      cluster.pass(Duration.ofSeconds(2));
      transact("busy" + i, "{\"put\":" + putAt("busy") + "}");
    }

    assertThat(cluster.status("w").getPaused().getReason()).isEqualTo("runaway");
  }

  @Test
  void aWorkflowHasItsWholeTimeWhereAnotherHasRunAway() {
    runawayLines.add("Tearing.java:1");
    tear("runsAway", "");
    cluster.pass(Duration.ofSeconds(5));

    assertThat(cluster.status("w").getPaused().getDetail()).isEmpty();
    assertThat(cluster.result("w")).isEqualTo("done");
  }

  @Test
  void aViewThatWasTrueIsNotRewoundAtEachTimer() {
    paceBesideAWriter("");
    assertThat(cluster.result("w")).isEqualTo("done");
    assertThat(cluster.status("w").getRewinds()).isLessThanOrEqualTo(2);
  }

  @Test
  void butItStartsNoTimerOnceItIsTorn() {
    paceBesideAWriter("looks");
    cluster.pass(Duration.ofSeconds(2));
    movePermit();
    cluster.pass(Duration.ofSeconds(10));
    assertThat(cluster.status("w").getEnding().getCommitted()).isTrue();
  }

  /** In a sandbox each rewind loads the home's journal, which may still be that of an older run. */
  @Test
  void aSpareTupleAndAChangedMatchDoNotUndoEachOthersRewinds() {
    overrunsOnce = true;
    start("listens", "");
    cluster.pass(Duration.ofSeconds(3));
    transact("late", "{\"put\":" + putAt("late") + "}");
    movePermit();
    cluster.pass(Duration.ofSeconds(10));

    assertThat(cluster.status("w").getPaused().getDetail()).contains(Conflicts.OVER_A_REPLY);
    intervene(Intervention.waive("w"));
    assertThat(cluster.status("w").getEnding().getResult().toStringUtf8()).contains("false true");
  }

  @Test
  void aTakeInASandboxIsLateThoughItsHomeHasNotHeardOfIt() {
    overrunsOnce = true;
    start("listensTwice", "");
    cluster.pass(Duration.ofSeconds(3));
    movePermit();
    transact("late", "{\"put\":" + putAt("late") + "}");
    cluster.pass(Duration.ofSeconds(30));

    assertThat(cluster.status("w").getPaused().getDetail()).contains(Conflicts.OVER_A_CHANGE);
    intervene(Intervention.accept("w"));
    assertThat(cluster.result("w")).isEqualTo("false false true");
  }

  private void paceBesideAWriter(String text) {
    start("paces", text);
    for (int i = 0; i < 7; i++) {
      transact("busy" + i, "{\"put\":" + putAt("busy") + "}");
    }
  }

  private String resultAfterATear(String type) {
    tear(type, "");
    return cluster.result("w");
  }

  private void tear(String type, String text) {
    start(type, text);
    cluster.pass(Duration.ofSeconds(1));
    movePermit();
  }

  private void start(String type, String text) {
    var input = ByteString.copyFromUtf8("{\"text\":\"" + text + "\"}");
    cluster.<Status>done(then -> cluster.lane().clientService().start("w", type, input, "", then));
  }

  private void intervene(Intervention intervention) {
    cluster.<Status>done(then -> cluster.lane().clientService().intervene(intervention, then));
    cluster.pass(Duration.ofSeconds(10));
  }

  private void movePermit() {
    transact("move", "{\"take\":" + permitAt("pending") + ",\"put\":" + putAt("granted") + "}");
  }

  private void transact(String id, String body) {
    var json = ByteString.copyFromUtf8(body);
    Status status = cluster.done(then -> cluster.lane().clientService().transact(id, json, then));
    assertThat(status.getEnding().getCommitted()).isTrue();
    cluster.pass(Duration.ofMillis(500));
  }

  private static String permitAt(String key) {
    return "[{\"channel\":\"notes\",\"key\":\"" + key + "\"}]";
  }

  private static String putAt(String key) {
    return "[{\"channel\":\"notes\",\"key\":\"" + key + "\",\"tuple\":{\"text\":\"permit\"}}]";
  }

  private final class Pool implements Sandbox {
    @Override
    public Sandbox.Session open(boolean urgent) {
      return new TornViewTest.Session(runawayLines);
    }

    @Override
    public Sandbox.Session openSecondTry() {
      return new TornViewTest.Session(List.of());
    }

    @Override
    public void ranAwayAt(String location) {
      runawayLines.add(location);
    }
  }

  private final class Session implements Sandbox.Session {
    private final SandboxServer server = new SandboxServer(guard, LoadResult::of, 10_000);
    private final List<String> lines;

    Session(List<String> lines) {
      this.lines = lines;
    }

    @Override
    public void ask(SandboxRequest request, Consumer<SandboxResponse> then) {
      var response =
          server.serve(request.toBuilder().addAllRunawayLines(lines).build()).toBuilder();
      if (killsSandboxes && response.hasOverrun()) {
        response.clearClaims().clearHasAllClaims();
      }
      long millis = sandboxMillis + (response.hasOverrun() ? overrunMillis : 0);
      cluster.scheduler.after(millis, () -> then.accept(response.build()));
    }

    @Override
    public void close() {}
  }
}
