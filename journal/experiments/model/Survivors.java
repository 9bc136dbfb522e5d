import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;

/**
 * Searches every history of one group of five, within bounds, for a lost write or a stale read, when
 * the log can name A, B and C as survivors. Run it with {@code java -Xmx10g Survivors.java}.
 *
 * <p>Two nodes have a second, blank machine, and their first ones go on running. A log has at most
 * three entries: the naming, which A has sent to any set of voters; a write or a term's first entry;
 * and the end of the naming. An election or a round is one step. There are no unanimous votes. The
 * naming is always upheld, since a void one leaves the group that Five.java searches.
 */
public final class Survivors {
  enum Mistake {
    NONE,
    ABSENTEES_ELECT,
    ABSENTEES_COMMIT,
    WITNESSES_BEFORE_THE_COMMIT,
    FREE_BEFORE_THE_COMMIT,
    END_CARRIES_NO_FENCES
  }

  static final int MACHINES = 7, TERMS = 2, ENTRIES = 3, TRIO = 0b111;
  static final int PLAIN = 0, NAMING = 1, END = 2;

  // A machine's fields. A log has four bits for each entry, its term and kind, and the last is lowest.
  // COMMIT is how many entries it knows to be committed. FENCES is a set of machines.
  static final int TERM = 0, LOG = 1, COMMIT = 2, PROVEN = 3, FENCES = 4, LEADS = 5, FIELDS = 6;
  static final int COMMITTED = MACHINES * FIELDS;

  record Step(Step before, String action, int machine, int others) {}

  record Reached(short[] state, Step step) {}

  final Mistake mistake;
  final int[] node;
  final Set<Long> seen = new HashSet<>(); // Fingerprints, as TLC keeps them.
  final ArrayDeque<Reached> queue = new ArrayDeque<>();
  Reached now = new Reached(null, null);
  Step violation;
  short[] s;

  Survivors(String twins, Mistake mistake) {
    this.mistake = mistake;
    node = new int[] {0, 1, 2, 3, 4, twins.charAt(0) - 'A', twins.charAt(1) - 'A'};
  }

  public static void main(String[] args) {
    for (Mistake mistake : Mistake.values()) {
      for (String twins : mistake == Mistake.NONE ? new String[] {"AB", "AD", "BC"} : new String[] {"AB"}) {
        if (args.length == 0 || args[0].equals(mistake.name())) {
          System.out.printf("twins %s, %s: %s%n", twins, mistake, new Survivors(twins, mistake).search());
        }
      }
    }
  }

  String search() {
    s = new short[COMMITTED + 1];
    for (int m = 0; m < 5; m++) {
      set(m, PROVEN, 1);
      set(m, TERM, 1);
    }
    set(0, LEADS, 1);
    append(0, NAMING);
    reach("names the survivors", 0, 0);
    while (violation == null && !queue.isEmpty()) {
      now = queue.remove();
      for (int m = 0; m < MACHINES; m++) {
        act(m, now.state[m * FIELDS + LEADS] == 1);
      }
    }
    var trace = new StringBuilder();
    for (Step at = violation; at != null; at = at.before) {
      trace.insert(0, "\n   " + names(1 << at.machine) + " " + at.action + names(at.others));
    }
    return "%,d states, %s".formatted(seen.size(), violation == null ? "safe" : "UNSAFE" + trace);
  }

  void act(int m, boolean leads) {
    for (int kind = PLAIN; kind <= END && leads; kind += END) {
      s = now.state.clone();
      if (get(m, COMMIT) == length(get(m, LOG)) && get(m, COMMIT) < ENTRIES) {
        append(m, kind);
        reach(kind == END ? "ends the naming" : "appends a write", m, 0);
      }
    }
    for (int others = 1; others < 1 << MACHINES; others++) {
      if (Integer.bitCount(others) <= 3 && Integer.bitCount(nodes(others | 1 << m)) == Integer.bitCount(others) + 1) {
        elect(m, others);
        if (leads) {
          round(m, others);
          admit(m, 5, others);
          admit(m, 6, others);
        }
      }
    }
  }

  void elect(int m, int voters) {
    s = now.state.clone();
    int term = get(m, TERM);
    for (int voter = 0; voter < MACHINES; voter++) {
      if ((voters >> voter & 1) == 1) {
        if (rank(get(voter, LOG)) > rank(get(m, LOG))) {
          return;
        }
        term = Math.max(term, get(voter, TERM));
        tell(voter, m);
      }
    }
    if (term == TERMS || length(get(m, LOG)) == ENTRIES || (get(m, FENCES) & (voters | 1 << m)) != 0
        || !areWitnesses(m, voters | 1 << m)) {
      return;
    }
    set(m, FENCES, get(m, FENCES) | (m < 5 ? 0 : 1 << node[m]));
    for (int voter = 0; voter < MACHINES; voter++) {
      if ((voters >> voter & 1) == 1 || voter == m) {
        tell(m, voter);
        set(voter, TERM, term + 1);
        set(voter, LEADS, voter == m ? 1 : 0);
      }
    }
    set(m, PROVEN, 1);
    append(m, PLAIN);
    reach("is elected by", m, voters);
  }

