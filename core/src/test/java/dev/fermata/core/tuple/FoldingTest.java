package dev.fermata.core.tuple;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoldingTest {
  /** Turkish, with Azeri, and Lithuanian have their own rules for cases. */
  @ParameterizedTest
  @ValueSource(strings = {"", "tr", "lt"})
  void noTrimmingOrChangeOfCaseAltersTheForm(String language) {
    var locale = Locale.forLanguageTag(language);
    var altered =
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
            .filter(
                it ->
                    Character.isDefined(it)
                        && !Character.isIdeographic(it)
                        && Character.getType(it) != Character.PRIVATE_USE)
            .mapToObj(Character::toString)
            .flatMap(it -> Stream.of(it, "I" + it, "aΣ" + it))
            .filter(
                it ->
                    !Stream.of(
                            it.trim(), it.strip(), it.toLowerCase(locale), it.toUpperCase(locale))
                        .map(Folding::fold)
                        .allMatch(Folding.fold(it)::equals));

    assertThat(altered).isEmpty();
  }

  @Test
  void ordinaryTextsKeepFormsOfTheirOwn() {
    assertThat(Stream.of("a-1", "a1", "b1", "анна", "борис", "東京", "大阪", "").map(Folding::fold))
        .doesNotHaveDuplicates();
  }
}
