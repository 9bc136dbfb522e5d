package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A consumer's attempts share their keys, and so those keys' lifetime, which is a minute here. */
class SharedKeyLifetimeTest {
  private final List<String> keys = new ArrayList<>();
  private final CallTransport bank =
      (post, then) -> {
        keys.add(post.idempotencyKey());
        then.accept(new CallTransport.Responded(200, json("{}")));
      };
  private final SoloCluster cluster = new SoloCluster(1, 1, _ -> bank);

  @Test
  void aLaterAttemptSendsAKeyAgainWhileItLasts() {
    consume("renew", 2, 10);

    assertThat(keys).hasSize(2).containsOnly(keys.getFirst());
  }

  @Test
  void aLaterAttemptDoesNotSendAKeyThatItsServiceMayHaveForgotten() {
    consume("renew", 2, 90);

    assertThat(keys).hasSize(1);
  }

  @Test
  void theLifetimeRunsFromTheFirstAttempt() {
    consume("renew", 3, 40);

    assertThat(keys).hasSize(2);
  }

  @Test
  void aDeedThatNoAttemptHasSentIsHeldBackOnlyUntilTheEarlierOneIsWaived() {
    consume("renewAnew", 2, 90);
    assertThat(keys).hasSize(1);

    var paused = Browse.newBuilder().setPaused(true).setLimit(1).build();
    Page page = cluster.done(then -> cluster.lane().inspector().list(paused, then));
    var waiver = Intervention.waive(page.workflows().getFirst().getWorkflow());
    cluster.<Status>done(then -> cluster.lane().clientService().intervene(waiver, then));
    cluster.scheduler().runFor(10_000);

    assertThat(keys).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aKeyAfterManyOthersExpiresToo() {
    consume("renewAfterManyDeeds", 2, 90);

    assertThat(keys)
        .hasSize(2 * Subscriptions.MANY + 1)
        .containsOnlyOnce(keys.get(Subscriptions.MANY));
  }

  @Test
  void aFirstAttemptIsNotHeldBackByItsOwnManyDeeds() {
    consume("renewLongAfterManyDeeds", 1, 90);

    assertThat(keys).hasSize(Subscriptions.MANY + 1).doesNotHaveDuplicates();
  }

  private void consume(String type, int attempts, int secondsToFail) {
    var lane = cluster.lane();
    var jar = Program.pack(List.of(Subscriptions.class));
    cluster.<Admin.Deployed>done(
        then -> lane.admin().deploy(jar, Map.of("bank", "http://bank"), then));
    var spec =
        json(
            "{'kind': 'consumer', 'type': '%s', 'channel': 'due', 'attempts': %d}"
                .formatted(type, attempts));
    cluster.<Json>done(then -> lane.triggers().define("c", Json.parse(spec), then));
    var put = "{'put': [{'channel': 'due', 'key': '', 'tuple': {'secondsToFail': %d}}]}";
    cluster.<Status>done(
        then -> lane.clientService().transact("t", json(put.formatted(secondsToFail)), then));
    cluster.scheduler().runFor(240_000);
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
