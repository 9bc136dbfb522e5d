package dev.fermata.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(50)
class RoutingTest {
  private final FakeNode first = new FakeNode("first");
  private final FakeNode home = new FakeNode("home");
  private final Client client = Client.of(List.of(first.url, home.url));

  RoutingTest() throws IOException {
    first.cluster =
        """
        {"nodes": [{"id": "n2", "http": "%s"}], "initialShards": 1, "shards": [{"leader": "n2"}]}"""
            .formatted(home.url);
  }

  @AfterEach
  void stop() {
    client.close();
    first.close();
    home.close();
  }

  @Test
  void theHomeIsAskedWhileItIsReady() throws Exception {
    untilAnsweredBy("home", client);
    home.ready = false;
    untilAnsweredBy("first", client);
    home.ready = true;
    untilAnsweredBy("home", client);
  }

  @Test
  void aReplyGoesToItsWorkflowsHome() throws Exception {
    untilAnsweredBy("home", client);
    var token = Base64.getUrlEncoder().encodeToString("sixteen key bytepo-1".getBytes(UTF_8));
    assertThat(Homes.workflowOf(token)).hasValue("po-1");
    int before = home.asked.get();
    while (home.asked.get() == before) {
      client.reply(token, Map.of());
    }
  }

  @Test
  void aHomeThatHasDiedCostsNoRequest() throws Exception {
    untilAnsweredBy("home", client);
    home.close();
    assertThat(client.status("a").worker()).isEqualTo("first");
  }

  /** The request's own timeout is 75 s, which is longer than this test may take. */
  @Test
  void aHomeThatFreezesIsLeftWithoutWaitingForTheTimeout() throws Exception {
    untilAnsweredBy("home", client);
    home.frozen = true;
    assertThat(client.await("a", Duration.ofSeconds(60)).worker()).isEqualTo("first");
  }

  /** The request's own timeout is longer than this test may take. */
  @Test
  @Timeout(10)
  void aReadLeavesANodeThatFreezes() throws Exception {
    untilAnsweredBy("home", client);
    first.frozen = true;
    assertThat(client.cluster().path("worker").asText()).isEqualTo("home");
  }

  @Test
  void aNodeThatWasNotGivenIsAskedOnlyIfThatIsAllowed() throws Exception {
    try (var narrow = Client.of(List.of(first.url, first.url + "/"))) {
      for (int i = 0; i < 15; i++) {
        assertThat(narrow.status("a").worker()).isEqualTo("first");
        Thread.sleep(100);
      }
      narrow.useAdvertisedAddresses();
      untilAnsweredBy("home", narrow);
    }
  }

  private static void untilAnsweredBy(String node, Client client) throws InterruptedException {
    while (!node.equals(client.status("a").worker())) {
      Thread.sleep(20);
    }
  }
}
