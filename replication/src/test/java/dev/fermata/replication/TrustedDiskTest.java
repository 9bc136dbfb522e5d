package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.memory.MemoryDisk.Image;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** B has left a stop token. Its disk is current, and is trusted while the token store is away. */
class TrustedDiskTest {
  private Script s = new Script(3, Settings.TINY);

  @AfterEach
  void nothingWasLost() {
    assertThat(s.failures).isEmpty();
  }

  @Test
  void itDoesNotCountBesideItsProxy() {
    leaveTokenAndLoseTheStore();
    rebootAndTrust(s.b);
    proxyMeetsABlankDisk();
  }

  @Test
  void norAfterAnAdmissionThatWasCutShort() {
    s = new Script(5, Settings.TINY);
    s.connect("AB");
    s.stopCleanly(s.b);
    boolean[] numbered = {false};
    s.links =
        (from, to, sent) -> {
          numbered[0] |= sent.hasAdmit();
          return from != s.a && to != s.a && !(numbered[0] && (from == s.e || to == s.e));
        };
    s.runFor(5000);
    s.store.reachable = false;
    s.b.start(false);
    assertThat(s.runUntil(() -> numbered[0], 5000)).isTrue();
    s.runFor(100);
    s.b.hashMachine.log.trustDisk();
    s.writeOn("BCD");

    s.b.stop(MemoryDisk::crash);
    s.store.reachable = true;
    s.connect("ACE");
    s.c.restart(MemoryDisk::wipe);
    assertThat(s.writeOn("ACE")).isTrue();
  }

  @Test
  void norWhileACopyOfItCouldRedeemItsTokenInTheStore() {
    s.stopCleanly(s.b);
    Image stopped = s.b.disk.image();
    s.store.reachable = false;
    s.connect("BC");
    rebootAndTrust(s.b);
    s.writeOn("BC");
    assertThat(s.b.report().waitingFor()).contains("its disk is trusted", "store must give up");
    s.store.reachable = true;
    assertThat(s.writeOn("BC")).isTrue();

    s.connect("AB");
    s.b.replaceMachine(stopped);
    assertThat(s.writeOn("AB")).isFalse();
  }

  @Test
  void itLeadsBlankNodesIfBothOthersAreGoneForGood() {
    leaveTokenAndLoseTheStore();
    rebootAndTrust(s.b);
    s.a.replaceMachine(Image.EMPTY);
    s.c.replaceMachine(Image.EMPTY);
    s.connectAll();
    assertThat(s.writeOn("ABC")).isTrue();
  }

  private void leaveTokenAndLoseTheStore() {
    s.connect("AB");
    s.stopCleanly(s.b);
    s.connect("BC");
    s.store.reachable = false;
  }

  private void rebootAndTrust(Server server) {
    server.restart(MemoryDisk::cutPower);
    s.runFor(100);
    server.hashMachine.log.trustDisk();
  }

  private void proxyMeetsABlankDisk() {
    s.writeOn("BC");
    s.b.slowness = Server.FROZEN;
    s.store.reachable = true;
    s.connect("AC");
    s.c.restart(MemoryDisk::wipe);
    s.writeOn("AC");
    s.b.slowness = 1;
    s.connectAll();
    s.expectWhole("ABC");
  }
}
