package dev.fermata.testkit.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.control.GroupReconciler;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The two rules that keep a leader from adding a deleted replica again. */
class GroupReconcilerTest {
  private static final int GROUP = 1;

  private final ControlHarness stage = new ControlHarness();
  private final ScriptedLog<String, String> log = new ScriptedLog<>();
  private final GroupReconciler reconciler = new GroupReconciler(GROUP, stage.router);

  @BeforeEach
  void electedWithAViewInWhichCIsToJoin() {
    stage.router.see(moving(2, "a", "b", "c"));
    reconciler.watching(new Idle()).lead(7);
    tick();
  }

  @Test
  void itDoesNotMoveByTheViewThatItHadWhenElected() {
    tick();
    assertThat(log.targets).isEmpty();

    stage.answer(0, ControlResponse.newBuilder().setView(moving(5, "a", "b", "d")));
    tick();
    assertThat(log.targets).containsExactly(List.of("a", "b", "d"));
  }

  @Test
  void itReportsAMoveOnlyOnceItKnowsThatItStillLeads() {
    stage.answer(0, ControlResponse.newBuilder());
    log.voters = List.of("c", "b", "a");
    tick();
    assertThat(stage.asked).noneMatch(asked -> asked.request().hasMoved());

    log.confirmations.forEach(Runnable::run);
    stage.runPending();
    assertThat(stage.asked.getLast().request().getMoved().getSince()).isEqualTo(2);
  }

  @Test
  void itReportsAVoterThatIsDownAndWantsBackOneThatAnEarlierReleaseDropped() {
    var voters = List.of("a", "b", "x");
    var view = View.newBuilder().setVersion(9).addGroups(GroupInfo.getDefaultInstance());
    view.addGroups(GroupInfo.newBuilder().addAllWanted(voters).addAllReplicas(voters));
    voters.forEach(id -> view.addNodes(NodeInfo.newBuilder().setId(id).setUp(!id.equals("x"))));
    stage.answer(0, ControlResponse.newBuilder().setView(view));
    tick();
    assertThat(log.down).containsExactly("x");

    log.voters = List.of("a", "b");
    log.targets.clear();
    tick();
    assertThat(log.targets).containsExactly(voters);
  }

  private void tick() {
    reconciler.tick(log, false);
    stage.runPending();
  }

  private static View moving(long version, String... wanted) {
    var group = GroupInfo.newBuilder().addAllWanted(List.of(wanted)).setMoving(true);
    return View.newBuilder()
        .setVersion(version)
        .addGroups(GroupInfo.getDefaultInstance())
        .addGroups(group.setSince(version))
        .build();
  }

  private static final class Idle implements StateMachine<String, String> {
    @Override
    public String apply(String command) {
      return command;
    }

    @Override
    public void save() {}

    @Override
    public void lead(long term) {}

    @Override
    public void follow() {}
  }
}
