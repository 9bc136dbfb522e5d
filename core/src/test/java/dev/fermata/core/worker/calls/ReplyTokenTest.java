package dev.fermata.core.worker.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class ReplyTokenTest {
  private final ReplyToken token =
      new ReplyToken("pö/17", ByteString.fromHex("000102030405060708090a0b0c0d0e0f"));

  @Test
  void aTokenHasOnlyOneEncoding() {
    assertThat(ReplyToken.parse(token.text())).hasValue(token);
    assertThat(ReplyToken.parse(token.text() + "==")).isEmpty();
    assertThat(ReplyToken.parse(token.text().substring(0, 22))).isEmpty();
  }

  @Test
  void theIdempotencyKeyDoesNotRevealTheToken() {
    assertThat(token.text()).doesNotContain(token.callName().substring(0, 4));
  }
}
