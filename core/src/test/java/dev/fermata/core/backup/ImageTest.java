package dev.fermata.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Store;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ImageTest {
  private static final HexFormat HEX = HexFormat.of();

  @Test
  void anImageStaysAsItWasWhateverIsWrittenBetweenItsPieces() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      var store = new Sorted();
      scribble(store, random, 60);
      var expected = new TreeMap<String, String>();
      store.map.forEach((key, value) -> expected.put(HEX.formatHex(key), HEX.formatHex(value)));

      var image = new Image(store);
      var seen = new TreeMap<String, String>();
      for (int piece = 0; !image.isRead(); piece++) {
        for (int write = 0; write < 5 && piece < 50; write++) {
          var key = key(random);
          image.preserve(key);
          change(store, key, random);
        }
        for (var entry : image.next(1 + random.nextInt(400))) {
          var key = HEX.formatHex(entry.getKey().toByteArray());
          assertThat(seen.put(key, HEX.formatHex(entry.getValue().toByteArray()))).isNull();
        }
      }
      assertThat(seen).as("seed %d", seed).isEqualTo(expected);
      assertThat(image.bytes()).isZero();
    }
  }

  private static void scribble(Store store, Random random, int writes) {
    for (int write = 0; write < writes; write++) {
      change(store, key(random), random);
    }
  }

  private static void change(Store store, byte[] key, Random random) {
    if (random.nextBoolean()) {
      store.delete(key);
    } else {
      store.put(key, new byte[] {(byte) random.nextInt()});
    }
  }

  /** Few enough that they collide, and some begin with others. */
  private static byte[] key(Random random) {
    var key = new byte[] {(byte) (0x10 + random.nextInt(8)), (byte) (random.nextInt(4) - 1), 0};
    return Arrays.copyOf(key, 1 + random.nextInt(3));
  }

  private static final class Sorted implements Store {
    final TreeMap<byte[], byte[]> map = new TreeMap<>(Arrays::compareUnsigned);

    @Override
    public byte @Nullable [] get(byte[] key) {
      return map.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      map.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      map.remove(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
      var _ =
          map.subMap(from, to).entrySet().stream()
              .allMatch(it -> visitor.visit(it.getKey(), it.getValue()));
    }
  }
}
