package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Rule;
import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.memory.MemoryDisk.Image;
import dev.fermata.replication.schema.Envelope;
import java.util.ArrayList;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** For each rule, a history that goes wrong without it. Random faults rarely find some of them. */
class RulesTest {
  private record Scenario(
      int size, Consumer<Script> script, String harm, UnaryOperator<Settings> build) {
    Scenario(int size, Consumer<Script> script, String harm) {
      this(size, script, harm, UnaryOperator.identity());
    }

    /** The same on a build from before another rule, which would prevent the harm too. */
    Scenario before(Rule later) {
      return new Scenario(size, script, harm, settings -> settings.without(later));
    }

    Set<String> play(Settings settings) {
      var world = new Script(size, build.apply(settings));
      script.accept(world);
      return world.failures;
    }
  }

  @ParameterizedTest
  @EnumSource(Rule.class)
  void isNeeded(Rule rule) {
    Scenario scenario = scenarioOf(rule);
    assertThat(scenario.play(Settings.TINY)).as("with all rules").isEmpty();
    assertThat(scenario.play(Settings.TINY.without(rule))).as("without it").contains(scenario.harm);
  }

  private static Scenario scenarioOf(Rule rule) {
    return switch (rule) {
      case DISTRUST_DISKS -> new Scenario(3, RulesTest::laggardMeetsEmptyDisk, "lost write");
      case REFUSE_OLD_INCARNATIONS ->
          new Scenario(3, RulesTest::laggardMeetsOldMachine, "lost write");
      case FENCES_REACH_LATER_MEMBERS ->
          new Scenario(3, RulesTest::laterMemberMeetsOldMachine, "lost write")
              .before(Rule.CHANGES_CARRY_FENCES);
      case CANDIDATE_TAKES_AN_INCARNATION ->
          new Scenario(3, RulesTest::copyIsElectedAndOriginalReturns, "lost write");
      case EVEN_UNANIMITY_HEARS_LEAVERS ->
          new Scenario(3, RulesTest::uncommittedRemovalMeetsEmptyDisk, "lost write");
      case TOKEN_REPLACES_MARK ->
          new Scenario(3, RulesTest::stoppedMachineMeetsItsCopy, "lost write");
      case TOKEN_MOVES_ONLY_AFTER_ITS_MARK ->
          new Scenario(3, RulesTest::stopIsKilledBeforeItsMark, "lost write");
      case TOKEN_IS_SPENT -> new Scenario(3, RulesTest::stoppedDiskIsUsedTwice, "lost write");
      case NEW_INCARNATION_DROPS_TOKEN ->
          new Scenario(3, RulesTest::diskIsCopiedDuringItsAdmission, "lost write");
      case PROXY_COMPARES_LOGS -> new Scenario(3, RulesTest::voterLagsBehindAProxy, "lost write");
      case PROXY_IS_FENCED -> new Scenario(5, RulesTest::storeMissesAReturn, "lost write");
      case REDEEMER_FOLLOWS_THE_STORE ->
          new Scenario(3, RulesTest::redeemerMeetsOldMachine, "lost write");
      case ABSENTEES_NEED_TWO_SURVIVORS ->
          new Scenario(5, RulesTest::absenteesMeetOldMachine, "term led twice");
      case TWO_SURVIVORS_STORE_EACH_TERM ->
          new Scenario(3, RulesTest::survivorForgetsAnElectionByProxy, "term led twice");
      case UNPROVEN_VOTES_NEED_UNANIMITY ->
          new Scenario(3, RulesTest::laggardMeetsEmptyDisk, "never whole again");
      case LOST_MAJORITY_WAITS -> new Scenario(3, RulesTest::bothCopiesAreWiped, "lost write");
      case EVEN_UNANIMITY_HEARS_LEARNERS ->
          new Scenario(3, RulesTest::promoterLosesItsDisk, "lost write");
      case FIFTH_VOTER_WAITS_FOR_ALL ->
          new Scenario(3, RulesTest::isolatedVoterMeetsTwoOldDisks, "lost write");
      case RETURNER_REMEMBERS -> new Scenario(3, RulesTest::laggardMeetsReturner, "lost write");
      case UNANIMITY_ASKS_FOR_THE_LAST_MOVE ->
          new Scenario(3, LastMoveTest::formerMembersReturnOnOldDisks, "lost write");
      case PROOF_ASKS_FOR_THE_LAST_MOVE ->
          new Scenario(3, FormerMembersTest::returnWithUnspentTokens, "lost write");
      case PROXY_ASKS_FOR_THE_LAST_MOVE ->
          new Scenario(3, FormerMembersTest::oldMachineMeetsBlankNodeAndProxy, "lost write");
      case TRUST_IS_SPENT ->
          new Scenario(3, RulesTest::bothAreWipedLongAfterADiskWasTrusted, "lost write");
      case UNPROVEN_DOES_NOT_COMMIT ->
          new Scenario(3, RulesTest::deposedLeaderMeetsOldDisk, "lost write");
      case UNPROVEN_DOES_NOT_CONFIRM ->
          new Scenario(3, RulesTest::deposedLeaderMeetsOldDisk, "stale read");

      case ADMISSION_NEEDS_PROVEN_MAJORITY ->
          new Scenario(5, RulesTest::oldMachineMeetsTheOtherTwo, "lost write");
      case FENCED_VOTES_ARE_DISCARDED -> new Scenario(5, RulesTest::forgottenVote, "stale read");
      case CHANGES_CARRY_FENCES ->
          new Scenario(5, RulesTest::oldMachineHearsThatTheGroupShrank, "lost write");
      case VOTE_ONCE -> new Scenario(3, RulesTest::winnerForgetsItsTerm, "term led twice");
      case NEW_TERM_AFTER_ROLLBACK, SKIP_TO_COMMIT_INDEX ->
          new Scenario(3, RulesTest::wipeInIdleGroup, "never whole again");
      case LEADER_NEEDS_PROVEN_MAJORITY ->
          new Scenario(3, RulesTest::bothFollowersReboot, "never whole again");
      case TRUE_MAJORITY_WHEN_EVEN ->
          new Scenario(4, RulesTest::halfCommitsDuringRemoval, "lost write");
      case ONLY_VOTERS_STAND -> new Scenario(4, RulesTest::formerVoterCampaigns, "lost write");
      case LEARNER_YIELDS -> new Scenario(3, RulesTest::learnerHasTheBestLog, "no progress");
      case LEARN_TERM_FROM_PRE_VOTE ->
          new Scenario(3, RulesTest::bestLogHasLowerTerm, "no progress");
      case ROOM_FOR_NEW_TERMS ->
          new Scenario(3, RulesTest::anHourOfTermsWithoutCommits, "no progress");
      case SYNC_BEFORE_REPLY -> new Scenario(3, s -> twoDisksFail(s, s.b, s.c), "ack without sync");
      case LEADER_COUNTS_ONLY_SYNCED ->
          new Scenario(3, s -> twoDisksFail(s, s.a, s.b), "ack without sync");
      case TRIM_ONLY_FLUSHED -> new Scenario(3, RulesTest::allCrashUnderLoad, "never whole again");
      case KEEP_LOG_FOR_COPIES ->
          new Scenario(3, RulesTest::slowCopyUnderLoad, "never whole again");
    };
  }

