package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.memory.MemoryDisk.Image;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A majority is stopped cleanly, and only some return, on machines without their marks. */
class EvictionTest {
  private Script s = new Script(3, Settings.TINY);

  @AfterEach
  void nothingWasLost() {
    assertThat(s.failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"C,B", "B,A", "A,B"})
  void eitherOfTwoMayReturnFirstHoweverCloseTheirStopsWere(String first, String second) {
    for (long gapMillis : new long[] {0, 1, 2, 50, 700, 5000}) {
      for (String returning : Script.names(first + second)) {
        s = new Script(3, Settings.TINY);
        s.keepWriting(3);
        s.server(first).stopCleanly(MemoryDisk::crash);
        s.runFor(gapMillis);
        s.stopCleanly(s.server(second));
        s.runFor(2000);
        bringBack(returning);
        assertThat(s.writeOn("ABC")).as("%s after %d ms", returning, gapMillis).isTrue();
        assertThat(s.failures).isEmpty();
      }
    }
  }

  @Test
  void twoAreAwayAtEveryStepOfARollingEviction() {
    s.stopCleanly(s.c);
    for (String pair : new String[] {"BC", "AB", "CA", "BC", "CB"}) {
      s.stopCleanly(s.server(pair.substring(0, 1)));
      bringBack(pair.substring(1));
      assertThat(s.writeOn("ABC")).as("stop and return of %s", pair).isTrue();
    }
  }

  @Test
  void theFirstMayEvenHaveLostItsDisk() {
    s.c.stop(MemoryDisk::crash);
    s.write(s.a);
    s.stopCleanly(s.b);
    s.a.restart(MemoryDisk::crash);
    s.c.replaceMachine(Image.EMPTY);
    assertThat(s.writeOn("AC")).isTrue();

    bringBack("B");
    s.expectWhole("ABC");
  }

  @ParameterizedTest
  @CsvSource({"A,A", "A,C", "B,B", "B,C"})
  void eitherMayReturnAfterOneOfTwoSurvivorsHasStoppedToo(String stopping, String returning) {
    s.stopCleanly(s.c);
    s.noteDown(s.a, s.c);
    s.stopCleanly(s.server(stopping));
    bringBack(returning);
    assertThat(s.writeOn("ABC")).isTrue();
  }

