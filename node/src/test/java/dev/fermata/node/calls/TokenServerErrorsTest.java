package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.rpc.TokenKeeper.Lender;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.memory.Scheduler;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node makes of an OAuth server's responses. The clock of its tokens is virtual. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TokenServerErrorsTest {
  @AutoClose private final Threads threads = new Threads(1, Throwable::printStackTrace);
  private final LaneLoop lane = threads.loops().getFirst();
  private final Scheduler scheduler = new Scheduler(1);
  private final List<Long> askedAtSeconds = new ArrayList<>();
  private AccessTokens tokens = tokensOf("");

  @ParameterizedTest
  @ValueSource(strings = {"", ", 'token_type': 'Bearer'", ", 'token_type': 'bEARER'"})
  void aBearerTokenIsUsed(String type) {
    assertThat(tokenOrError(response(200, "{'access_token': 't'" + type + "}"))).isEqualTo("t");
  }

  @Test
  void aTokenOfAnotherTypeIsNot() {
    assertThat(tokenOrError(response(200, "{'access_token': 's3cr3t', 'token_type': 'DPoP'}")))
        .contains("of the type 'DPoP'")
        .doesNotContain("s3cr3t");
  }

  @Test
  void unlessItsLineSaysThatItIsABearerToken() {
    tokens = tokensOf("bearer_type=BearerToken");

    assertThat(tokenOrError(response(200, "{'access_token': 't', 'token_type': 'BearerToken'}")))
        .isEqualTo("t");
  }

  @ParameterizedTest
  @CsvSource({"400, invalid_target", "401, invalid_client", "200, Client-Locked 17"})
  void anErrorIsReportedWithItsCodeAlone(int status, String code) {
    var body = "{'error': '%s', 'error_description': 'not s3cr3t'}".formatted(code);

    assertThat(tokenOrError(response(status, body)))
        .endsWith("answered %d (%s)".formatted(status, code));
  }

  @Test
  void aServerThatRefusesIsAskedLessAndLess() {
    callEverySecond(100, response(401, "{'error': 'invalid_client'}"));

    assertThat(askedAtSeconds).containsExactly(0L, 1L, 3L, 7L, 15L, 31L, 61L, 91L);
  }

  @Test
  void oneThatIsDownIsAskedEverySecond() {
    callEverySecond(4, response(503, ""));

    assertThat(askedAtSeconds).containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void butNoSoonerThanItsRetryAfter() {
    var wait = HttpHeader.newBuilder().setName("retry-after").setValue("40").build();
    callEverySecond(100, new Responded(429, ByteString.EMPTY, List.of(wait)));

    assertThat(askedAtSeconds).containsExactly(0L, 40L, 80L);
  }

  @Test
  void aTokenOutlastsAFailedRenewalUntilItExpires() {
    assertThat(tokenOrError(response(200, "{'access_token': 't', 'expires_in': 100}")))
        .isEqualTo("t");
    scheduler.runFor(60_000);
    assertThat(tokenOrError(response(503, ""))).isEqualTo("t");
    scheduler.runFor(35_000);
    assertThat(tokenOrError(response(503, ""))).endsWith("answered 503 (no token)");
  }

  private void callEverySecond(int seconds, Responded response) {
    for (int i = 0; i < seconds; i++) {
      var _ = tokenOrError(response);
      scheduler.runFor(1_000);
    }
    long first = askedAtSeconds.getFirst();
    askedAtSeconds.replaceAll(second -> second - first);
  }

  private String tokenOrError(Responded response) {
    var result = new CompletableFuture<String>();
    lane.execute(
        () ->
            tokens.authorize(
                lane,
                Lender.NONE,
                (_, then) -> {
                  askedAtSeconds.add(scheduler.millis() / 1_000);
                  then.accept(response);
                },
                result::complete,
                result::complete));
    return result.join();
  }

  private AccessTokens tokensOf(String words) {
    var client = OAuthClient.parse("http://login.example", "client_id=a client_secret=b " + words);
    return new AccessTokens(client, scheduler.newLoop());
  }

  private static Responded response(int status, String body) {
    return new Responded(status, ByteString.copyFromUtf8(body.replace('\'', '"')));
  }
}
