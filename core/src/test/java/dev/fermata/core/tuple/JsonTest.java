package dev.fermata.core.tuple;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          { "b": 1, "a": [true, null] } | {"a":[true,null],"b":1}
          [1, 1.0, 1e0, 10e-1, -0.0]    | [1,1,1,1,0]
          [1e3, 0.50, 1e30, 25e-40]     | [1000,0.5,1e30,25e-40]
          9007199254740993              | 9007199254740993
          "\\u00e9\\/\\u001f\\n"        | "é/\\u001f\\n"
          "\\ud83c\\udfb5"              | "🎵"
          """)
  void equalValuesHaveOneSpelling(String text, String canonical) {
    assertThat(canonical(text)).isEqualTo(canonical);
    assertThat(canonical(canonical)).isEqualTo(canonical);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{",
        "[1,",
        "{} {}",
        "{}x",
        "{\"a\":1,\"a\":1}",
        "NaN",
        "01",
        "1e99999",
        "1e99999999999",
        "100e2147483647",
        "\"\\ud83c\"",
        "\"\\udfb5x\""
      })
  void refusesWhatHasNoClearMeaning(String text) {
    assertThatThrownBy(() -> canonical(text)).isInstanceOf(Json.Malformed.class);
  }

  @Test
  void refusesWhatIsBeyondTheLimits() {
    var deepest = "[".repeat(Limits.MAX_DEPTH) + "]".repeat(Limits.MAX_DEPTH);
    assertThat(canonical(deepest)).isEqualTo(deepest);
    assertThatThrownBy(() -> canonical("[" + deepest + "]")).isInstanceOf(Json.Malformed.class);
    assertThatThrownBy(() -> canonical("7".repeat(401))).isInstanceOf(Json.Malformed.class);
    var overlong = ByteString.copyFrom(new byte[] {'"', (byte) 0xc0, (byte) 0x80, '"'});
    assertThatThrownBy(() -> Json.parse(overlong)).isInstanceOf(Json.Malformed.class);
  }

  private static String canonical(String text) {
    return Json.canonical(ByteString.copyFromUtf8(text)).toStringUtf8();
  }
}