  /** One follower lags, the other is wiped, and the leader is cut off. Waiting is right. */
  private static void laggardMeetsEmptyDisk(Script s) {
    s.connect("AB");
    s.write(s.a);
    s.connect("BC");
    s.b.restart(MemoryDisk::wipe);
    s.writeOn("BC");
    s.connectAll();
    s.writeOn("ABC");
    s.expectWhole("ABC");
  }

  private static void laggardMeetsOldMachine(Script s) {
    MemoryDisk old = s.b.replaceMachine(Image.EMPTY);
    s.expectWhole("ABC");
    oldMachineReturns(s, old, "C");
  }

  /**
   * C is out of the group while B changes machines. It comes back proven, and needs no admission.
   */
  private static void laterMemberMeetsOldMachine(Script s) {
    s.a.hashMachine.log.moveTo(Script.names("AB"));
    s.expectWhole("AB");
    s.links = (from, _, sent) -> from != s.c || !sent.hasPreVoteRequest();
    MemoryDisk old = s.b.replaceMachine(Image.EMPTY);
    s.expectWhole("AB");
    s.keepMovingTo("ABC");
    s.expectWhole("ABC");
    oldMachineReturns(s, old, "C");
  }

  /** B's disk is copied to a new machine while the others reboot, and that copy wins the vote. */
  private static void copyIsElectedAndOriginalReturns(Script s) {
    s.links = (from, _, sent) -> from == s.b || !sent.hasPreVoteRequest();
    MemoryDisk old = s.b.replaceMachine(s.b.disk.image());
    s.a.restart(MemoryDisk::cutPower);
    s.c.restart(MemoryDisk::cutPower);
    s.expectWhole("ABC");
    s.connect("AB");
    s.write(s.b);
    s.connect("BC");
    s.b.moveTo(old);
    s.writeOn("BC");
  }

