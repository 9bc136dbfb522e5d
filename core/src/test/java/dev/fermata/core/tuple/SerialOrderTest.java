package dev.fermata.core.tuple;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Position;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SerialOrderTest {
  @Test
  void textSortsAsPositionsDo() {
    var random = new Random(1);
    for (int i = 0; i < 1_000; i++) {
      var a = position(random);
      var b = position(random);
      assertThat(SerialOrder.text(a).compareTo(SerialOrder.text(b)) < 0)
          .isEqualTo(SerialOrder.isBefore(a, b));
      assertThat(SerialOrder.parse(SerialOrder.text(a))).isEqualTo(a);
    }
  }

  private static Position position(Random random) {
    long counter = random.nextLong() >>> random.nextInt(64);
    return Position.newBuilder().setTerm(random.nextInt(20)).setCounter(counter).build();
  }
}
