package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A consumer's attempts share their keys, and should share those keys' lifetime. */
class KnownKeyBugsTest {
  @Test
  void aLaterAttemptSendsAKeyAgainWhileItLasts() {
    var keys = keysSentByTwoAttempts(10);

    assertThat(keys).hasSize(2).containsOnly(keys.getFirst());
  }

  @Test
  @KnownBug(number = 220, failsWith = "Expected size: 1 but was: 2")
  void aLaterAttemptDoesNotSendAKeyThatItsServiceMayHaveForgotten() {
    assertThat(keysSentByTwoAttempts(90)).hasSize(1);
  }

  private static List<String> keysSentByTwoAttempts(int secondsToFail) {
    var keys = new ArrayList<String>();
    CallTransport bank =
        (post, then) -> {
          keys.add(post.idempotencyKey());
          then.accept(new CallTransport.Responded(200, json("{}")));
        };
    var cluster = new SoloCluster(1, 1, _ -> bank);
    var lane = cluster.lane();
    var jar = Program.pack(List.of(Subscriptions.class));
    cluster.<Admin.Deployed>done(
        then -> lane.admin().deploy(jar, Map.of("bank", "http://bank"), then));
    var spec = json("{'kind': 'consumer', 'type': 'renew', 'channel': 'due', 'attempts': 2}");
    cluster.<Json>done(then -> lane.triggers().define("c", Json.parse(spec), then));
    var put = "{'put': [{'channel': 'due', 'key': '', 'tuple': {'secondsToFail': %d}}]}";
    cluster.<Status>done(
        then -> lane.clientService().transact("t", json(put.formatted(secondsToFail)), then));
    cluster.scheduler().runFor(240_000);
    return keys;
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
