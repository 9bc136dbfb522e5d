package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.state.ImageConverter;
import dev.fermata.core.home.tables.SuspendedIndex;
import dev.fermata.core.home.tables.SuspendedIndex.Due;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Browsed;
import dev.fermata.core.schema.Forget;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Start;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * A home that puts off the indexing of new workflows behaves like one that indexes them at once.
 */
class DeferredIndexingTest {
  private static final HomeCommand NOTHING =
      HomeCommand.newBuilder().setForget(Forget.getDefaultInstance()).build();

  @Test
  void listsAndTakeoversFindTheSameWorkflows() {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      var eager = new MeasuredHome();
      var calm = new MeasuredHome();
      var restless = new MeasuredHome();
      long time = 0;
      for (int step = 0; step < 150; step++) {
        time += random.nextInt(100);
        var command = any(random, eager);
        eager.home.apply(command.build(), time);
        command.setDeferIndexing(command.hasStart());
        calm.home.apply(command.build(), time);
        restless.home.apply(command.build(), time);
        if (random.nextInt(3) == 0) {
          eager.restart();
          restless.restart();
          assertThat(active(restless)).as("seed %d", seed).isEqualTo(active(eager));
        }
        assertThat(lists(calm)).isEqualTo(lists(eager)).isEqualTo(lists(restless));
      }
      assertThat(restless.contents()).as("seed %d", seed).isEqualTo(calm.contents());
      assertThat(restoredFrom(calm).contents()).as("seed %d", seed).isEqualTo(calm.contents());

      for (int step = 0; step < 10; step++) {
        calm.home.apply(NOTHING, time + 60_000);
      }
      assertThat(calm.contents()).as("all are indexed, seed %d", seed).isEqualTo(eager.contents());
    }
  }

  @Test
  void aShortWorkflowIsOneKeyWhileItRunsAndTheListIsBounded() {
    var replica = new MeasuredHome();
    for (int i = 0; i < 5_000; i++) {
      replica.home.apply(start("w" + i).setDeferIndexing(true).build(), 0);
      if (i == 499) {
        assertThat(replica.contents()).hasSizeLessThan(510);
      }
    }
    replica.restart();
    assertThat(replica.largest).isLessThan(10_000);
    assertThat(active(replica)).hasSize(5_000).doesNotHaveDuplicates();
  }

  @Test
  void aSaveDuringItsCommitDoesNotIndexAWorkflow() {
    var replica = new MeasuredHome();
    replica.home.apply(start("w").setDeferIndexing(true).build(), 0);
    var command = HomeCommand.newBuilder();
    var append = command.getAppendBuilder().setWorkflow("w").setNonce(1);
    append.setRevision(replica.workflow("w").revision()).getAttemptBuilder().setCounter(1);
    replica.home.apply(command.build(), 1);
    replica.restart();
    assertThat(replica.workflow("w").attempt()).isNotNull();
    assertThat(replica.contents()).noneMatch(entry -> entry.matches("(51|5c|79).*"));
  }

  private static HomeCommand.Builder any(Random random, MeasuredHome replica) {
    var id = "w" + random.nextInt(40);
    var workflow = replica.home.workflows.find(id);
    if (workflow == null) {
      return start(id);
    }
    var command = HomeCommand.newBuilder();
    switch (random.nextInt(8)) {
      case 0 -> command.setCancel(id);
      case 1 -> command.getPauseBuilder().setWorkflow(id).getPausedBuilder().setReason("test");
      case 2 -> command.setResume(id);
      default ->
          command
              .getAppendBuilder()
              .setWorkflow(id)
              .setRevision(workflow.revision())
              .setNonce(random.nextLong())
              .setParked(random.nextInt(3) == 0);
    }
    return command;
  }

  private static HomeCommand.Builder start(String id) {
    var start = Start.newBuilder().setWorkflow(id).setWallMillis(id.hashCode() % 7);
    return HomeCommand.newBuilder().setStart(start.setProgram(start.getWorkflowBytes()));
  }

  /** The workflows that a new leader would load, as it reads them in small pages. */
  private static List<Due> active(MeasuredHome replica) {
    var all = new ArrayList<Due>();
    for (var page = List.of(new Due(SuspendedIndex.NOW, "")); !page.isEmpty(); all.addAll(page)) {
      page = replica.home.workflows.due(page.getLast(), SuspendedIndex.NOW + 1, 7 + all.size());
    }
    return all;
  }

  private static List<Browsed> lists(MeasuredHome replica) {
    var all = Browse.newBuilder().setLimit(100).build();
    var running = all.toBuilder().setState(Browse.State.RUNNING).build();
    return List.of(
        replica.home.workflows.browse(all),
        replica.home.workflows.browse(running),
        replica.home.workflows.browse(running.toBuilder().setProgram("7731").build()),
        replica.home.workflows.browse(all.toBuilder().setNewestFirst(true).build()));
  }

  private static MeasuredHome restoredFrom(MeasuredHome source) {
    var copy = new MeasuredHome();
    var converter = new ImageConverter(copy);
    source.entries.forEach(
        (key, value) -> {
          copy.put(key, value);
          converter.written(key, value);
        });
    converter.save();
    copy.home = new Home(copy);
    return copy;
  }
}
