package dev.fermata.testkit.calls;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.inspect.CallList;
import dev.fermata.core.schema.ListCalls;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.Status;
import dev.fermata.core.view.Stamps;
import java.util.HashSet;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Things move on while an operator's request is under way. */
class LateRepairsTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(2).deploy(Map.of("shipper", "http://shipper"));

  @Test
  void aListMissesNoCallThatIsRetriedOrFailsBetweenItsPages() {
    var ids = IntStream.range(0, 60).mapToObj(number -> "w" + number).toList();
    cluster.service =
        post -> {
          int number = ids.indexOf(post.workflow());
          cluster.latencyMillis = 7_000 - 100 * number;
          return ScriptedCluster.status(number % 2 == 0 ? 503 : 400);
        };
    ids.forEach(id -> cluster.start(id, "order", 1));
    cluster.pass(ofSeconds(1));

    var listed = new HashSet<String>();
    var list = ListCalls.newBuilder().setFailed(true).setPending(true).setLimit(20);
    for (var next = ByteString.EMPTY; next != null; cluster.pass(ofSeconds(1))) {
      list.setAfter(next);
      CallList page = cluster.done(then -> cluster.lane().inspector().calls(list.build(), then));
      page.calls().forEach(call -> listed.add(call.getWorkflow()));
      next = page.next();
    }

    assertThat(listed).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void aLateCancelDoesNotActOnALaterPause() {
    cluster.service = _ -> ScriptedCluster.status(202);
    cluster.start("w", "ship", 1);
    intervene(Intervention.pause("w").stamped(stamp()));
    var late = Intervention.cancel("w").ifPausedAs("operator").stamped(stamp());
    intervene(Intervention.resume("w").stamped(stamp()));
    intervene(Intervention.pause("w").stamped(stamp()));

    assertThat(cluster.<Status>ask(then -> cluster.lane().clientService().intervene(late, then)))
        .isEqualTo(Stamps.overtaken());

    var fresh = Intervention.cancel("w").ifPausedAs("operator").stamped(stamp());
    assertThat(intervene(fresh).getEnding().getReason()).isEqualTo("cancelled");
    assertThat(intervene(late).getEnding().getReason()).isEqualTo("cancelled");
  }

  private Stamp stamp() {
    return Stamps.at(cluster.<Stamp>done(cluster.lane().admin()::newStamp).getPosition());
  }

  private Status intervene(Intervention asked) {
    return cluster.done(then -> cluster.lane().clientService().intervene(asked, then));
  }
}
