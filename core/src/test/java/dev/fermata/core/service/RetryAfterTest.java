package dev.fermata.core.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.HttpHeader;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryAfterTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Fri, 08 Jan 2027 12:00:04 GMT | 4000",
        "Friday, 08-Jan-27 12:00:04 GMT | 4000",
        "Fri Jan  8 12:00:04 2027 | 4000",
        "'' | 0",
        "soon | 0"
      })
  void eachFormOfADateIsRead(String value, long millis) {
    var header = HttpHeader.newBuilder().setName("retry-after").setValue(value).build();
    long now = Instant.parse("2027-01-08T12:00:00Z").toEpochMilli();

    assertThat(Retries.retryAfterMillis(List.of(header), now)).isEqualTo(millis);
  }
}
