package dev.fermata.testkit.patches;

import static dev.fermata.testkit.patches.Purchases.DAY;
import static dev.fermata.testkit.patches.Purchases.POLICY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.patches.Purchases.Text;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "with checkpoints and failovers: {0}")
@ValueSource(booleans = {false, true})
class PatchesTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final boolean rough;
  private final TestCluster cluster;
  private final Stub<Text, Text> mail;

  PatchesTest(boolean rough) {
    this.rough = rough;
    cluster = rough ? TestCluster.resumingAtEveryWait(First.class) : TestCluster.of(First.class);
    mail = cluster.stub(Purchases.MAIL, Text.class).answer(it -> it);
    cluster.put(POLICY, new Text("old"));
  }

  @Test
  void aNewWorkflowGetsEveryPatch() {
    cluster.redeploy(Third.class);

    assertThat(approve(start("approves"))).isEqualTo("taxed v3");
    assertThat(mails()).containsExactly("screen", "approve", "receipt");
  }

  @Test
  void aParkedOneGetsOnlyThoseThatItHasYetToPass() {
    var run = start("approves");
    moveTo(Third.class, run);

    assertThat(approve(run)).isEqualTo("v3");
    assertThat(mails()).containsExactly("aprove", "receipt");
    run.recording().replaysWith(Third.class);
  }

  @Test
  void aLaterMigrationChangesNoAnswer() {
    var old = start("approves");
    moveTo(Second.class, old);
    var young = start("approves");
    moveTo(Third.class, old);
    young.migrate();

    assertThat(approve(old)).isEqualTo("v3");
    assertThat(approve(young)).isEqualTo("taxed v3");
    assertThat(mails()).containsExactly("aprove", "screen", "aprove", "receipt", "receipt");
  }

  @Test
  void aLoopGetsThePatchFromItsNextRoundOn() {
    var run = start("reminds");
    skip(DAY);
    moveTo(Second.class, run);

    assertThat(run.result(String.class)).isEqualTo("v2");
    assertThat(mails()).containsExactly("teh 0", "teh 1", "the 2", "the 3");
  }

  @Test
  void aRewindAfterTheMigrationChangesNoAnswer() {
    var run = start("reminds");
    skip(DAY);
    moveTo(Second.class, run);
    skip(DAY);
    changeThePolicy();

    assertThat(run.result(String.class)).isEqualTo("v2");
    assertThat(run.status().getRewinds()).isPositive();
    assertThat(mails()).containsExactly("teh 0", "teh 1", "the 2", "the 3");
  }

  @Test
  void aRetryThatOwesOldDeedsMakesThemInTheOldWords() {
    var run = start("reminds");
    skip(DAY.multipliedBy(2));
    changeThePolicy();
    skip(DAY);
    assertThat(run.status().getRewinds()).isPositive();
    moveTo(Second.class, run);
    moveTo(Third.class, run);

    assertThat(run.result(String.class)).isEqualTo("v3");
    assertThat(mails()).containsExactly("teh 0", "teh 1", "teh 2", "the 3");
  }

  @Test
  void soDoesOneWhoseOldCodeHadThePatch() {
    cluster.redeploy(Second.class);
    var run = start("reminds");
    skip(DAY.multipliedBy(2));
    changeThePolicy();
    skip(DAY);
    moveTo(Third.class, run);

    assertThat(run.result(String.class)).isEqualTo("v3");
    assertThat(mails()).containsExactly("the 0", "the 1", "the 2", "the 3");
  }

  @Test
  void placesThatItPassesAfterARollbackCountToo() {
    var run = start("reminds");
    moveTo(Second.class, run);
    moveTo(First.class, run);
    skip(DAY);
    moveTo(Second.class, run);

    assertThat(run.result(String.class)).isEqualTo("v2");
    assertThat(mails()).containsExactly("teh 0", "teh 1", "the 2", "the 3");
  }

  @Test
  void anAnswerOutlastsAProgramThatLacksThePatch() {
    var run = start("adds");
    moveTo(Second.class, run);
    skip(DAY);
    moveTo(Third.class, run);
    skip(DAY);
    moveTo(Second.class, run);
    skip(DAY);
    moveTo(First.class, run);
    moveTo(Second.class, run);

    assertThat(run.result(String.class)).isEqualTo("fTfTT v2");
  }

  @Test
  void oneThatStartedWithThePatchKeepsItOnItsWayBack() {
    cluster.redeploy(Second.class);
    var run = start("adds");
    moveTo(Third.class, run);
    moveTo(Second.class, run);

    assertThat(run.result(String.class)).isEqualTo("TTTTT v2");
  }

  @Test
  void oneThatHasTakenTheNewSideCannotGoBack() {
    cluster.redeploy(Second.class);
    var run = start("approves");

    assertThatThrownBy(() -> moveTo(First.class, run)).hasMessageContaining("REFUSED");
  }

  @Test
  void oneThatHasFailedOnTheOldSideGetsTheNew() {
    var run = start("fails");
    assertThat(run.paused().getReason()).isEqualTo("failed");
    moveTo(Second.class, run);

    assertThat(run.result(String.class)).isEqualTo("0 v2");
  }

  @Test
  void anOldRecordingReplaysWithThePatches() {
    start("approves").recording().replaysWith(Third.class);
  }

  @Test
  void theNamesAreLimited() {
    cluster.redeploy(Second.class);

    assertThat(start("256").result(String.class)).isEqualTo("v2");
    assertThat(start("257").paused().getDetail()).contains("256 names of patches");
  }

  private Run start(String how) {
    var run = cluster.start("purchase", new Text(how));
    skip(MINUTE);
    return run;
  }

  private void moveTo(Class<?> version, Run run) {
    cluster.redeploy(version);
    run.migrate();
    skip(MINUTE);
  }

  private String approve(Run run) {
    run.send(Purchases.DECIDE, "yes", new Text("yes"));
    return run.result(String.class);
  }

  private void changeThePolicy() {
    cluster.put(POLICY, new Text("new"));
    cluster.take(POLICY, new Text("old"), 1);
  }

  private List<String> mails() {
    return mail.requests().stream().map(Text::text).toList();
  }

  private void skip(Duration time) {
    cluster.skip(time);
    if (rough) {
      cluster.failOver();
    }
  }
}
