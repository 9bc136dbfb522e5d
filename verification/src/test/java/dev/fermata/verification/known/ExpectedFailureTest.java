package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @Test
  @KnownBug(number = 0, failsWith = "its own reason")
  void theBugsOwnFailurePasses() {
    fail("for its own reason");
  }

  @Test
  void anyOtherFailureFails() {
    assertThatThrownBy(() -> judge("theBugsOwnFailurePasses", () -> fail("something else")))
        .hasMessage("something else");
  }

  @Test
  void aTestThatPassesAsksForItsMarkToBeRemoved() {
    assertThatThrownBy(() -> judge("theBugsOwnFailurePasses", () -> {}))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("remove @KnownBug");
  }

  @Test
  void aBugThatDependsOnTimingAndDoesNotShowIsSkipped() {
    assertThatThrownBy(() -> judge("sometimes", () -> {})).isInstanceOf(TestAbortedException.class);
  }

  @Test
  @Assumption(that = "Nothing", failsWith = "its own reason")
  void theFailureThatAnAssumptionRulesOutPasses() {
    fail("for its own reason");
  }

  @Test
  void anAssumptionThatIsNotNeededAsksToBeRemoved() throws NoSuchMethodException {
    var marked = getClass().getDeclaredMethod("theFailureThatAnAssumptionRulesOutPasses");
    assertThatThrownBy(
            () -> ExpectedFailure.judge(marked.getAnnotation(Assumption.class), () -> {}))
        .hasMessageContaining("remove @Assumption");
  }

  @KnownBug(number = 0, failsWith = "its own reason", always = false)
  void sometimes() {}

  private void judge(String marked, Executable test) throws Throwable {
    ExpectedFailure.judge(getClass().getDeclaredMethod(marked).getAnnotation(KnownBug.class), test);
  }
}
