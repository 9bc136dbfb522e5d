package dev.fermata.core.worker.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.space.leader.SpaceHarness;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A grant that took five seconds is checked with its home, also after another as slow. */
class SlowGrantsTest {
  private static final ByteString CALL = ByteString.copyFrom(new byte[16]);

  private final SpaceHarness harness = new SpaceHarness(1, 1);
  private final List<String> sent = new ArrayList<>();
  private final List<Answer> reports = new ArrayList<>();
  private final Caller caller =
      new Caller(harness.router, harness.loop, (post, _) -> sent.add(post.workflow()));
  private long logMillis;
  private long wayBackMillis;
  private long checkMillis;
  private long answeredAtMillis = Long.MAX_VALUE;

  @BeforeEach
  void haveASlowGrant() {
    var view = harness.router.view().toBuilder().setVersion(2).putServices("desk", "http://x");
    harness.router.see(view.build());
    harness.router.host(Groups.ofShard(0), this::serve);
    claim("first", 5_000, 0);
    sent.clear();
  }

  @Test
  void oneThatWaitedForTheLogIsSentWithoutAnotherCommand() {
    claim("second", 4_900, 0);

    assertThat(sent).containsExactly("second");
    assertThat(reports).isEmpty();
  }

  @Test
  void oneThatIsAnsweredMeanwhileIsNotSentHoweverLongGrantsHaveBeenLate() {
    for (int i = 0; i < 20; i++) {
      answeredAtMillis = harness.loop.millis() + 100;
      claim("late-" + i, 0, 4_900);
    }

    assertThat(sent).isEmpty();
  }

  @Test
  void aCheckThatIsLateItselfIsMadeAgain() {
    answeredAtMillis = harness.loop.millis() + 5_500;
    checkMillis = 4_900;

    claim("second", 0, 4_900);
    harness.loop.runFor(60_000);

    assertThat(sent).isEmpty();
    assertThat(caller.isDrained(0, 0)).isTrue();
  }

  private void claim(String workflow, long inTheLog, long onTheWayBack) {
    logMillis = inTheLog;
    wayBackMillis = onTheWayBack;
    caller.claim(workflow, List.of());
    harness.loop.runFor(5_100);
  }

  private void serve(Request request, Consumer<Response> reply) {
    var response = Response.newBuilder();
    if (request.hasArchive()) {
      var check = response.getArchiveBuilder().setArchived(true);
      if (harness.loop.millis() < answeredAtMillis) {
        check.addCalls(CALL);
      }
      reply.accept(response.build());
      harness.loop.block(checkMillis);
      return;
    }
    if (request.getHome().hasInput()) {
      reports.addAll(request.getHome().getInput().getAnswersList());
      reply.accept(response.build());
      return;
    }
    var intent = response.getHomeBuilder().getSendsBuilder().addIntentsBuilder();
    intent.setCall(CALL).setKind(Intent.Kind.KEYED).setService("desk");
    harness.loop.after(
        logMillis,
        () -> {
          reply.accept(response.build());
          harness.loop.block(wayBackMillis);
        });
  }
}