  /** A and the new B commit without the laggard, which is then left alone with the old B. */
  private static void oldMachineReturns(Script s, MemoryDisk old, String laggard) {
    s.connect("AB");
    s.writeOn("AB");
    s.connect("B" + laggard);
    s.b.moveTo(old);
    s.writeOn("B" + laggard);
    s.connectAll();
    s.expectWhole("AB" + laggard);
  }

  /** B stops while C is cut off. It goes on with C, and a copy of its stopped disk with A. */
  private static void stoppedMachineMeetsItsCopy(Script s) {
    Image stopped = stopWithoutC(s);
    s.connect("BC");
    s.b.start(false);
    s.writeOn("BC");
    s.connect("AB");
    s.b.replaceMachine(stopped);
    s.writeOn("AB");
  }

  private static void stoppedDiskIsUsedTwice(Script s) {
    Image stopped = stopWithoutC(s);
    s.b.restart(MemoryDisk::cutPower);
    s.writeOn("AB");
    stoppedDiskReturns(s, stopped);
  }

  /** B is admitted in the ordinary way, so its token is never spent. */
  private static void diskIsCopiedDuringItsAdmission(Script s) {
    stopWithoutC(s);
    Image[] numbered = {null};
    s.links =
        (from, _, sent) -> {
          if (from == s.b
              && sent.hasAccepted()
              && sent.getIncarnation() > 0
              && numbered[0] == null) {
            numbered[0] = s.b.disk.image();
          }
          return true;
        };
    s.store.reachable = false;
    s.b.restart(MemoryDisk::cutPower);
    s.expectWhole("ABC");
    s.store.reachable = true;
    stoppedDiskReturns(s, numbered[0]);
  }

  /** The store has A's token, and C lacks what A committed with B. Then B is wiped. */
  private static void voterLagsBehindAProxy(Script s) {
    s.connect("AB");
    s.write(s.a);
    s.b.stop(MemoryDisk::wipe);
    s.connect();
    s.stopCleanly(s.a);
    s.connectAll();
    s.b.start(false);
    s.writeOn("BC");
  }

  /**
   * The store has B's token, and is away while B is admitted and commits with C and D. C is wiped.
   */
  private static void storeMissesAReturn(Script s) {
    s.connect("AB");
    s.stopCleanly(s.b);
    s.connect("BCDE");
    s.store.reachable = false;
    s.b.start(false);
    s.runFor(5000);
    s.connect("BCD");
    s.writeOn("BCD");
    s.store.reachable = true;
    s.connect("ACE");
    s.c.restart(MemoryDisk::wipe);
    s.writeOn("ACE");
  }

  /** C changes machines by the word of B's proxy. B returns, and meets only C's old machine. */
  private static void redeemerMeetsOldMachine(Script s) {
    stopWithoutC(s);
    s.connect("AC");
    MemoryDisk old = s.c.replaceMachine(Image.EMPTY);
    s.writeOn("AC");
    s.connect();
    s.runFor(10);
    s.b.start(false);
    s.runFor(300);
    s.connect("BC");
    s.c.moveTo(old);
    s.writeOn("BC");
  }

  /** A and B's proxy elect a leader with C. A loses its disk, and meets B before its redemption. */
  private static void survivorForgetsAnElectionByProxy(Script s) {
    s.connect("AB");
    s.noteDown(s.a, s.c);
    s.store.stalls = "survivors-";
    s.stopCleanly(s.b);
    s.a.restart(MemoryDisk::crash);
    s.connect("AC");
    s.writeOn("AC");

    s.connect("AB");
    s.a.restart(MemoryDisk::wipe);
    s.runFor(2000);
    s.store.stalls = "node-B";
    s.b.start(false);
    assertThat(s.writeOn("AB")).isTrue();
  }

  /** B's token has reached its disk, which moves on. Its first machine gets an earlier copy. */
  private static void stopIsKilledBeforeItsMark(Script s) {
    s.connect("AB");
    s.runFor(10_000);
    Image earlier = s.b.disk.image();
    var mark = s.b.disk.mount(s.b.loop).mark(Server.GROUP);
    s.b.stopCleanly(MemoryDisk::crash);
    assertThat(s.runUntil(() -> !s.b.disk.mount(s.b.loop).mark(Server.GROUP).equals(mark), 4000))
        .isTrue();
    s.b.stop(_ -> {});
    MemoryDisk first = s.b.replaceMachine(s.b.disk.image());
    s.writeOn("AB");

    first.restore(earlier);
    first.mount(s.b.loop).mark(Server.GROUP, mark);
    s.connect("BC");
    s.runFor(10);
    s.b.moveTo(first);
    assertThat(s.writeOn("BC")).isTrue();
  }

