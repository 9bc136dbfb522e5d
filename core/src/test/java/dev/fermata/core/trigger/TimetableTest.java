package dev.fermata.core.trigger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In Oslo the clocks change at 01:00 UTC on 28 March and 31 October 2027. */
class TimetableTest {
  @ParameterizedTest
  @CsvSource({
    "30 2 * * *,    2027-03-27T01:30, 2027-03-28T01:00, 2027-03-29T00:30",
    "0 30 2 28 3 *, 2026-03-28T01:30, 2027-03-28T01:00, 2028-03-28T00:30",
    "0 3 * * *,     2027-03-27T02:00, 2027-03-28T01:00, 2027-03-29T01:00",
    "30 3 * * *,    2027-03-27T02:30, 2027-03-28T01:30, 2027-03-29T01:30",
    "30 * * * *,    2027-03-28T00:30, 2027-03-28T01:30, 2027-03-28T02:30",
    "30 2 * * *,    2027-10-30T00:30, 2027-10-31T00:30, 2027-11-01T01:30",
    "0 2 * * *,     2027-10-30T00:00, 2027-10-31T00:00, 2027-11-01T01:00",
    "0 3 * * *,     2027-10-30T01:00, 2027-10-31T02:00, 2027-11-01T02:00",
    "0 * * * *,     2027-10-31T00:00, 2027-10-31T01:00, 2027-10-31T02:00",
    "0 0 29 2 *,    2024-02-28T23:00, 2028-02-28T23:00, 2032-02-28T23:00",
  })
  void threeTimesFollowEachOther(String cron, String first, String second, String third) {
    var times = Timetable.parse(cron, ZoneId.of("Europe/Oslo"));

    assertThat(times.after(millis(first))).isEqualTo(millis(second));
    assertThat(times.after(millis(second) - 1)).isEqualTo(millis(second));
    assertThat(times.after(millis(second))).isEqualTo(millis(third));
    assertThat(times.after(millis(second) + 45 * 60_000)).isEqualTo(millis(third));
    assertThat(times.lastBefore(millis(third), millis(first))).isEqualTo(millis(second));
  }

  private static long millis(String time) {
    return Instant.parse(time + ":00Z").toEpochMilli();
  }
}
