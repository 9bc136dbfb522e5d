package dev.fermata.core.tuple;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.protobuf.ByteString;
import dev.fermata.values.CharWindow;
import dev.fermata.values.ValueLimits;
import java.io.IOException;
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
    var bytes = ByteString.copyFromUtf8(text);
    assertThat(JsonText.of(bytes).withScale(JsonText.ROOT))
        .isEqualTo(Json.parse(bytes).withScale());
  }

  @Test
  void anyTokenMayLieAcrossTheEndOfAWindow() {
    for (int pad = CharWindow.SIZE - 60; pad <= CharWindow.SIZE + 2; pad++) {
      var text =
          "[\"" + "x".repeat(pad) + "\\n🎵\\u001f\",false,-12.5,\"" + "y".repeat(pad) + "\"]";
      assertThat(canonical(text)).isEqualTo(text);
      var unended = '"' + "x".repeat(pad);
      assertThatThrownBy(() -> canonical(unended)).isInstanceOf(Json.Malformed.class);
    }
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
    var deepest = "[".repeat(ValueLimits.MAX_DEPTH) + "]".repeat(ValueLimits.MAX_DEPTH);
    assertThat(canonical(deepest)).isEqualTo(deepest);
    assertThatThrownBy(() -> canonical("[" + deepest + "]")).isInstanceOf(Json.Malformed.class);
    assertThatThrownBy(() -> canonical("7".repeat(401))).isInstanceOf(Json.Malformed.class);
    var overlong = ByteString.copyFrom(new byte[] {'"', (byte) 0xc0, (byte) 0x80, '"'});
    assertThatThrownBy(() -> Json.parse(overlong)).isInstanceOf(Json.Malformed.class);
  }

  @Test
  void acceptsJustWhatJacksonDoesAfterAnyOneEdit() throws IOException {
    var sound = "{\"ab\": [-0.5e+1, 10, true, null, {}, []], \"é\\n\": \"\\u00e9\\\\\"}";
    for (int at = 0; at < sound.length(); at++) {
      for (var put : "|,|\"|\\|{|}|[|]|:|0|-|+|.|e|u| |\t|\0".split("\\|", -1)) {
        for (int rest : new int[] {at, at + 1, sound.length()}) {
          var text = sound.substring(0, at) + put + sound.substring(rest);
          var refusal = catchThrowableOfType(Json.Malformed.class, () -> canonical(text));
          assertThat(refusal == null).as(text).isEqualTo(isJsonForJackson(text));
        }
      }
    }
  }

  private static boolean isJsonForJackson(String text) throws IOException {
    try (var parser = new JsonFactory().createParser(text)) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    } catch (JsonProcessingException _) {
      return false;
    }
  }

  private static String canonical(String text) {
    return Json.canonical(ByteString.copyFromUtf8(text)).toStringUtf8();
  }
}
