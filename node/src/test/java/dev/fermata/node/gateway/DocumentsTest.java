package dev.fermata.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots.Reading;
import dev.fermata.core.tuple.Json;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DocumentsTest {
  /** It takes under a second, and many minutes if each row is compared with all before it. */
  @Test
  void aResultOfAnySizeIsInItsStatusAsItIs() {
    for (int size : new int[] {0, 5_000}) {
      var result = ByteString.copyFromUtf8('"' + "é🎵".repeat(size) + '"');
      var status = Status.newBuilder().setEnding(Ending.newBuilder().setResult(result)).build();

      assertThat(Json.parse(Documents.status(status)).at(List.of("result")))
          .isEqualTo(Json.parse(result));
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void rowsWithEqualHashesDoNotHangALane() {
    var rows = IntStream.range(0, 1 << 17).mapToObj(DocumentsTest::collidingRow).toList();
    assertThat(rows.getFirst().getTuple()).hasSameHashCodeAs(rows.getLast().getTuple());

    var page = Documents.reading(new Reading(Position.getDefaultInstance(), List.of(rows), null));
    assertThat(page.toStringUtf8().split("\"count\":1}", -1).length).isEqualTo(rows.size() + 1);
  }

  private static Row collidingRow(int number) {
    var tuple = new StringBuilder("{\"text\":\"");
    for (int bit = 0; bit < 17; bit++) {
      tuple.append((number >> bit & 1) == 0 ? "Aa" : "BB");
    }
    var json = ByteString.copyFromUtf8(tuple + "\"}");
    return Row.newBuilder().setKey("k").setTuple(json).setCount(1).build();
  }
}