  /** A and C elect a leader with B's new machine, and D and E another with its old one. */
  private static void absenteesMeetOldMachine(Script s) {
    s.connect("ABC");
    s.runFor(8000);
    s.noteDown(s.a, s.d);
    s.a.restart(MemoryDisk::crash);
    MemoryDisk old = s.b.replaceMachine(Image.EMPTY);
    s.writeOn("ABC");
    s.connect("BDE");
    s.runFor(10);
    s.b.moveTo(old);
    s.writeOn("BDE");
  }

  private static Image stopWithoutC(Script s) {
    s.connect("AB");
    s.stopCleanly(s.b);
    return s.b.disk.image();
  }

  private static void stoppedDiskReturns(Script s, Image stopped) {
    s.connect("BC");
    s.writeOn("BC");
    s.connect("AB");
    s.b.replaceMachine(stopped);
    s.writeOn("AB");
  }

  /** Only A's log has C's removal. B and C commit without A, and then B is wiped. */
  private static void uncommittedRemovalMeetsEmptyDisk(Script s) {
    s.connect("BC");
    s.a.hashMachine.log.moveTo(Script.names("AB"));
    s.writeOn("BC");
    s.connect("AB");
    s.b.restart(MemoryDisk::wipe);
    s.writeOn("AB");
    s.connectAll();
    s.runFor(8000);
    s.expectWhole("ABC");
  }

  private static void bothCopiesAreWiped(Script s) {
    s.connect("AB");
    s.write(s.a);
    s.a.restart(MemoryDisk::wipe);
    s.b.restart(MemoryDisk::wipe);
    s.connectAll();
    s.writeOn("ABC");
  }

  /**
   * C is gone for good, so it is dropped before D is promoted. B misses that promotion, and a write
   * that A commits with D. Then A comes back blank, and has only B to ask.
   */
  private static void promoterLosesItsDisk(Script s) {
    boolean[] promoted = {false};
    s.c.stop(MemoryDisk::wipe);
    s.d.open(false);
    s.links = (_, to, sent) -> !(promoted[0] |= promotesD(sent)) || to != s.b;
    s.keepMovingTo("ABD");
    s.runUntil(() -> promoted[0], 30_000);
    s.write(s.a);
    s.a.restart(MemoryDisk::wipe);
    s.connect("AB");
    s.writeOn("AB");
    s.connectAll();
    s.writeOn("ABD");
    s.expectWhole("ABD");
  }

  /**
   * Only A's disk is damaged. C is cut off while D takes B's place; B erases its replica, and is
   * added again. To C and to A's old disk the group is still A, B and C, and all three are there.
   */
  private static void laggardMeetsReturner(Script s) {
    Image old = s.a.disk.image();
    boolean[] promoted = {false};
    s.d.open(false);
    s.links = (from, to, sent) -> !(promoted[0] |= promotesD(sent)) || (from != s.c && to != s.c);
    s.a.hashMachine.log.moveTo(Script.names("ACD"));
    s.runUntil(() -> promoted[0] && !s.a.report().voters().contains("B"), 3000);
    s.write(s.a);
    s.b.retire();
    s.runFor(100);
    s.b.restart(MemoryDisk::crash);
    s.b.open(false);
    s.a.stop(disk -> disk.restore(old));
    s.a.restart(MemoryDisk::cutPower);
    s.connect("ABC");
    s.writeOn("ABC");
    s.connectAll();
    s.expectWhole("ACD");
  }

