package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.inspect.Activity;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.known.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** In each second, 50 jobs arrive on one channel. Packets between nodes take 2 ms. */
class TrickleOfJobsTest {
  private static final int JOBS = 300;
  private static final int WAITERS = 1_500;

  private final Fleet fleet = Fleet.founded(1, 3, 2, 3);

  @BeforeEach
  void deploy() {
    var jar = Program.pack(List.of(Workers.class));
    Region.<Admin.Deployed>valueOf(
        fleet.await(then -> fleet.admin("n1").deploy(jar, Map.of(), then)));
  }

  @Test
  void aJobCausesFewConflictsIfOneTakerIsStartedForIt() {
    assertThatConflictsAreFew(job -> start("takesJob", job));
  }

  @Test
  void alsoIfManyWaitAlready() {
    for (int waiter = 0; waiter < WAITERS; waiter++) {
      start("takesJob", waiter);
      fleet.scheduler.runFor(2);
    }
    assertThatConflictsAreFew(_ -> {});
  }

  /** The new leader of their home tells the channel's shard again what they wait for. */
  @Test
  @KnownBug(number = 3153, failsWith = "conflicts for each job")
  void andIfTheirHomeFailsOver() {
    for (int waiter = 0; waiter < 4 * WAITERS; waiter++) {
      start("takesJob", waiter);
      fleet.scheduler.runFor(1);
    }
    var router = fleet.node("n1").lane(0).router();
    int home = Groups.ofShard(1 - router.shardOf(""));
    var leader = fleet.view().getGroups(home).getPreferredLeader();
    assertThatConflictsAreFew(
        job -> {
          if (job == JOBS / 2) {
            fleet.admin(leader).handOverLeads(() -> {});
          }
        });
  }

  /** Over such links, the hold of some put is always open. */
  @Test
  void takersThatHaveMetConflictsDoNotWaitForThePutsToEnd() {
    fleet.scheduler.runFor(3_000);
    fleet.machines.keySet().forEach(node -> fleet.extraDelayMillis.put(node, 10L));
    int jobs = 500;
    for (int job = 0; job < jobs; job++) {
      start("takesJob", job);
      start("putsJob", job);
      fleet.scheduler.runFor(20);
    }

    assertThat(activity().running()).as("workflows that have not ended").isLessThan(jobs / 5);
  }

  private Activity activity() {
    return Region.valueOf(fleet.await(fleet.node("n1").lane(0).inspector()::activity));
  }

  private void assertThatConflictsAreFew(IntConsumer beforeJob) {
    fleet.scheduler.runFor(5_000);
    fleet.machines.keySet().forEach(node -> fleet.extraDelayMillis.put(node, 2L));

    for (int job = 0; job < JOBS; job++) {
      beforeJob.accept(job);
      start("putsJob", job);
      fleet.scheduler.runFor(20);
    }

    var activity = activity();
    double jobsPerSecond =
        activity.types().stream()
            .filter(it -> it.type().equals("putsJob"))
            .mapToDouble(Activity.Type::endsPerSecond)
            .sum();
    assertThat(jobsPerSecond).isPositive();
    assertThat(activity.conflictsPerSecond() / jobsPerSecond)
        .as("conflicts for each job")
        .isLessThan(2);
  }

  private void start(String type, int number) {
    var input = ByteString.copyFromUtf8("{\"number\":" + number + "}");
    fleet.node("n1").lane(0).clientService().start(type + number, type, input, "", _ -> {});
  }
}