  void round(int m, int others) {
    s = now.state.clone();
    if (Integer.bitCount(others) > 2 || proven(others) != others || !feed(m, others, false)) {
      return;
    }
    int proven = nodes(proven(others | 1 << m));
    if (Integer.bitCount(proven) == 3 && (!isBound(m) || hasTwo(proven) || mistake == Mistake.ABSENTEES_COMMIT)) {
      int log = get(m, LOG);
      int beyond = length(log) - length(s[COMMITTED]);
      if (beyond < 0 || log >> 4 * beyond != s[COMMITTED]) {
        violation = new Step(now.step, "lacks a commit, yet has a quorum with", m, others);
      }
      s[COMMITTED] = (short) log;
      set(m, COMMIT, length(log));
    }
    reach("replicates to", m, others);
  }

  void admit(int m, int newcomer, int others) {
    s = now.state.clone();
    set(m, FENCES, get(m, FENCES) | 1 << node[newcomer]);
    if ((others >> newcomer & 1) == 1 && get(newcomer, PROVEN) == 0 && feed(m, others, true)
        && areWitnesses(m, others | 1 << m)) {
      set(newcomer, PROVEN, 1);
      reach("admits" + names(1 << newcomer) + " among", m, others);
    }
  }

  boolean feed(int m, int others, boolean withFences) {
    for (int other = 0; other < MACHINES; other++) {
      if ((others >> other & 1) == 0) {
        continue;
      }
      if (get(other, TERM) > get(m, TERM) || (get(other, FENCES) >> m & 1) + (get(m, FENCES) >> other & 1) > 0) {
        return false;
      }
      boolean sendsEnd = find(m, END) > 0 && find(other, END) == 0;
      if (withFences || (sendsEnd && mistake != Mistake.END_CARRIES_NO_FENCES)) {
        tell(m, other);
      }
      set(other, TERM, get(m, TERM));
      set(other, LEADS, 0);
      set(other, LOG, get(m, LOG));
      set(other, COMMIT, Math.max(get(other, COMMIT), get(m, COMMIT)));
    }
    return true;
  }

  boolean areWitnesses(int m, int machines) {
    int proven = nodes(proven(machines));
    boolean twoSuffice = find(m, NAMING) > 0 && find(m, END) == 0
        && (get(m, COMMIT) > 0 || mistake == Mistake.WITNESSES_BEFORE_THE_COMMIT);
    return Integer.bitCount(machines) >= 3
        && ((twoSuffice && hasTwo(proven))
            || (Integer.bitCount(proven) >= 3 && (!isBound(m) || hasTwo(proven) || mistake == Mistake.ABSENTEES_ELECT)));
  }

  boolean isBound(int m) {
    int end = find(m, END);
    return find(m, NAMING) > 0 && (end == 0 || (get(m, COMMIT) < end && mistake != Mistake.FREE_BEFORE_THE_COMMIT));
  }

  static boolean hasTwo(int nodes) {
    return Integer.bitCount(nodes & TRIO) >= 2;
  }

  /** The index of the first entry of a kind, or 0. */
  int find(int m, int kind) {
    int found = 0;
    for (int log = get(m, LOG); log != 0; log >>= 4) {
      found = (log & 3) == kind ? length(log) : found;
    }
    return found;
  }

  void append(int m, int kind) {
    set(m, LOG, get(m, LOG) << 4 | get(m, TERM) << 2 | kind);
  }

  static int length(int log) {
    return (35 - Integer.numberOfLeadingZeros(log)) / 4;
  }

  static int rank(int log) {
    return (log >> 2 & 3) * 8 + length(log);
  }

  void tell(int from, int to) {
    set(to, FENCES, get(to, FENCES) | get(from, FENCES));
  }

  int proven(int machines) {
    return machines & (0b11111 | get(5, PROVEN) << 5 | get(6, PROVEN) << 6);
  }

  int nodes(int machines) {
    return machines & 0b11111 | (machines >> 5 & 1) << node[5] | (machines >> 6 & 1) << node[6];
  }

  String names(int machines) {
    var text = new StringBuilder();
    for (int m = 0; m < MACHINES; m++) {
      text.append((machines >> m & 1) == 0 ? "" : " " + (char) ('A' + node[m]) + (m < 5 ? "" : "2"));
    }
    return text.toString();
  }

  int get(int m, int field) {
    return s[m * FIELDS + field];
  }

  void set(int m, int field, int value) {
    s[m * FIELDS + field] = (short) value;
  }

  void reach(String action, int m, int others) {
    long hash = 0;
    for (short value : s) {
      hash = (hash + value + 1) * 0x9e3779b97f4a7c15L;
      hash ^= hash >>> 29;
    }
    if (seen.add(hash)) {
      queue.add(new Reached(s, new Step(now.step, action, m, others)));
    }
  }
}
