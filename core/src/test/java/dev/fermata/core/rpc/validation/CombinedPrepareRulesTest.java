package dev.fermata.core.rpc.validation;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.space.leader.Messages;
import dev.fermata.core.tuple.Member;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * A combined prepare whose members do not fit its part would stop every replica that settles it.
 */
class CombinedPrepareRulesTest {
  private static final Prepare SOUND = Member.combine(List.of(member(1), member(2)), 0, 0);

  @Test
  void aSoundOnePasses() {
    assertThatCode(() -> check(SOUND.toBuilder())).doesNotThrowAnyException();
  }

  @Test
  void itsMembersAreOfOneHomeAndInOrder() {
    expectRefusal("out of order", it -> it.getAttemptBuilder().setCounter(2));
    expectRefusal("out of order", it -> it.getMembersBuilder(1).getAttemptBuilder().setCounter(1));
    expectRefusal("out of order", it -> it.getMembersBuilder(1).getAttemptBuilder().setHome(1));
  }

  @Test
  void itsPartHasJustTheirDeltas() {
    expectRefusal("negative", it -> it.getMembersBuilder(0).setDeltas(-1));
    expectRefusal("not that of its members", it -> it.getMembersBuilder(0).setDeltas(2));
    expectRefusal("not that of its members", it -> it.removeMembers(1));
    expectRefusal("not that of its members", it -> it.getPartBuilder().addClaimsBuilder());
  }

  private static void expectRefusal(String why, Consumer<Prepare.Builder> flaw) {
    var flawed = SOUND.toBuilder();
    flaw.accept(flawed);
    assertThatThrownBy(() -> check(flawed)).hasMessageContaining(why);
  }

  private static void check(Prepare.Builder prepare) {
    SpaceRules.check(SpaceRequest.newBuilder().setPrepare(prepare).build(), 2);
  }

  private static Member member(long counter) {
    var attempt = AttemptId.newBuilder().setCounter(counter).build();
    return new Member(attempt, "w" + counter, List.of(Messages.delta("stock/k", "{}", -1)));
  }
}
