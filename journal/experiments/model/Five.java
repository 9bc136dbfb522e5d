import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;

/**
 * Searches every history of one group of five, within bounds, for a lost write, when an admission
 * hears only some of the members. Run it with {@code java -Xmx6g Five.java}.
 *
 * <p>Nodes C and D each have a second machine, which is unproven at first. The first machines go on
 * running and stay proven, so that covers twins, returning machines and forgotten votes. Each vote
 * is a step of its own. A leader writes one entry in its term. The members do not change.
 */
public final class Five {
  enum Mistake {
    NONE,
    FENCED_VOTES_COUNT,
    NEWCOMER_IS_ITS_OWN_WITNESS,
    UNPROVEN_WITNESS
  }

  static final String[] NAME = {"A", "B", "C", "D", "E", "C2", "D2"};
  static final int[] NODE = {0, 1, 2, 3, 4, 2, 3};
  static final int MACHINES = 7, TERMS = 2;

  // A machine's fields. LOG is a set of terms. FENCES and VOTES are sets of machines.
  static final int TERM = 0, LOG = 1, PROVEN = 2, FENCES = 3, VOTES = 4, LEADS = 5, FIELDS = 6;
  static final int COMMITTED = MACHINES * FIELDS;

  record Reached(byte[] state, Reached before, String step) {}

  final Mistake mistake;
  final Set<Long> seen = new HashSet<>(); // Fingerprints, as TLC keeps them.
  final ArrayDeque<Reached> queue = new ArrayDeque<>();
  Reached now;
  Reached violation;
  byte[] s;

  Five(Mistake mistake) {
    this.mistake = mistake;
  }

  public static void main(String[] args) {
    for (Mistake mistake : Mistake.values()) {
      System.out.printf("%s: %s%n", mistake, new Five(mistake).search());
    }
  }

  String search() {
    for (int leader : new int[] {0, 2}) {
      s = new byte[COMMITTED + 1];
      for (int m = 0; m < 5; m++) {
        set(m, PROVEN, 1);
        set(m, TERM, 1);
      }
      lead(leader);
      reach(NAME[leader] + " leads");
    }
    while (violation == null && !queue.isEmpty()) {
      now = queue.remove();
      for (int m = 0; m < MACHINES; m++) {
        stand(m);
        for (int other = 0; other < MACHINES; other++) {
          vote(other, m);
        }
        for (int others = 1; others < 1 << MACHINES && now.state[m * FIELDS + LEADS] == 1; others++) {
          if (Integer.bitCount(others) <= 3 && areOtherNodes(m, others)) {
            round(m, others);
            admit(m, 5, others);
            admit(m, 6, others);
          }
        }
      }
    }
    var trace = new StringBuilder();
    for (Reached at = violation; at != null; at = at.before) {
      trace.insert(0, "\n    " + at.step);
    }
    return "%,d states, %s".formatted(seen.size(), violation == null ? "safe" : "UNSAFE" + trace);
  }

  void stand(int m) {
    s = now.state.clone();
    if (get(m, PROVEN) == 1 && get(m, TERM) < TERMS) {
      follow(m, get(m, TERM) + 1);
      set(m, VOTES, 1 << m);
      reach(NAME[m] + " stands");
    }
  }

  void vote(int voter, int m) {
    s = now.state.clone();
    if (get(m, VOTES) == 0 || NODE[voter] == NODE[m] || get(voter, PROVEN) == 0
        || get(voter, TERM) >= get(m, TERM) || last(get(voter, LOG)) > last(get(m, LOG))
        || !tell(m, voter)) {
      return;
    }
    follow(voter, get(m, TERM));
    if (tell(voter, m)) {
      int votes = get(m, VOTES) | 1 << voter;
      set(m, VOTES, mistake == Mistake.FENCED_VOTES_COUNT ? votes : votes & ~get(m, FENCES));
      if (Integer.bitCount(nodes(get(m, VOTES))) >= 3) {
        lead(m);
      }
    }
    reach(NAME[voter] + " votes for " + NAME[m]);
  }

