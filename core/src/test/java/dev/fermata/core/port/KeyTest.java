package dev.fermata.core.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyTest {
  private static final Key TABLE = Key.of(7);

  @Test
  void keysSortAsTheirPartsAndComeApartAgain() {
    var random = new Random(1);
    for (int i = 0; i < 10_000; i++) {
      var a = awkwardBytes(random);
      var b = awkwardBytes(random);
      long number = random.nextLong();
      var key = TABLE.and(a).and(number).bytes();

      assertThat(Arrays.compareUnsigned(key, TABLE.and(b).bytes()) < 0)
          .isEqualTo(Arrays.compareUnsigned(a, b) < 0);
      assertThat(Arrays.compareUnsigned(key, TABLE.and(b).end()) < 0)
          .isEqualTo(Arrays.compareUnsigned(a, b) <= 0);
      var rest = TABLE.partsAfter(key);
      assertThat(rest.part()).isEqualTo(a);
      assertThat(rest.number()).isEqualTo(number);
    }
  }

  private static byte[] awkwardBytes(Random random) {
    var bytes = new byte[random.nextInt(4)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) random.nextInt(-1, 3);
    }
    return bytes;
  }
}