  /**
   * C is cut off from the first promotion on, and returns only if the growth waits for it. Once
   * there are five, A and B come back with disks from when there were three.
   */
  private static void isolatedVoterMeetsTwoOldDisks(Script s) {
    Image oldA = s.a.disk.image();
    Image oldB = s.b.disk.image();
    boolean[] isolated = {false};
    s.d.open(false);
    s.e.open(false);
    s.keepMovingTo("ABCDE");
    // Neither newcomer is admitted without C, so this has both admitted at the same time.
    s.connect("ABDE");
    s.runFor(500);
    s.links = (from, to, sent) -> !(isolated[0] |= promotesD(sent)) || (from != s.c && to != s.c);
    if (!s.runUntil(() -> s.a.report().voters().size() == 5, 10_000)) {
      s.connectAll();
      s.runUntil(() -> s.a.report().voters().size() == 5, 10_000);
    }
    s.connect("ABDE");
    s.write(s.a);
    s.a.stop(disk -> disk.restore(oldA));
    s.b.stop(disk -> disk.restore(oldB));
    s.a.restart(MemoryDisk::cutPower);
    s.b.restart(MemoryDisk::cutPower);
    s.connect("ABC");
    s.writeOn("ABC");
    s.connectAll();
    s.writeOn("ABCDE");
    s.expectWhole("ABCDE");
  }

  private static void bothAreWipedLongAfterADiskWasTrusted(Script s) {
    s.c.hashMachine.log.trustDisk();
    s.write(s.a);
    s.runFor(1000);
    bothCopiesAreWiped(s);
  }

  private static void deposedLeaderMeetsOldDisk(Script s) {
    Image old = s.c.disk.image();
    s.a.slowness = Server.FROZEN;
    s.connect("BC");
    s.writeOn("BC");
    s.connect("AC");
    s.runFor(10);
    s.c.restart(disk -> disk.restore(old));
    s.runFor(10);
    s.a.hashMachine.read();
    s.write(s.a);
  }

  /** C votes for E and forgets. It is admitted and helps to commit; then D's vote elects E. */
  private static void forgottenVote(Script s) {
    Image old = s.c.disk.image();
    var lateRequests = new ArrayList<Runnable>();
    s.e.slowness = Server.FROZEN;
    s.links =
        (from, to, envelope) -> {
          if (envelope.hasVoteRequest() && to == s.d) {
            lateRequests.add(s.delivery);
          }
          return from != s.e || to == s.c;
        };
    s.a.hashMachine.log.handOver("E");
    s.runFor(8);
    s.connect("ABCD");
    s.c.restart(disk -> disk.restore(old));
    s.runFor(2000);
    s.connect("ABC");
    s.write(s.a);
    s.connect("DE");
    lateRequests.forEach(Runnable::run);
    s.runFor(100);
    s.e.slowness = 1;
    s.connect("CDE");
    if (s.runUntil(s.e::leads, 500)) {
      s.e.hashMachine.read();
    }
    s.runFor(100);
  }

  /** C changes machines while only A and B can hear of it. Its old machine then meets D and E. */
  private static void oldMachineMeetsTheOtherTwo(Script s) {
    s.connect("ABC");
    MemoryDisk old = s.c.replaceMachine(s.c.disk.image());
    s.runFor(2000);
    s.write(s.a);
    s.connect("CDE");
    s.runFor(10);
    s.c.moveTo(old);
    s.writeOn("CDE");
  }

  /**
   * E misses that D changes machines, and that the group shrinks to A, D and E. The appends that
   * shrink it also reach D's old machine, which is then left alone with E.
   */
  private static void oldMachineHearsThatTheGroupShrank(Script s) {
    s.connect("ABCD");
    MemoryDisk old = s.d.replaceMachine(s.d.disk.image());
    s.runFor(2000);
    var appends = new ArrayList<Runnable>();
    s.links =
        (from, to, sent) -> {
          if (to == s.d && sent.getAppend().getEntriesCount() > 0) {
            appends.add(s.delivery);
          }
          return from != s.e && to != s.e;
        };
    s.a.hashMachine.log.moveTo(Script.names("ADE"));
    s.runFor(2000);
    s.connect("AD");
    s.write(s.a);
    s.connect("DE");
    s.runFor(10);
    s.d.moveTo(old);
    appends.forEach(Runnable::run);
    s.writeOn("DE");
  }

  private static void winnerForgetsItsTerm(Script s) {
    Image old = s.b.disk.image();
    s.links = (from, _, sent) -> from == s.b ? !sent.hasAppend() : !sent.hasPreVoteRequest();
    s.a.hashMachine.log.handOver("B");
    s.runFor(20);
    s.b.restart(disk -> disk.restore(old));
    s.runFor(3000);
  }

  private static void wipeInIdleGroup(Script s) {
    s.c.restart(MemoryDisk::wipe);
    s.expectWhole("ABC");
  }

  private static void bothFollowersReboot(Script s) {
    s.b.restart(MemoryDisk::cutPower);
    s.c.restart(MemoryDisk::cutPower);
    s.expectWhole("ABC");
  }

