package dev.fermata.verification.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.fermata.core.worker.calls.ReplyToken;
import dev.fermata.node.security.Role;
import dev.fermata.node.security.Tokens;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/** Only the token that was issued is valid, and a reply token has only one spelling. */
final class TokensTarget implements Target {
  private final Tokens tokens = new Tokens(new byte[32], Set.of());
  private final String issued = tokens.issue(Role.READ, "ann", Instant.ofEpochSecond(1_000));

  @Override
  public List<byte[]> seeds() {
    var reply = new ReplyToken("pö-17", ByteString.copyFrom(new byte[16]));
    return List.of(issued.getBytes(ISO_8859_1), reply.text().getBytes(ISO_8859_1));
  }

  @Override
  public void take(byte[] input) {
    var text = new String(input, ISO_8859_1);
    if (tokens.check(text, Instant.EPOCH) instanceof Tokens.Verdict.Valid != text.equals(issued)) {
      throw new AssertionError("misjudged: " + text);
    }
    if (ReplyToken.parse(text).filter(token -> !token.text().equals(text)).isPresent()) {
      throw new AssertionError("a second spelling: " + text);
    }
  }
}
