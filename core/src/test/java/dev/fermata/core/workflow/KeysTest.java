package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class KeysTest {
  private static final ByteString SECRET = ByteString.copyFromUtf8("sixteen-byte-key");
  private static final ByteString REQUEST = ByteString.copyFromUtf8("{}");

  @Test
  void aKeyDependsOnTheSecret() {
    assertThat(Keys.next(SECRET, root(), "ask", REQUEST))
        .hasSize(16)
        .isEqualTo(Keys.next(SECRET, root(), "ask", REQUEST))
        .isNotEqualTo(Keys.next(SECRET.substring(1), root(), "ask", REQUEST));
  }

  /** A service knows the first key, from its reply token. */
  @Test
  void theKeyOfARepeatedCallIsNotAHashOfTheFirstAlone() {
    var branch = root();
    var first = Keys.next(SECRET, branch, "ask", REQUEST);
    assertThat(Keys.next(SECRET, branch, "ask", REQUEST))
        .isNotIn(first, Keys.derive(first, 1, "again", ByteString.EMPTY));
  }

  private static Branch root() {
    return new Branch(0, 0, 0, null);
  }
}
