package dev.fermata.replication;

import dev.fermata.replication.host.Rule;
import dev.fermata.replication.host.TokenStore.Verdict;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.schema.Survivors;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Says which voters are enough. A <em>quorum</em> commits entries and confirms reads. <em>Witnesses
 * </em> elect a leader, and admit a replica. Both are usually any majority of proven voters.
 *
 * <p>While two voters of five stay away, the log names the other three as <em>survivors</em>, and a
 * quorum must include two of them. The token store gives one {@link Verdict} on that naming, to the
 * first candidate that needs one. If it is upheld, two survivors are enough as witnesses, so the
 * third can reboot. If it is void, one survivor can go on with the two that were away. A commit
 * takes three disks either way. Compare Raft's joint consensus, and Flexible Paxos.
 *
 * <p>In the same way a group of three names two survivors. A quorum needs both. If that is upheld,
 * their two votes are unanimous. If it is void, either can go on with the third.
 *
 * <p>Invariant: any witnesses share a voter with every quorum, and with all other witnesses. The
 * models are Survivors.java and Identity.java in journal/experiments/model.
 */
final class Quorums {
  /**
   * The survivors by the latest entry that names them or changes the members.
   *
   * @param earlier those before that entry, which still bind until it is committed
   */
  private record Rules(Survivors latest, Survivors earlier, boolean committed) {
    Stream<Survivors> namings() {
      return committed ? Stream.of(latest) : Stream.of(latest, earlier);
    }

    boolean nameOnePair() {
      return latest.getVotersCount() == 2
          && (committed || earlier.getVotersList().equals(latest.getVotersList()));
    }
  }

  private static final Survivors NONE = Survivors.getDefaultInstance();
  private static final Rules PLAIN = new Rules(NONE, NONE, true);

  final Verdicts verdicts;

  private final Guard guard;

  Quorums(Guard guard) {
    this.guard = guard;
    verdicts = new Verdicts(guard.host, guard.group);
  }

  /** As of the end of the log. They have no voters while any majority is a quorum. */
  Survivors survivors() {
    return rules().latest;
  }

  /** Whether the latest naming is known to have had its verdict. */
  boolean isNamingJudged() {
    return verdicts.on(survivors()) != null;
  }

  boolean isNamingUpheld() {
    return rules().namings().anyMatch(naming -> verdicts.on(naming) == Verdict.UPHELD);
  }

  /** Whether a voter counts only beside two survivors. */
  boolean isAbsentee(String voter) {
    Rules rules = rules();
    return leaveOut(rules.latest, voter) || leaveOut(rules.earlier, voter);
  }

  /** The highest value that a majority of the voters has reached. */
  long reachedByMajority(ToLongFunction<String> value) {
    return reachedByMost(guard.engine.voters(), value);
  }

  /** Two survivors can be unanimous by themselves, so each term and fence must be on both disks. */
  long storedByNamedPair(ToLongFunction<String> value) {
    return rules()
        .namings()
        .filter(naming -> naming.getVotersCount() == 2)
        .filter(_ -> guard.host.enforces(Rule.TWO_SURVIVORS_STORE_EACH_TERM))
        .mapToLong(naming -> allowedBy(naming, value))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  long reachedByQuorum(ToLongFunction<String> value) {
    Rules rules = rules();
    return Math.min(
        reachedByMajority(value),
        Math.min(allowedBy(rules.latest, value), allowedBy(rules.earlier, value)));
  }

  long reachedByWitnesses(ToLongFunction<String> value) {
    Rules rules = rules();
    return twoSurvivorsSuffice(rules) ? allowedBy(rules.latest, value) : reachedByQuorum(value);
  }

  boolean areWitnesses(Set<String> voters) {
    Rules rules = rules();
    if (voters.size() < guard.engine.majority()) {
      return twoSurvivorsSuffice(rules) && allows(rules.latest, voters);
    }
    return (allows(rules.latest, voters) && allows(rules.earlier, voters))
        || !guard.host.enforces(Rule.ABSENTEES_NEED_TWO_SURVIVORS);
  }

  /** Two survivors of three are as good as a group of two, once their naming is upheld. */
  List<String> votersForUnanimity() {
    Rules rules = rules();
    return rules.nameOnePair() && rules.namings().allMatch(it -> verdicts.on(it) == Verdict.UPHELD)
        ? rules.latest.getVotersList()
        : guard.engine.voters();
  }

  /** Asks for the verdict that would elect a candidate with these votes, if any would. */
  void seekVerdictFor(Set<String> proven, Set<String> all) {
    Rules rules = rules();
    if (proven.size() >= guard.engine.majority()) {
      seekToCommitWith(proven);
      seekToCommitWith(all);
    } else if (rules.nameOnePair()
        ? all.containsAll(rules.latest.getVotersList())
        : rules.committed && rules.latest.getVotersCount() > 0 && allows(rules.latest, proven)) {
      rules.namings().forEach(naming -> verdicts.seek(naming, Verdict.UPHELD));
    }
  }

  /** Asks for the verdict that would make these voters a quorum, if any would. */
  void seekToCommitWith(Set<String> voters) {
    if (voters.size() >= guard.engine.majority()) {
      rules()
          .namings()
          .filter(naming -> !allows(naming, voters))
          .forEach(naming -> verdicts.seek(naming, Verdict.VOID));
    }
  }

  private boolean twoSurvivorsSuffice(Rules rules) {
    return rules.committed && verdicts.on(rules.latest) == Verdict.UPHELD;
  }

  private boolean allows(Survivors naming, Set<String> voters) {
    return allowedBy(naming, voter -> voters.contains(voter) ? 1 : 0) > 0;
  }

  private long allowedBy(Survivors naming, ToLongFunction<String> value) {
    return naming.getVotersCount() == 0 || verdicts.on(naming) == Verdict.VOID
        ? Long.MAX_VALUE
        : reachedByMost(naming.getVotersList(), value);
  }

  /** A leader appends such an entry only to a committed log, so just the last two can matter. */
  private Rules rules() {
    if (guard.engine.voters().size() < 3) {
      return PLAIN;
    }
    Point applied = guard.owner.applied();
    var rules = new Rules(applied.getMembers().getSurvivors(), NONE, true);
    for (long index = applied.getIndex() + 1; index <= guard.log.last(); index++) {
      Entry entry = guard.log.recent().get(index);
      if (entry.hasSurvivors() || entry.hasMembers()) {
        rules = new Rules(entry.getSurvivors(), rules.latest, false);
      }
    }
    return rules;
  }

  private static boolean leaveOut(Survivors survivors, String voter) {
    return survivors.getVotersCount() > 0 && !survivors.getVotersList().contains(voter);
  }

  private static long reachedByMost(List<String> voters, ToLongFunction<String> value) {
    long[] values = new long[voters.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = value.applyAsLong(voters.get(i));
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }
}
