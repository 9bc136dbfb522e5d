package dev.fermata.core.workflow.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.matching.PageCache.PageWanted;
import java.util.List;
import org.junit.jupiter.api.Test;

class PagedCountTest {
  /** Otherwise its claim is false each time, though the number of tuples never changes. */
  @Test
  void aTupleThatIsRewrittenBetweenTwoPagesCountsOnce() {
    var channels = new OwnChannels("w", false);
    var accounts = Patterns.any(Limits.channel("accounts", ""));
    var wants = List.of(new Want(1, Want.Verb.COUNT, accounts, true, 0));
    var first = pageOf("{\"ann\":1}").setNext(ByteString.copyFromUtf8("bob"));
    var second = pageOf("{\"bob\":1}", "{\"ann\":2}");
    while (true) {
      try {
        assertThat(channels.match(wants, Fit.ANY).getCount()).isEqualTo(2);
        return;
      } catch (PageWanted _) {
        var find = channels.pageCache().wanted().getFirst();
        var page = find.getAfter().isEmpty() ? first : second;
        assertThat(find.getCountOnly()).as("a request beside the pages").isFalse();
        channels.pageCache().found(page.setTotal(find.getReader().isEmpty() ? 0 : 2).build());
      }
    }
  }

  private static Found.Builder pageOf(String... tuples) {
    var page = Found.newBuilder();
    for (var tuple : tuples) {
      page.addRows(Row.newBuilder().setTuple(ByteString.copyFromUtf8(tuple)).setCount(1));
    }
    return page;
  }
}
