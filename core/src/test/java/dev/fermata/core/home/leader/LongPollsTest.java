package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Await;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Start;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LongPollsTest {
  /** A later leader may have purged the workflow, and started another under its id. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1_000})
  void aStoredEndingIsReturnedOnlyByAConfirmedLeader(long waitMillis) {
    var home = new MeasuredHome().home;
    home.apply(HomeCommand.newBuilder().setStart(Start.newBuilder().setWorkflow("w")).build(), 0);
    home.apply(HomeCommand.newBuilder().setCancel("w").build(), 0);
    var confirmations = new ArrayList<Runnable>();
    var log = stub(HomeLog.class, (_, _, arguments) -> confirmations.add((Runnable) arguments[0]));
    var polls = new LongPolls(home.workflows, log, stub(Loop.class, (_, _, _) -> null));
    var responses = new ArrayList<HomeResponse>();

    polls.await(
        Await.newBuilder().setWorkflow("w").setWaitMillis(waitMillis).build(), responses::add);
    assertThat(responses).isEmpty();
    confirmations.forEach(Runnable::run);
    assertThat(responses).singleElement().matches(it -> it.getStatus().hasEnding());
  }

  /**
   * A leader may be frozen before it reads its followers' acknowledgements of an ending. A poll
   * that reaches it meanwhile may be for a later workflow of the same id.
   */
  @ParameterizedTest(name = "arrived at {0}, for an ending proposed at 10: {1}")
  @CsvSource({"9, true", "10, false", "1000000, false"})
  void anEndingsCommitConfirmsTheLeaderOnlyForEarlierPolls(long arrivedAt, boolean answeredAtOnce) {
    var home = new MeasuredHome().home;
    home.apply(HomeCommand.newBuilder().setStart(Start.newBuilder().setWorkflow("w")).build(), 0);
    var confirmations = new ArrayList<Runnable>();
    var log =
        stub(
            HomeLog.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "now" -> arrivedAt;
                  case "lastAppliedStamp" -> 10L;
                  default -> confirmations.add((Runnable) arguments[0]);
                });
    Loop.Timer timer = () -> {};
    var polls = new LongPolls(home.workflows, log, stub(Loop.class, (_, _, _) -> timer));
    var responses = new ArrayList<HomeResponse>();

    polls.await(Await.newBuilder().setWorkflow("w").setWaitMillis(1_000).build(), responses::add);
    home.apply(HomeCommand.newBuilder().setCancel("w").build(), 10);
    polls.onChange(home.workflows.find("w"));
    assertThat(responses).hasSize(answeredAtOnce ? 1 : 0);
    confirmations.forEach(Runnable::run);
    assertThat(responses).singleElement().matches(it -> it.getStatus().hasEnding());
  }

  private static <T> T stub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
