package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.memory.MemoryDisk.Image;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void aDroppedVoterIsTakenBackBeforeAnotherStops(String stopping, String returning) {
    s.stopCleanly(s.c);
    s.dropAbsent(s.a, s.c);
    assertThat(s.a.report().voters()).hasSize(2);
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
    s = Script.withStore(size);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thatIncludesAVoterThatHadBeenDropped(boolean onlyLeftOut) {
    s = Script.withStore(3);
    s.stopCleanly(s.c);
    s.store.reachable = onlyLeftOut;
    if (!onlyLeftOut) {
      s.a.hashMachine.log.moveTo(Script.names("AB")); // As it was dropped before the store was set.
    }
    s.dropAbsent(s.a, s.c);
    assertThat(s.a.report().voters()).hasSize(onlyLeftOut ? 3 : 2);
    s.store.reachable = true;
    s.a.stopCleanly(MemoryDisk::crash);
    s.stopCleanly(s.b);
    s.runFor(3000);
    bringBack("BC");
    assertThat(s.writeOn("BC")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"C,B,20", "A,B,20", "B,A,20", "C,B,900", "A,C,900"})
  void theStoreSpeaksForOneThatHasStopped(String crashing, String stopping, int delayMillis) {
    s = Script.withStore(3);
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
    s = Script.withStore(size);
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
    s = Script.withStore(3);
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
    s = Script.withStore(3);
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
    s = Script.withStore(3);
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
    s = Script.withStore(3);
    stopInTurn("ABC");
    s.store.losesAnswers = true;
    bringBack("AB");
    assertThat(s.writeOn("AB")).isFalse();

    s.store.losesAnswers = false;
    assertThat(s.writeOn("AB")).isTrue();
  }

  @Test
  void peersDoWhatAStoreThatIsAwayCannot() {
    s = Script.withStore(3);
    stopInTurn("ABC");
    s.store.reachable = false;
    bringBack("ABC");
    assertThat(s.runUntil(s::awaitsTheLastMove, 8000)).isTrue();
    s.store.tellsOfMoves = true;
    s.expectWhole("ABC");

    s.store.tellsOfMoves = false;
    stopInTurn("CB");
    bringBack("C");
    assertThat(s.writeOn("AC")).isTrue();
  }

  private void stopInTurn(String names) {
    Script.names(names).forEach(name -> s.stopCleanly(s.server(name)));
  }

  private void bringBack(String names) {
    Script.names(names).forEach(name -> s.server(name).restart(MemoryDisk::cutPower));
  }
}
