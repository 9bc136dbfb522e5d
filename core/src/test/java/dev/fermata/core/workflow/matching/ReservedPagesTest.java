package dev.fermata.core.workflow.matching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.matching.PageCache.PageWanted;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReservedPagesTest {
  private final OwnChannels channels = new OwnChannels("w", false);

  @Test
  void theReservationsOfAnEarlierPageDoNotHideTheLastCopyOnALaterOne() throws PageWanted {
    var seats = Limits.channel("seats", "hall");
    var second = Patterns.exactly(seats, seat(2, 0, 0).getTuple());
    var take = List.of(new Want(1, Want.Verb.TAKE, Patterns.any(seats), true, 1));
    answer(List.of(new Want(1, Want.Verb.READ, second, true, 1)), seat(2, 4, 3));
    answer(take, seat(1, 1, 1), seat(2, 1, 0));

    assertThat(channels.match(take, Fit.ANY).getPicksList())
        .map(pick -> pick.getTuple())
        .containsExactly(second.getExact());
  }

  private void answer(List<Want> wants, Row... rows) {
    assertThatThrownBy(() -> channels.match(wants, Fit.ANY)).isInstanceOf(PageWanted.class);
    channels.pageCache().found(Found.newBuilder().addAllRows(List.of(rows)).build());
  }

  private static Row seat(int number, long count, long reserved) {
    var tuple = ByteString.copyFromUtf8("{\"n\":" + number + "}");
    return Row.newBuilder().setTuple(tuple).setCount(count).setReserved(reserved).build();
  }
}
