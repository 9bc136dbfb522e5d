package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddresseeTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "17"                  | true
          "17/buyer"            | true
          {"about":["no. 17"]}  | true
          "170"                 | false
          {"17":17}             | false
          """)
  void theIdCountsAsAWordOfAnyTextHoweverDeep(String json, boolean names) {
    var equal = Condition.newBuilder().setEqual(ByteString.copyFromUtf8(json));
    var nested = Condition.newBuilder();
    nested.getAnyOfBuilder().addAlternativesBuilder().addConditions(equal);
    var addressee = new Addressee("17");

    assertThat(addressee.isIn(Pattern.newBuilder().addConditions(equal).build())).isEqualTo(names);
    assertThat(addressee.isIn(Pattern.newBuilder().addConditions(nested).build())).isEqualTo(names);
  }
}
