package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.schema.Envelope;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How long a group of three is without a leader after it freezes, over many seeds. */
class FailoverTest {
  private static final int SEEDS = Integer.getInteger("failovers", 25);
  private static final long GIVE_UP_MILLIS = 30_000;

  /** What else is wrong, and the virtual milliseconds that a failover may then take. */
  enum Trouble {
    NONE(800),
    ONE_FOLLOWER_LAGS(900),
    BOTH_HAVE_SUSPECTED_IT_BEFORE(800),
    ONE_HEARS_IT_FOR_300_MS_MORE(1_200),
    A_FIFTH_OF_ALL_IS_LOST(8_000),
    FOLLOWERS_ARE_100_MS_APART(8_000),
    AND_EACH_NAMES_THE_OTHER_AS_SUCCESSOR(8_000),
    SYNCS_TAKE_100_MS(4_000),
    THE_FOLLOWERS_LINK_OPENS_AFTER_5_S(6_500);

    final long maxMillis;

    Trouble(long maxMillis) {
      this.maxMillis = maxMillis;
    }
  }

  @ParameterizedTest
  @EnumSource(Trouble.class)
  void aFrozenLeaderIsReplaced(Trouble trouble) {
    long[] millis =
        LongStream.rangeClosed(1, SEEDS)
            .map(seed -> new Run(seed, trouble).play())
            .sorted()
            .toArray();
    System.out.printf(
        "%-36s p50 %,d  p99 %,d  worst %,d ms%n",
        trouble, millis[SEEDS / 2], millis[SEEDS * 99 / 100], millis[SEEDS - 1]);
    assertThat(millis[SEEDS - 1]).isLessThanOrEqualTo(trouble.maxMillis);
  }

  private static final class Run extends World {
    private final Trouble trouble;
    private final Server leader = server("A");
    private final Server unlucky;
    private long frozenAt = Long.MAX_VALUE;

    Run(long seed, Trouble trouble) {
      super(seed, 3, 0, Settings.DEFAULT);
      this.trouble = trouble;
      this.unlucky = server(random.nextBoolean() ? "B" : "C");
    }

    long play() {
      for (var server : servers) {
        server.holdsGroup = true;
        server.start(true);
        runFor(random.nextLong(100));
      }
      runFor(2_000);
      keepWriting();
      if (trouble == Trouble.BOTH_HAVE_SUSPECTED_IT_BEFORE) {
        for (var name : Script.names("BC")) {
          server(name).loseLinkTo(leader);
          runFor(100);
        }
      } else if (trouble == Trouble.SYNCS_TAKE_100_MS) {
        servers.forEach(server -> server.disk.setSyncMillis(100));
      }
      frozenAt = scheduler.millis() + random.nextLong(400, 500);
      runFor(frozenAt - scheduler.millis());
      assertThat(leaders()).containsExactly(leader);
      leader.loop.pause();
      if (trouble == Trouble.AND_EACH_NAMES_THE_OTHER_AS_SUCCESSOR) {
        server("B").hashMachine.log.nameSuccessor("C");
        server("C").hashMachine.log.nameSuccessor("B");
        runFor(200);
        Script.names("BC").forEach(name -> server(name).loseLinkTo(leader));
      }
      runUntil(() -> leaders().size() > 1, GIVE_UP_MILLIS);
      assertThat(failures).isEmpty();
      return scheduler.millis() - frozenAt;
    }

    private void keepWriting() {
      leader.hashMachine.write(random.nextInt(60), 8);
      if (scheduler.millis() < frozenAt) {
        scheduler.after(20, this::keepWriting);
      }
    }

    @Override
    void carry(Server from, Server to, Envelope envelope, Runnable deliver) {
      long since = scheduler.millis() - frozenAt;
      boolean amongFollowers = from != leader && to != leader;
      boolean lost =
          switch (trouble) {
            case ONE_FOLLOWER_LAGS ->
                since > -300 && to == unlucky && envelope.hasAppend() && from == leader;
            case A_FIFTH_OF_ALL_IS_LOST -> since > 0 && random.nextInt(5) == 0;
            case THE_FOLLOWERS_LINK_OPENS_AFTER_5_S -> amongFollowers && since < 5_000;
            default -> false;
          };
      long delay =
          switch (trouble) {
            case ONE_HEARS_IT_FOR_300_MS_MORE ->
                from == leader && to == unlucky && since > -50 ? 300 : 1;
            case FOLLOWERS_ARE_100_MS_APART, AND_EACH_NAMES_THE_OTHER_AS_SUCCESSOR ->
                amongFollowers ? 100 : 1;
            default -> 1;
          };
      if (!lost) {
        scheduler.after(delay, deliver);
      }
    }
  }
}
