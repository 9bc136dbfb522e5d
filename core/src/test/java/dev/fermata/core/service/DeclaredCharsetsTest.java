package dev.fermata.core.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeclaredCharsetsTest {
  @Test
  void aCharsetInsideAnotherParameterDoesNotCount() {
    assertThat(DeclaredCharsets.of("text/plain; name=\"a; charset=latin1\"")).isEmpty();
    assertThat(
            DeclaredCharsets.of("text/plain; name=\"a\\\"; charset=utf-16\"; charset=\"latin1\""))
        .isEqualTo("ISO-8859-1");
  }
}
