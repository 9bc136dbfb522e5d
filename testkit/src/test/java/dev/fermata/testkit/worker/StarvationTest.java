package dev.fermata.testkit.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Slow work ends although others keep changing what it has counted. */
class StarvationTest {
  private static final int APPEND_MILLIS = 150;
  private static final int SALE_PERIOD_MILLIS = 50;

  private final SoloCluster cluster = new SoloCluster(1, 4, _ -> null);
  private int sales;
  private int acknowledged;

  @ParameterizedTest
  @CsvSource({"put,1", "put,4", "return,1", "return,4", "abort,1"})
  void aWorkflowThatNeedsLongerThanATurnEnds(String ending, int shops) {
    var jar = Program.pack(List.of(Tally.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
    cluster.onProposal(
        command -> {
          if (command.toString().contains("\"slow\"")) {
            cluster.scheduler().leap(APPEND_MILLIS);
          }
        });
    keepSelling(shops);

    var clients = cluster.lane().clientService();
    var job = json("{'ending':'%s','shops':%d}".formatted(ending, shops));
    cluster.<Status>done(then -> clients.start("slow", "tally", job, "", then));
    cluster.scheduler().runFor(90_000);

    var status = cluster.<Status>done(then -> clients.status("slow", 0, then));
    assertThat(status.hasEnding()).as("ended after %d rewinds", status.getRewinds()).isTrue();
    assertThat(status.getEnding().getReason()).isEqualTo(ending.equals("abort") ? "counted" : "");
    int before = acknowledged;
    cluster.scheduler().runFor(10 * SALE_PERIOD_MILLIS);
    assertThat(acknowledged).as("it leaves no turn behind").isGreaterThan(before + 8 * shops);
  }

  @Test
  void absentIsRefusedAtOnceOnAChannelThatKeepsGrowing() {
    var sale = json("{'put':[{'channel':'sales','key':'shop-0','tuple':{}}]}");
    var clients = cluster.lane().clientService();
    cluster.<Status>done(then -> clients.transact("first", sale, then));
    var absent = json("{'absent':[{'channel':'sales','key':'shop-0'}]}");
    for (int i = 0; i < 50; i++) {
      var id = "absent-" + i;
      clients.transact("before-" + i, sale, _ -> {});
      var status =
          cluster.<Status>done(
              then -> {
                clients.transact(id, absent, then);
                clients.transact("after-" + id, sale, _ -> {});
              });

      assertThat(status.getEnding().getReason()).isEqualTo("no-match");
      assertThat(status.getRewinds()).isZero();
    }
  }

  private void keepSelling(int shops) {
    for (int shop = 0; shop < shops; shop++) {
      var sale = json("{'put':[{'channel':'sales','key':'shop-%d','tuple':{}}]}".formatted(shop));
      cluster.lane().clientService().transact("sale-" + ++sales, sale, _ -> acknowledged++);
    }
    cluster.scheduler().after(SALE_PERIOD_MILLIS, () -> keepSelling(shops));
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
