package dev.fermata.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.verification.known.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pull worker of release 0.6 reads only the `body` of a claimed call. */
class OldWorkersTest {
  private static final String PARSED = "\"body\":{\"cents\":500}";

  @ParameterizedTest
  @ValueSource(strings = {"application/json", "application/x-amz-json-1.1", "application/ld+json"})
  void aBodyThatIsDeclaredAsJsonIsParsed(String type) {
    assertThat(claimed(type)).contains(PARSED);
  }

  @Test
  @KnownBug(number = 4224, failsWith = "what a worker of 0.6 reads")
  void soIsJsonInAStringWhoseOperationDeclaresNoType() {
    assertThat(claimed("text/plain; charset=utf-8"))
        .as("what a worker of 0.6 reads")
        .contains(PARSED);
  }

  private static String claimed(String type) {
    var request = ByteString.copyFromUtf8("{\"cents\":500}");
    return Documents.object(json -> ClaimRoutes.writeRequest(json, request, type)).toStringUtf8();
  }
}
