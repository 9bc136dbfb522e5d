package dev.fermata.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The backup's position is 5. */
class LogTailTest {
  private static final String START = "home { start { workflow: 'a' } }";
  private static final String CANCEL = "home { cancel: 'a' }";
  private static final String COMMIT_AT_4 =
      "home { decide { decision { position { counter: 4 } } } }";
  private static final String COMMIT_AT_6 =
      "home { decide { decision { position { counter: 6 } } } }";

  private final LogTail tail = new LogTail();

  @Test
  void afterAHigherPositionOnlyLowerOnesAreKept() throws Exception {
    apply(START, COMMIT_AT_6, START, COMMIT_AT_4);
    assertKept(START, COMMIT_AT_4);
  }

  @Test
  void soItIsOnceTheLeaderKnowsThatThePositionHasBeenGivenOut() throws Exception {
    var early = "home { append { workflow: 'a' } } latest_position { counter: 4 }";
    apply(early, "home { append { workflow: 'b' } } latest_position { counter: 5 }", COMMIT_AT_4);
    assertKept(early, COMMIT_AT_4);
  }

  @Test
  void aBatchOfDecisionsIsSplit() throws Exception {
    apply(
        "space { settle { decisions { position { counter: 6 } } decisions { position { counter: 4 } } } }");
    assertKept("space { settle { decisions { position { counter: 4 } } } }");
  }

  @Test
  void aChildGoesWithTheCommitThatPromisedIt() throws Exception {
    var ofALowerCommit = "home { start { promised_at { counter: 4 } } }";
    apply(
        "home { children_started: 'a' }",
        "home { start { promised_at { counter: 6 } } }",
        ofALowerCommit);
    assertKept(ofALowerCommit);
  }

  @Test
  void aRunIsLeftOutUnlessItsTriggerListedItBelowThePosition() throws Exception {
    var listedBelow = "home { start { workflow: 'a' } listed_at { counter: 4 } }";
    apply(
        listedBelow,
        "home { start { workflow: 'b' } listed_at { counter: 6 } }",
        "home { append { workflow: 'b' } }");
    assertKept(listedBelow);
  }

  @Test
  void aCancelThatPrecededALowerPositionIsKept() throws Exception {
    apply(COMMIT_AT_6, CANCEL, COMMIT_AT_4);
    assertKept(CANCEL, COMMIT_AT_4);
  }

  @Test
  void aCancelThatCameAfterAHigherPositionIsDropped() throws Exception {
    apply(COMMIT_AT_6);
    var tooLate =
        TextFormat.parse("status { ending { position { counter: 6 } } }", HomeResponse.class);
    tail.note(TextFormat.parse(CANCEL, Command.class), tooLate);
    assertKept();
  }

  @Test
  void aCancelThatItsConditionStoppedIsNotReplayedWithoutWhatStoppedIt() throws Exception {
    apply(COMMIT_AT_6, "home { resume: 'a' }");
    var stillRunning = TextFormat.parse("status { workflow: 'a' }", HomeResponse.class);
    var cancel = TextFormat.parse("home { cancel: 'a' if_paused_as: 'failed' }", Command.class);
    tail.note(cancel, stillRunning);

    assertKept();
  }

  @Test
  void anEndingBelowThePositionKeepsTheAppendsThatLedToIt() throws Exception {
    var piece = "home { append { workflow: 'a' } }";
    var ending = "home { append { workflow: 'a' ending { position { counter: 4 } } } }";
    apply(COMMIT_AT_6, piece, "home { append { workflow: 'b' } }");
    var accepted = TextFormat.parse("appended { accepted: true }", HomeResponse.class);
    tail.note(TextFormat.parse(ending, Command.class), accepted);
    assertKept(piece, ending);
  }

  @Test
  void aRefusedEndingIsNotReplayedWithoutWhatRefusedIt() throws Exception {
    apply(
        COMMIT_AT_6,
        "home { pause { workflow: 'a' } }",
        "home { append { workflow: 'a' ending { position { counter: 4 } } } }");
    assertKept();
  }

  private void apply(String... commands) throws Exception {
    for (var command : commands) {
      tail.note(TextFormat.parse(command, Command.class), HomeResponse.getDefaultInstance());
    }
  }

  private void assertKept(String... commands) {
    var printer = TextFormat.printer().emittingSingleLine(true);
    assertThat(tail.below(Position.newBuilder().setCounter(5).build()))
        .map(command -> printer.printToString(command).strip().replace('"', '\''))
        .isEqualTo(List.of(commands));
  }
}
