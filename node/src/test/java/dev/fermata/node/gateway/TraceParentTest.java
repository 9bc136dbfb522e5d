package dev.fermata.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** W3C Trace Context, 3.2.2. */
class TraceParentTest {
  @ParameterizedTest
  @CsvSource({
    "00-00000000000000000000000000000001-0000000000000001-00, true",
    "00-00000000000000000000000000000000-00f067aa0ba902b7-01, false",
    "00-4bf92f3577b34da6a3ce929d0e0e4736-0000000000000000-01, false",
    "ff-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01, false",
  })
  void anInvalidOneIsIgnored(String header, boolean valid) {
    assertThat(Parameters.trace(header)).isEqualTo(valid ? header : "");
  }
}