  /** Replicates, and commits with two proven followers. An append need not carry the fences. */
  void round(int m, int others) {
    s = now.state.clone();
    if (Integer.bitCount(others) > 2 || !feed(m, others, false)) {
      return;
    }
    if (proven(others) == 2) {
      int log = get(m, LOG);
      int both = (2 << Math.min(last(log), last(s[COMMITTED]))) - 1;
      if ((log & both) != (s[COMMITTED] & both) || last(log) < last(s[COMMITTED])) {
        violation = new Reached(s, now, NAME[m] + " lacks a commit, yet has a majority with" + names(others));
      }
      s[COMMITTED] = (byte) log;
    }
    reach(NAME[m] + " replicates to" + names(others));
  }

  /** Spreads the fence to the witnesses, and admits the newcomer if they are enough. */
  void admit(int m, int newcomer, int witnesses) {
    s = now.state.clone();
    if (get(newcomer, PROVEN) == 1 || (nodes(witnesses | 1 << m) & 1 << NODE[newcomer]) != 0) {
      return;
    }
    set(m, FENCES, get(m, FENCES) | 1 << NODE[newcomer]);
    if (!feed(m, witnesses | 1 << newcomer, true)) {
      return;
    }
    int count = mistake == Mistake.UNPROVEN_WITNESS ? Integer.bitCount(witnesses) : proven(witnesses);
    boolean enough = count >= (mistake == Mistake.NEWCOMER_IS_ITS_OWN_WITNESS ? 1 : 2);
    set(newcomer, PROVEN, enough ? 1 : 0);
    reach(NAME[m] + (enough ? " admits " : " begins to admit ") + NAME[newcomer] + " with" + names(witnesses));
  }

  boolean feed(int m, int others, boolean withFences) {
    for (int other = 0; other < MACHINES; other++) {
      if ((others & 1 << other) == 0) {
        continue;
      }
      if (get(other, TERM) > get(m, TERM) || isFenced(m, other) || isFenced(other, m)) {
        return false;
      }
      if (withFences) {
        tell(m, other);
      }
      follow(other, get(m, TERM));
      set(other, LOG, get(m, LOG));
    }
    return true;
  }

  /** Passes fences on, and says whether the two machines still listen to each other. */
  boolean tell(int from, int to) {
    set(to, FENCES, get(to, FENCES) | get(from, FENCES));
    return !isFenced(from, to) && !isFenced(to, to);
  }

  boolean isFenced(int m, int by) {
    return (get(by, FENCES) & 1 << m) != 0;
  }

  void lead(int m) {
    set(m, LEADS, 1);
    set(m, VOTES, 0);
    set(m, LOG, get(m, LOG) | 1 << get(m, TERM));
  }

  void follow(int m, int term) {
    set(m, TERM, term);
    set(m, LEADS, 0);
    set(m, VOTES, 0);
  }

  int proven(int machines) {
    int count = 0;
    for (int m = 0; m < MACHINES; m++) {
      count += (machines >> m & 1) * get(m, PROVEN);
    }
    return count;
  }

  static boolean areOtherNodes(int m, int others) {
    return Integer.bitCount(nodes(others | 1 << m)) == Integer.bitCount(others) + 1;
  }

  static int nodes(int machines) {
    return machines & 0b11111 | (machines & 0b1100000) >> 3;
  }

  static int last(int log) {
    return 31 - Integer.numberOfLeadingZeros(log | 1);
  }

  static String names(int machines) {
    var text = new StringBuilder();
    for (int m = 0; m < MACHINES; m++) {
      text.append((machines & 1 << m) == 0 ? "" : " " + NAME[m]);
    }
    return text.toString();
  }

  int get(int m, int field) {
    return s[m * FIELDS + field];
  }

  void set(int m, int field, int value) {
    s[m * FIELDS + field] = (byte) value;
  }

  void reach(String step) {
    long hash = 0;
    for (byte value : s) {
      hash = (hash + value + 1) * 0x9e3779b97f4a7c15L;
      hash ^= hash >>> 29;
    }
    if (seen.add(hash)) {
      queue.add(new Reached(s, now, step));
    }
  }
}