  /** No disk is damaged. C and D commit as half of four; A and B then elect as two of A, B, C. */
  private static void halfCommitsDuringRemoval(Script s) {
    s.links =
        (from, to, sent) ->
            from != s.a
                && to != s.a
                && !(to == s.b && sent.hasAppend())
                && !(from == s.b && sent.hasPreVoteRequest());
    s.a.hashMachine.log.moveTo(Script.names("ABC"));
    s.writeOn("CD");
    s.connect("AB");
    s.writeOn("AB");
  }

  /**
   * No disk is damaged. D is removed and added again as a learner, but still thinks it can
   * campaign.
   */
  private static void formerVoterCampaigns(Script s) {
    s.a.hashMachine.log.moveTo(Script.names("ABC"));
    s.runFor(100);
    s.a.hashMachine.log.moveTo(Script.names("ABCD"));
    s.runUntil(() -> !s.a.report().learners().isEmpty(), 1000);
    s.a.slowness = Server.FROZEN;
    s.runFor(50);
    s.connect("AC", "BD");
    s.write(s.a);
    s.runFor(3000);
    s.connect("BC");
    s.writeOn("BC");
  }

  /**
   * Only A's log has D's promotion. The next leader's first entry reaches only D, and then that
   * leader is rolled back in a power cut. A has the best log among the voters, and needs D's vote.
   */
  private static void learnerHasTheBestLog(Script s) {
    boolean[] promoted = {false};
    Server[] successor = {null};
    s.d.open(false);
    s.links = (_, _, sent) -> !(promoted[0] |= promotesD(sent));
    s.a.hashMachine.log.moveTo(Script.names("ABCD"));
    s.runUntil(() -> promoted[0], 3000);
    s.runFor(20);
    Image oldB = s.b.disk.image();
    Image oldC = s.c.disk.image();
    s.links =
        (from, to, sent) -> {
          boolean entries = sent.getAppend().getEntriesCount() > 0;
          if (entries && from != s.a && to == s.d) {
            successor[0] = from;
          }
          return from != s.a && to != s.a && (!entries || to == s.d);
        };
    s.runUntil(() -> successor[0] != null, 5000);
    s.runFor(20);
    successor[0].stop(disk -> disk.restore(successor[0] == s.b ? oldB : oldC));
    s.servers.forEach(server -> server.restart(MemoryDisk::cutPower));
    s.connectAll();
    if (!s.writeOn("ABCD")) {
      s.fail("no progress");
    }
  }

  private static boolean promotesD(Envelope sent) {
    return sent.getAppend().getEntriesList().stream()
        .anyMatch(entry -> entry.getMembers().getVotersList().contains("D"));
  }

  /** No disk is damaged. With A gone, B refuses C for its log, and C refuses B for its term. */
  private static void bestLogHasLowerTerm(Script s) {
    s.links = (from, _, _) -> from != s.c;
    s.a.hashMachine.log.handOver("C");
    s.runFor(3000);
    s.connect("AB");
    s.write(s.a);
    s.c.restart(MemoryDisk::crash);
    s.connect("BC");
    if (!s.writeOn("BC")) {
      s.fail("no progress");
    }
  }

  /** Votes get through and nothing else does, so each term adds an entry that is not committed. */
  private static void anHourOfTermsWithoutCommits(Script s) {
    s.links = (_, _, sent) -> !sent.hasAppend() && !sent.hasPing();
    s.runFor(3_600_000);
    s.connectAll();
    if (!s.writeOn("ABC")) {
      s.fail("no progress");
    }
  }

  private static void twoDisksFail(Script s, Server one, Server other) {
    one.disk.failSyncs();
    other.disk.failSyncs();
    if (s.write(s.a)) {
      s.fail("ack without sync");
    }
  }

  private static void allCrashUnderLoad(Script s) {
    s.keepWriting(1);
    for (int round = 0; round < 30 && s.failures.isEmpty(); round++) {
      s.runFor(1500);
      s.servers.forEach(server -> server.restart(MemoryDisk::crash));
      s.expectWhole("ABC");
    }
  }

  /** The copy takes six seconds, in which the log would be trimmed several times. */
  private static void slowCopyUnderLoad(Script s) {
    for (int key = 100; key < 200; key++) {
      s.a.hashMachine.write(key, 4000);
    }
    s.keepWriting(10);
    s.runFor(3000);
    s.c.restart(MemoryDisk::wipe);
    s.expectWhole("ABC");
  }
}
