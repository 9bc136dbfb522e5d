package dev.fermata.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.api.Http;
import dev.fermata.api.Mailbox;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client sends what it was given, and never calls refused what may have happened. */
@Timeout(50)
class TrueOutcomesTest {
  record Verdict(boolean approved) {}

  record Csv(@Http.Body String text) {}

  record Prices(@Http.Body List<Integer> cents) {}

  record Tagged(@Http.Header("ETag") String tag) {}

  private static final Mailbox<Verdict, Verdict> APPROVE =
      Mailbox.of("approve", Verdict.class, Verdict.class);
  private static final Verdict YES = new Verdict(true);

  private final FakeNode node = new FakeNode("n1");
  private final Client client = Client.of(List.of(node.url));

  TrueOutcomesTest() throws IOException {}

  @AfterEach
  void stop() {
    client.close();
    node.close();
  }

  @Test
  void anAnswersBodyIsPostedAsTheBody() {
    client.reply("token", new Csv("größe,cents"));
    assertThat(node.lastRequest).endsWith("format=text größe,cents");
    client.replyFailure("token", 409, new Prices(List.of(1, 2)));
    assertThat(node.lastRequest).endsWith("status=409 [1,2]");
    client.admin().answer("a", "key", 200, new Csv("sku"));
    assertThat(node.lastRequest).endsWith("format=text sku");

    assertThatThrownBy(() -> client.reply("token", new Tagged("v1"))).hasMessageContaining("tag");
  }

  @Test
  void aMessageThatWasRecordedIsSentThoughItsWorkflowHasEnded() {
    answerWith("{\"detail\": \"It has ended.\", \"recorded\": true}", 503, 410, 410);
    client.send("a", APPROVE, "m", YES);
    assertThatThrownBy(() -> client.ask("a", APPROVE, "m", YES))
        .isInstanceOfSatisfying(
            RefusedException.class, it -> assertThat(it.isOfARecordedMessage()).isTrue());

    answerWith("{\"detail\": \"It has ended.\"}", 503, 410);
    assertThatThrownBy(() -> client.send("a", APPROVE, "late", YES))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void aRefusalThatSaysNothingOfAnEarlierTryLeavesTheOutcomeUnknown() {
    answerWith("{\"detail\": \"It has ended.\", \"forgotten\": true}", 503, 410);
    assertThatThrownBy(() -> client.send("a", APPROVE, "m", YES))
        .isInstanceOf(UnknownOutcomeException.class);

    answerWith("{\"id\": \"a\", \"state\": \"running\"}", 202, 401);
    assertThatThrownBy(() -> client.run("a", "buy", YES, Integer.class))
        .isInstanceOf(UnknownOutcomeException.class);

    answerWith("{\"detail\": \"No such token.\"}", 503, 401, 401);
    assertThatThrownBy(() -> client.start("a", "buy", YES))
        .isInstanceOf(UnknownOutcomeException.class);
    assertThatThrownBy(() -> client.start("a", "buy", YES)).isInstanceOf(RefusedException.class);
  }

  @Test
  void soDoesThatOfAProxy() {
    answerWith("no route", 502, 404, 404);
    assertThatThrownBy(() -> client.start("a", "buy", YES))
        .isInstanceOf(UnknownOutcomeException.class);
    assertThatThrownBy(() -> client.start("a", "buy", YES)).isInstanceOf(RefusedException.class);
  }

  @Test
  void aRequestThatCameTooSlowlyIsSentAgain() {
    answerWith("{\"id\": \"a\", \"state\": \"running\"}", 502, 408, 202);
    assertThat(client.start("a", "buy", YES).running()).isTrue();
  }

  @Test
  void aRunThatHasBegunIsNotTurnedAwayAtTheLimit() throws Exception {
    try (var nodes = new Nodes(List.of(node.url), Duration.ofMinutes(1), Credentials.NONE, 1)) {
      var async = new AsyncClient(new Requests(nodes, false));
      var run = async.run("a", "buy", YES, Integer.class);
      var held = nodes.continueWith(Request.get(FakeNode.NEVER_ANSWERED, Duration.ofMinutes(1)));
      assertThatThrownBy(async.status("b")::join)
          .hasCauseInstanceOf(RejectedExecutionException.class);
      int asked = node.asked.get();
      while (node.asked.get() < asked + 3 && !run.isDone()) {
        Thread.sleep(5);
      }
      node.status = "{\"id\": \"a\", \"state\": \"committed\", \"result\": 7}";

      assertThat(run.get()).isEqualTo(7);
      assertThat(held).isNotDone();
    }
  }

  private void answerWith(String body, Integer... codes) {
    node.status = body;
    node.nextCodes.addAll(List.of(codes));
  }
}
