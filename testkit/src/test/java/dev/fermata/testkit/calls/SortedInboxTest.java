package dev.fermata.testkit.calls;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.cluster.Admin;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Browsed;
import dev.fermata.core.schema.InspectRequest;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Labels;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Encoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The lists that homes keep sorted, and the times that lists show. */
class SortedInboxTest {
  private static final List<String> CLERKS = List.of("dana", "eli");

  private final Random random = new Random(1);
  private ScriptedCluster cluster = new ScriptedCluster(2);
  private int ids;

  @BeforeEach
  void deploy() {
    var jar = Program.pack(List.of(Cases.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
  }

  @Test
  void aPageReadsWhatItHoldsAndNotTheInbox() {
    for (int i = 0; i < 1_200; i++) {
      open(List.of(new Cases.Stop("dana", i)), 600);
    }
    cluster.pass(ofSeconds(30));
    var inbox = inboxOf("dana").setOrderLabel("due").setLimit(10);
    var second = inbox.setAfter(page(inbox).next());
    open(List.of(new Cases.Stop("dana", 12)), 600);
    cluster.pass(ofSeconds(30));

    long before = cluster.reads;
    var page = page(second);
    assertThat(cluster.reads - before).isLessThan(100);
    assertThat(page.count()).hasValue(1_201);
    assertThat(page.workflows()).map(SortedInboxTest::dueOf).startsWith(10, 11, 12, 12, 13);
  }

  @Test
  void oneNamespacesListsTakeNoPlaceFromAnothers() {
    for (int i = 0; i < 2_500; i++) {
      open(List.of(new Cases.Stop("dana", i)), 600);
    }
    cluster.pass(ofSeconds(30));
    for (int since = 1; since <= 17; since++) {
      var browse = Browse.newBuilder().setCounted(true).setLimit(1).setSinceWallMillis(since);
      assertThat(firstSliceOf(browse).getGathering()).isTrue();
    }

    var other = Browse.newBuilder().setCounted(true).setLimit(1).setNamespace("other");
    assertThat(firstSliceOf(other).hasCount()).isTrue();
  }

  private Browsed firstSliceOf(Browse.Builder browse) {
    var request = Request.newBuilder().setInspect(InspectRequest.newBuilder().setBrowse(browse));
    Response response =
        cluster.scheduler.await(
            1_000,
            then -> cluster.lane().router().ask(Groups.ofShard(0), request.build(), 0, then));
    return response.getInspect().getBrowsed();
  }

  /** Cases move on, end and are purged every minute, and are compared well before the next. */
  @Test
  void theyAgreeWithPlainListsThroughChangesFailoversSplitsAndRestores() {
    long began = cluster.scheduler.millis();
    for (int minute = 1; minute <= 12; minute++) {
      for (int i = 0; i < 15; i++) {
        var stops =
            Stream.generate(
                () -> new Cases.Stop(CLERKS.get(random.nextInt(2)), random.nextInt(20)));
        open(stops.limit(random.nextInt(1, 6)).toList(), 1);
      }
      cluster.<Status>done(then -> cluster.lane().clientService().cancel("case-" + ids, then));
      cluster.pass(Duration.ofMillis(50));
      compareAll();
      cluster.pass(ofSeconds(5));
      switch (minute) {
        case 3 -> cluster.failOver();
        case 5, 9 -> split(minute / 2 + 1);
        case 7 -> cluster = Backups.restore(cluster, Duration.ZERO, true, _ -> {});
        default -> {}
      }
      compareAll();
      cluster.scheduler.runFor(began + 60_000L * minute + 2_000 - cluster.scheduler.millis());
    }
  }

  @Test
  void anEndedWorkflowSaysHowLongItTook() {
    open(List.of(new Cases.Stop("dana", 1)), 1);
    open(List.of(new Cases.Stop("dana", 1)), 9);
    cluster.pass(ofSeconds(62));
    assertThat(cluster.status("case-2").hasTookMillis()).isFalse();
    cluster.<Status>done(then -> cluster.lane().clientService().cancel("case-2", then));
    cluster.failOver();

    assertThat(cluster.status("case-1").getTookMillis()).isBetween(60_000L, 61_000L);
    assertThat(cluster.status("case-2").getTookMillis()).isBetween(62_000L, 63_000L);
  }

  private void compareAll() {
    var ended = Browse.newBuilder().setState(Browse.State.COMMITTED).setNewestFirst(true);
    var byPrefix = Browse.newBuilder().setState(Browse.State.RUNNING).setPrefix("case-1");
    for (var list : List.of(inboxOf("dana"), inboxOf("eli"), ended, byPrefix)) {
      var plain = all(list.clone(), -1);
      assertThat(all(list.clone().setCounted(true), plain.size())).isEqualTo(plain);
      for (int sign : List.of(1, -1)) {
        var order =
            Comparator.comparing((Status it) -> sign * dueOf(it))
                .thenComparing(Status::getWorkflow);
        assertThat(all(list.clone().setOrderLabel("due").setDescending(sign < 0), plain.size()))
            .isEqualTo(plain.stream().sorted(order).toList());
      }
    }
  }

  /**
   * @param count what each page must give as the count, or -1 for none
   */
  private List<Status> all(Browse.Builder list, long count) {
    var all = new ArrayList<Status>();
    for (var after = ""; after != null; ) {
      var page = page(list.setLimit(7).setAfter(after));
      assertThat(page.count().orElse(-1)).isEqualTo(count);
      all.addAll(page.workflows());
      after = page.next();
    }
    return all;
  }

  private Page page(Browse.Builder list) {
    return cluster.done(then -> cluster.lane().inspector().list(list.build(), then));
  }

  private void split(int shards) {
    while (cluster.<Integer>done(then -> cluster.lane().admin().reshard(shards, then)) < shards) {
      cluster.pass(Duration.ofMillis(100));
    }
  }

  private void open(List<Cases.Stop> stops, int minutes) {
    var input = Encoder.encode(new Cases.Route(stops, minutes));
    var id = "case-" + ++ids;
    cluster.<Status>done(then -> cluster.lane().clientService().start(id, "open", input, "", then));
  }

  private static Browse.Builder inboxOf(String clerk) {
    var running = Browse.newBuilder().setState(Browse.State.RUNNING).setNewestFirst(true);
    return running.addLabels(Labels.of("clerk", clerk));
  }

  private static int dueOf(Status status) {
    return Integer.parseInt(
        Labels.byName(status.getReport().getLabelsList()).get("due").getFirst());
  }
}