  @Test
  void ofFiveTheFirstOfThreeMayReturn() {
    s = new Script(5, Settings.TINY);
    stopInTurn("EDA");
    bringBack("E");
    assertThat(s.writeOn("BCE")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3,AB", "3,AC", "3,BC", "5,ABC", "5,CDE"})
  void withAStoreAnyMajorityGoesOnAfterAllHaveStopped(int size, String majority) {
    s = new Script(size, Settings.TINY);
    s.keepWriting(10);
    s.servers.forEach(server -> server.stopCleanly(MemoryDisk::crash));
    s.runFor(4000);
    bringBack(majority);
    assertThat(s.writeOn(majority)).as("after they stopped at once").isTrue();

    stopInTurn(majority);
    String other = size == 3 ? "BC" : "ADE";
    bringBack(other);
    assertThat(s.writeOn(other)).as("after they stopped in turn").isTrue();
  }

  @Test
  void thatIncludesAVoterThatHadBeenLeftOut() {
    s.stopCleanly(s.c);
    s.noteDown(s.a, s.c);
    s.a.stopCleanly(MemoryDisk::crash);
    s.stopCleanly(s.b);
    s.runFor(3000);
    bringBack("BC");
    assertThat(s.writeOn("BC")).isTrue();
  }

  /** The failed request reaches the store after a second attempt has left its token there. */
  @Test
  void anAttemptThatWasGivenUpDoesNotReplaceALaterToken() {
    s.c.stop(MemoryDisk::wipe);
    s.store.lateRequests = 1;
    s.stopCleanly(s.b);
    s.runFor(10_000);

    bringBack("B");
    assertThat(s.writeOn("AB")).isTrue();
  }

  @Test
  void aStoreNeedsNoRightToList() {
    s.store.hidesAbsence = true;
    bringBack("ABC");
    assertThat(s.writeOn("ABC")).as("after a power cut of all").isTrue();

    stopInTurn("ABC");
    bringBack("AB");
    assertThat(s.writeOn("AB")).as("after all were evicted").isTrue();
  }

  @Test
  void aStopLeavesNoTokenInABareMountPoint() {
    s.c.stop(MemoryDisk::wipe);
    s.store.mounted = false;
    s.stopCleanly(s.b);
    s.store.mounted = true;

    s.b.start(false);
    assertThat(s.writeOn("AB")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"C,B,20", "A,B,20", "B,A,20", "C,B,900", "A,C,900"})
  void theStoreSpeaksForOneThatHasStopped(String crashing, String stopping, int delayMillis) {
    s.keepWriting(10);
    s.store.maxDelayMillis = delayMillis;
    s.server(crashing).stop(MemoryDisk::cutPower);
    stopInTurn(stopping);
    bringBack(crashing);
    s.runFor(10_000);
    assertThat(s.writeOn("ABC")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3,C,AB", "5,DE,ABC"})
  void itAlsoDoesThroughLaterPowerCutsAndLostDisks(int size, String stopping, String staying) {
    s = new Script(size, Settings.TINY);
    stopInTurn(stopping);
    for (String name : Script.names(staying)) {
      s.server(name).restart(MemoryDisk::cutPower);
      assertThat(s.writeOn(staying)).as("after %s's power cut", name).isTrue();
      s.server(name).replaceMachine(Image.EMPTY);
      assertThat(s.writeOn(staying)).as("after %s lost its disk", name).isTrue();
    }
  }

  @Test
  void itElectsNobodyWhoLacksWhatTheStoppedOneHad() {
    s.connect("AB");
    assertThat(s.write(s.a)).isTrue();
    s.b.stop(MemoryDisk::wipe);
    s.stopCleanly(s.a);
    s.connectAll();
    s.b.start(false);
    assertThat(s.writeOn("BC")).isFalse();

    bringBack("A");
    s.expectWhole("ABC");
  }

  @Test
  void itsVoteEndsWithTheToken() {
    s.stopCleanly(s.b);
    s.c.restart(MemoryDisk::cutPower);
    assertThat(s.writeOn("AC")).isTrue();
    s.connect("BC");
    bringBack("B");
    assertThat(s.writeOn("BC")).isTrue();

    s.connect("AC");
    s.c.restart(MemoryDisk::wipe);
    assertThat(s.writeOn("AC")).isFalse();
  }

  @Test
  void aTokenInTheStoreProvesOnlyOneStart() {
    s.connect("AB");
    s.stopCleanly(s.b);
    Image stopped = s.b.disk.image();
    bringBack("B");
    assertThat(s.writeOn("AB")).isTrue();
    s.runFor(60_000);

    s.connect("BC");
    s.b.replaceMachine(stopped);
    assertThat(s.writeOn("BC")).isFalse();
    assertThat(s.b.report().waitingFor()).contains("token store (it does not have that token)");

    s.connectAll();
    s.expectWhole("ABC");
  }

  @Test
  void aRedemptionWhoseAnswerIsLostIsRepeated() {
    stopInTurn("ABC");
    s.store.losesAnswers = true;
    bringBack("AB");
    assertThat(s.writeOn("AB")).isFalse();

    s.store.losesAnswers = false;
    assertThat(s.writeOn("AB")).isTrue();
  }

  @Test
  void peersDoWhatAStoreThatIsAwayCannot() {
    stopInTurn("ABC");
    s.store.reachable = false;
    bringBack("ABC");
    assertThat(s.runUntil(s::awaitsTheLastMove, 8000)).isTrue();
    s.store.tellsOfMoves = true;
    s.expectWhole("ABC");

    s.store.tellsOfMoves = false;
    stopInTurn("CB");
    s.c.start(false);
    assertThat(s.writeOn("AC")).as("with the mark that its stop has kept").isTrue();
  }

  private void stopInTurn(String names) {
    Script.names(names).forEach(name -> s.stopCleanly(s.server(name)));
  }

  private void bringBack(String names) {
    Script.names(names).forEach(name -> s.server(name).restart(MemoryDisk::cutPower));
  }
}
