package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Status;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MigratedPeeksTest {
  private final Versions versions;

  MigratedPeeksTest(@TempDir Path folder) {
    versions = new Versions(folder);
  }

  @Test
  void theNewCodeSeesWhatTheOldSawAndThenPeeksAnew() {
    start("return hold(flow, flow.peek(A).get().text())[[| + flow.peek(A).get().text()]];");
    versions.take("a");
    versions.put("a", "{'text': 'new'}");

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(versions.finish()).isEqualTo("oldnew");
  }

  @Test
  void aPeekThatFollowsARecordedAnswerIsMadeOnceTheWorkflowRuns() {
    start("hold(flow, 0); return [[\"\"|flow.peek(A).get().text()]];");
    versions.cluster.<Status>done(then -> versions.cluster.lane().clientService().pause("w", then));
    versions.post("{}");

    assertThat(versions.migrate(false)).isEmpty();
    versions.cluster.<Status>done(
        then -> versions.cluster.lane().clientService().resume("w", then));
    assertThat(versions.cluster.result("w")).isEqualTo("old");
  }

  @Test
  void codeThatPeeksElsewhereIsRefused() {
    start("return hold(flow, \"\" + flow.peek([[A|B]]));");

    assertThat(versions.migrate(false)).contains("peek(a)", "peek(b)");
  }

  @Test
  void codeWhoseRecordThePeekedTupleDoesNotFitIsRefused() {
    versions.members =
        "record Row(String text) { Row { [[|if (text.equals(\"old\")) throw new IllegalArgumentException();]] } }";
    start("return hold(flow, \"\" + flow.peek(Channels.named(\"a\", Row.class).at(\"\")));");

    assertThat(versions.migrate(false)).contains("does not fit its record");
  }

  @Test
  void soIsCodeWhosePatternItDoesNotMatch() {
    peekAtGoodLots("[[GOOD, POOR|POOR, GOOD]]", "POOR");

    assertThat(versions.migrate(true)).contains("does not match the new code's pattern");
  }

  @Test
  void anAbsenceThatTheNewPatternMightNotSeeNeedsRepeats() {
    peekAtGoodLots("POOR, GOOD[[|, BEST]]", "POOR");

    assertThat(versions.migrate(false)).contains("might have seen a tuple");
    assertThat(versions.migrate(true)).isEmpty();
  }

  @Test
  void aTupleThatBothPatternsMatchIsKept() {
    peekAtGoodLots("POOR, GOOD[[|, BEST]]", "GOOD");

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(versions.finish()).contains("GOOD");
  }

  private void peekAtGoodLots(String grades, String stored) {
    versions.members = "enum Grade { %s } record Lot(Grade grade) {}".formatted(grades);
    versions.put("lots", "{'grade': '%s'}".formatted(stored));
    start(
        """
        var lots = Channels.named("lots", Lot.class).at("");
        return hold(flow, "" + flow.peek(lots.where(Lot::grade, Is.atLeast(Grade.GOOD))));
        """);
  }

  private void start(String body) {
    versions.put("a", "{'text': 'old'}");
    versions.start(body);
  }
}
