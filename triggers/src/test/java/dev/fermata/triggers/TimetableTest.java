package dev.fermata.triggers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.tuple.Json;
import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "0 0 9 30W * *;     01-29 03-30 04-30 05-31",
        "0 0 9 31W * *;     01-29 03-31 05-31 07-30",
        "0 0 9 30W 2,3 *;   03-30",
        "0 0 9 1W,15W 5 *;  05-03 05-14",
        "0 0 9 15,L * *;    01-15 01-31 02-15 02-28",
        "0 0 9 1,LW * *;    01-01 01-29 02-01 02-26",
        "0 0 9 1,L-2 * *;   01-01 01-29 02-01 02-26",
        "0 0 9 30-L * *;    01-30 01-31 03-30",
        "0 0 9 31-2 * *;    01-01 01-02 01-31 02-01",
        "0 0 9 1 DEC-FEB *; 01-01 02-01 12-01",
        "0 0 9 * * */2;     01-01 01-03 01-04 01-06",
        "0 0 9 * * SUN-SAT/2; 01-02 01-03 01-05 01-07",
        "0 0 9 * * FRI-MON; 01-01 01-02 01-03 01-04 01-08",
        "0 0 9 * * 1#1,5L;  01-04 01-29 02-01 02-26",
        "0 0 9 13 * 5;      08-13",
        "0 9 * * SUN-THU;   01-03 01-04 01-05 01-06 01-07 01-10",
        "0 9 * * sun-sat/3; 01-02 01-03 01-06 01-09",
        "0 9 * * FRI-SUN;   01-01 01-02 01-03 01-08",
        "0 9 13 * 5;        01-01 01-08 01-13 01-15",
        "0 9 */2 * 1;       01-11 01-25 02-01 02-15",
        "0 9 * * */2;       01-02 01-03 01-05 01-07",
        "0 0 9 2 * * || 0 0 9 5 * *; 01-02 01-05 02-02",
      })
  void theFirstDaysOf2027AreThoseThatTheExpressionNames(String cron, String days) {
    var times = Timetable.parse(cron, ZoneId.of("UTC"));

    long time = millis("2027-01-01T00:00");
    for (var day : days.split(" ", -1)) {
      time = times.after(time);
      assertThat(Instant.ofEpochMilli(time)).hasToString("2027-" + day + "T09:00:00Z");
    }
  }

  /** An older release took the two day fields as alternatives, and so accepted it. */
  @Test
  void aStoredScheduleThatHasNoDateCanStillBeRead() {
    var stored = "{'kind': 'schedule', 'type': 't', 'cron': '0 9 31 4,6 */2'}".replace('\'', '"');
    var schedule = (Schedule) TriggerSpec.parse(Json.parse(ByteString.copyFromUtf8(stored)));

    assertThat(schedule.times().after(0)).isEqualTo(Timetable.NEVER);
  }

  private static long millis(String time) {
    return Instant.parse(time + ":00Z").toEpochMilli();
  }
}
