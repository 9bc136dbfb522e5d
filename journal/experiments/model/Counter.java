import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Searches every history of the leaderless counter, within bounds, for two requests that get the
 * same position, or positions against their real-time order. Run it with {@code java -Xmx8g
 * Counter.java}.
 *
 * <p>The processes are A, B, C, a spare node D, and a second machine B2 of node B. Raft is abstract:
 * an election, a commit or the copying of a leader's log to one follower is one step. The counter is
 * not: each request visits the keepers one at a time, with any other steps in between. To keep the
 * search finite, the two requests overlap only in the scenarios with at most one fault.
 */
public final class Counter {
  enum Mistake { NONE, NO_WRITE_BACK, NO_ENROLMENT, ENROLS_BEFORE_COMMIT, NO_FENCES, MIXED_MEMBERS, NO_NEW_EPOCH_FOR_NEW_MEMBERS }

  record Bounds(String name, int entries, int terms, int restarts, int twins, int changes, int bumps, List<Mistake> mistakes) {}

  static final List<Bounds> SCENARIOS = List.of(
      new Bounds("ticks", 1, 1, 0, 0, 0, 2, List.of(Mistake.NO_WRITE_BACK)),
      new Bounds("restarts", 2, 2, 2, 0, 0, 0, List.of(Mistake.NO_ENROLMENT)),
      new Bounds("deposed", 3, 2, 2, 0, 0, 0, List.of(Mistake.ENROLS_BEFORE_COMMIT)),
      new Bounds("twins", 2, 2, 0, 1, 0, 0, List.of(Mistake.NO_FENCES)),
      new Bounds("members", 3, 2, 0, 0, 2, 0, List.of(Mistake.MIXED_MEMBERS, Mistake.NO_NEW_EPOCH_FOR_NEW_MEMBERS)),
      new Bounds("spare", 3, 1, 0, 0, 2, 0, List.of()));

  static final int[] NODE = {0, 1, 2, 3, 1};
  static final int B = 1, B2 = 4, PROCESSES = 5, ENTRIES = 4;

  // A process. TICK is its counter: eight times the epoch, plus the tick.
  static final int TERM = 0, LAST = 1, LEADS = 2, TICK = 3, ENROLLED = 4, ASKED = 5, FENCE = 6, SEEN = 7, P = 8;
  // An entry of the tree of all logs.
  static final int E0 = PROCESSES * P, PARENT = 0, ETERM = 1, INDEX = 2, VOTERS = 3, MEMBERS = 4, E = 5;
  // A request: for each node the membership and the counter of its offer, and what is known of it since.
  static final int R0 = E0 + ENTRIES * E, CONFIG = 0, OFFER = 1, REACHED = 2, BY = 3, KNOWS_FENCE = 4, N = 5;
  static final int DONE = 4 * N, RESULT_VOTER = DONE + 1, RESULT = DONE + 2, BEGUN = DONE + 3, R = DONE + 4;
  static final int COUNT = R0 + 2 * R, COMMIT = COUNT + 1, RESTARTS = COUNT + 2, TWINS = COUNT + 3,
      CHANGES = COUNT + 4, BUMPS = COUNT + 5, FOLLOWS = COUNT + 6, SIZE = COUNT + 7;

  final Bounds bounds;
  final Mistake mistake;
  final long[] seen = new long[1 << 28]; // Fingerprints, as TLC keeps them.
  final ArrayDeque<byte[]> stack = new ArrayDeque<>();
  byte[] s;
  long states;
  String violation;

  Counter(Bounds bounds, Mistake mistake) {
    this.bounds = bounds;
    this.mistake = mistake;
  }

  public static void main(String[] args) {
    for (Bounds bounds : SCENARIOS) {
      if (args.length == 0 || args[0].equals(bounds.name)) {
        bounds.mistakes.forEach(mistake -> new Counter(bounds, mistake).search());
        new Counter(bounds, Mistake.NONE).search();
      }
    }
  }

  void search() {
    s = new byte[SIZE];
    s[E0 + VOTERS] = 0b111;
    s[E0 + ETERM] = s[COUNT] = s[LEADS] = 1;
    for (int p = 0; p < 4; p++) {
      s[p * P + TERM] = 1;
      s[p * P + ENROLLED] = (byte) (p < 3 ? 1 : 0);
    }
    step(t -> {});
    while (violation == null && !stack.isEmpty() && states < 200_000_000) {
      s = stack.pop();
      for (int p = 0; p < PROCESSES; p++) {
        if (exists(p)) {
          raft(p);
          faults(p);
          visit(0, p);
          visit(1, p);
        }
      }
      finish(0);
      finish(1);
    }
    String verdict = violation != null ? "UNSAFE: " + violation : stack.isEmpty() ? "safe" : "not finished";
    System.out.printf("%-10s %-28s %,12d states  %s%n", bounds.name, mistake, states, verdict);
  }

  boolean exists(int p) {
    return p == B2 ? s[TWINS] > 0 : p != 3 || bounds.name.equals("spare");
  }

  // Raft

  void raft(int p) {
    int last = s[p * P + LAST], voters = entry(last, VOTERS);
    for (int quorum = 0; quorum < 1 << PROCESSES; quorum++) {
      if (isQuorum(quorum, voters) && (quorum >> p & 1) == 1) {
        elect(p, quorum);
        commit(p, quorum);
      }
    }
    if (s[p * P + LEADS] == 0) {
      return;
    }
    for (int q = 0; q < PROCESSES; q++) {
      int follower = q;
      if (exists(q) && NODE[q] != NODE[p] && s[q * P + TERM] <= s[p * P + TERM] && mayTalk(1 << p | 1 << q)) {
        step(t -> {
          t[follower * P + TERM] = s[p * P + TERM];
          t[follower * P + LEADS] = 0;
          t[follower * P + LAST] = (byte) last;
        });
      }
      if (exists(q) && s[q * P + ENROLLED] == 0 && s[q * P + ASKED] == 0 && s[COUNT] <= bounds.entries) {
        step(t -> {
          append(t, p, voters);
          t[follower * P + ASKED] = t[COUNT];
          if (mistake == Mistake.ENROLS_BEFORE_COMMIT) {
            enrol(t, follower, t[p * P + LAST]);
          }
        });
      }
    }
    if (s[COUNT] <= bounds.entries) {
      step(t -> append(t, p, voters));
      for (int node = 0; node < (exists(3) ? 4 : 3) && s[CHANGES] < bounds.changes && s[COMMIT] == last; node++) {
        int changed = voters ^ 1 << node;
        step(t -> {
          append(t, p, changed);
          t[CHANGES]++;
        });
      }
    }
  }

  void elect(int p, int quorum) {
    int term = 0;
    for (int q = 0; q < PROCESSES; q++) {
      if ((quorum >> q & 1) == 1) {
        term = Math.max(term, s[q * P + TERM] + 1);
        if (order(s[q * P + LAST]) > order(s[p * P + LAST])) {
          return;
        }
      }
    }
    int won = term;
    if (term <= bounds.terms && s[COUNT] <= bounds.entries) {
      step(t -> {
        for (int q = 0; q < PROCESSES; q++) {
          if ((quorum >> q & 1) == 1) {
            t[q * P + TERM] = (byte) won;
            t[q * P + LEADS] = (byte) (q == p ? 1 : 0);
          }
        }
        append(t, p, entry(s[p * P + LAST], VOTERS));
      });
    }
  }

  void commit(int p, int quorum) {
    int last = s[p * P + LAST];
    for (int q = 0; q < PROCESSES; q++) {
      if ((quorum >> q & 1) == 1 && (s[q * P + LAST] != last || s[q * P + TERM] != s[p * P + TERM])) {
        return;
      }
    }
    if (s[p * P + LEADS] == 1) {
      step(t -> {
        t[COMMIT] = (byte) last;
        for (int q = 0; q < PROCESSES; q++) {
          int asked = s[q * P + ASKED];
          if (asked != 0 && entry(asked - 1, ETERM) == s[p * P + TERM]) {
            enrol(t, q, last);
          }
        }
      });
    }
  }

  void enrol(byte[] t, int p, int entry) {
    t[p * P + ENROLLED] = 1;
    t[p * P + ASKED] = 0;
    beginEpoch(t, p, entry);
  }

  static void beginEpoch(byte[] t, int p, int entry) {
    int epoch = t[E0 + entry * E + ETERM] * 4 + t[E0 + entry * E + INDEX];
    t[p * P + TICK] = (byte) Math.max(t[p * P + TICK], epoch * 8);
  }

  void append(byte[] t, int p, int voters) {
    int at = E0 + t[COUNT] * E;
    t[at + PARENT] = t[p * P + LAST];
    t[at + ETERM] = t[p * P + TERM];
    t[at + INDEX] = (byte) (entry(t[p * P + LAST], INDEX) + 1);
    t[at + VOTERS] = (byte) voters;
    t[at + MEMBERS] = voters == entry(t[p * P + LAST], VOTERS) ? (byte) entry(t[p * P + LAST], MEMBERS) : t[COUNT];
    t[p * P + LAST] = t[COUNT]++;
  }

  boolean isQuorum(int processes, int voters) {
    int nodes = 0;
    for (int q = 0; q < PROCESSES; q++) {
      if ((processes >> q & 1) == 1) {
        if (!exists(q) || (voters >> NODE[q] & 1) == 0) {
          return false;
        }
        nodes |= 1 << NODE[q];
      }
    }
    return 2 * Integer.bitCount(nodes) > Integer.bitCount(voters) && mayTalk(processes);
  }

  /** The replication layer refuses B's first machine wherever its fence is known. */
  boolean mayTalk(int processes) {
    for (int q = 0; q < PROCESSES; q++) {
      if ((processes >> B & 1) == 1 && (processes >> q & 1) == 1 && s[q * P + FENCE] == 1) {
        return false;
      }
    }
    return true;
  }

  // Faults

  void faults(int p) {
    if (s[RESTARTS] < bounds.restarts) {
      step(t -> {
        t[p * P + TICK] = t[p * P + LEADS] = t[p * P + ASKED] = 0;
        t[p * P + ENROLLED] = (byte) (mistake == Mistake.NO_ENROLMENT ? 1 : 0);
        t[RESTARTS]++;
      });
    }
    if (s[BUMPS] < bounds.bumps) { // Somebody else's request.
      step(t -> {
        t[p * P + TICK]++;
        t[BUMPS]++;
      });
    }
    boolean current = s[p * P + LEADS] == 1 && s[TERM] <= s[p * P + TERM] && s[2 * P + TERM] <= s[p * P + TERM];
    if (s[TWINS] < bounds.twins && current && p != B) { // B2 is admitted, and B goes on running.
      step(t -> {
        t[TWINS]++;
        t[B2 * P + TERM] = t[TERM] = t[2 * P + TERM] = s[p * P + TERM];
        t[(2 - p) * P + LEADS] = 0;
        t[B2 * P + LAST] = s[p * P + LAST];
        t[FENCE] = t[2 * P + FENCE] = t[B2 * P + FENCE] = 1;
      });
    }
  }

  // The counter

  void visit(int request, int p) {
    int r = R0 + request * R, n = r + NODE[p] * N, last = s[p * P + LAST], members = entry(last, MEMBERS);
    boolean mayBegin = request == 0 || s[R0 + (bounds.changes + bounds.restarts > 1 ? DONE : BEGUN)] == 1;
    if (s[r + DONE] == 1 || !mayBegin || s[p * P + ENROLLED] == 0 || (entry(last, VOTERS) >> NODE[p] & 1) == 0) {
      return;
    }
    if (s[n + OFFER] == 0) {
      step(t -> {
        if (t[p * P + SEEN] != members && mistake != Mistake.NO_NEW_EPOCH_FOR_NEW_MEMBERS) {
          beginEpoch(t, p, last);
        }
        t[p * P + SEEN] = t[n + CONFIG] = (byte) members;
        t[n + OFFER] = t[n + REACHED] = ++t[p * P + TICK];
        t[n + BY] = (byte) p;
        t[n + KNOWS_FENCE] = s[p * P + FENCE];
        t[FOLLOWS] |= (byte) (request == 1 && s[r + BEGUN] == 0 ? s[R0 + DONE] : 0);
        t[r + BEGUN] = 1;
      });
    } else if (s[n + BY] == p && (s[n + CONFIG] == members || mistake == Mistake.MIXED_MEMBERS)) {
      int tick = choice(r, s[n + CONFIG]) / 4;
      if (tick > s[n + REACHED]) {
        step(t -> t[n + REACHED] = t[p * P + TICK] = (byte) Math.max(s[p * P + TICK], tick));
      }
    }
  }

  /** The nodes whose offers count for one membership. */
  int counted(int r, int members) {
    int nodes = 0;
    boolean fenced = false;
    for (int node = 0; node < 4; node++) {
      int n = r + node * N;
      if (s[n + OFFER] != 0 && (s[n + CONFIG] == members || mistake == Mistake.MIXED_MEMBERS)) {
        nodes |= 1 << node;
        fenced |= s[n + KNOWS_FENCE] == 1 && mistake != Mistake.NO_FENCES;
      }
    }
    return fenced && s[r + B * N + BY] == B ? nodes & ~(1 << B) : nodes;
  }

  int majority(int members) {
    return Integer.bitCount(entry(members, VOTERS)) / 2 + 1;
  }

  /** The lowest offer that is the highest of a majority's, or 0. */
  int choice(int r, int members) {
    int nodes = counted(r, members);
    int[] offers = new int[4];
    for (int node = 0; node < 4; node++) {
      offers[node] = (nodes >> node & 1) == 1 ? s[r + node * N + OFFER] * 4 + node : 999;
    }
    Arrays.sort(offers);
    return offers[majority(members) - 1] % 999;
  }

  void finish(int request) {
    int r = R0 + request * R, other = R0 + (1 - request) * R;
    for (int e = 0; e < s[COUNT] && s[r + DONE] == 0; e++) {
      int members = e, choice = choice(r, members), reached = 0;
      boolean named = false;
      for (int node = 0; node < 4; node++) {
        reached += (counted(r, members) >> node & 1) == 1 && s[r + node * N + REACHED] >= choice / 4 ? 1 : 0;
        named |= s[r + node * N + OFFER] != 0 && s[r + node * N + CONFIG] == members;
      }
      if (choice == 0 || !named || (reached < majority(members) && mistake != Mistake.NO_WRITE_BACK)) {
        continue;
      }
      int mine = choice, theirs = s[other + RESULT] * 4 + s[other + RESULT_VOTER];
      if (s[other + DONE] == 1 && mine == theirs) {
        violation = "one position twice";
      } else if (request == 1 && s[FOLLOWS] == 1 && mine < theirs) {
        violation = "a later request got an earlier position";
      }
      step(t -> {
        Arrays.fill(t, r, r + DONE, (byte) 0);
        t[r + DONE] = 1;
        t[r + RESULT_VOTER] = (byte) (choice % 4);
        t[r + RESULT] = (byte) (choice / 4);
      });
    }
  }

  int entry(int id, int field) {
    return s[E0 + id * E + field];
  }

  int order(int id) {
    return entry(id, ETERM) * 8 + entry(id, INDEX);
  }

  void step(Consumer<byte[]> change) {
    byte[] t = s.clone();
    change.accept(t);
    long hash = 1;
    for (byte b : t) {
      hash = Long.rotateLeft((hash ^ b) * 0x9e3779b97f4a7c15L, 29);
    }
    hash = (hash ^ hash >>> 32) * 0x9e3779b97f4a7c15L | 1;
    int slot = (int) (hash >>> 36);
    while (seen[slot] != 0 && seen[slot] != hash) {
      slot = (slot + 1) % seen.length;
    }
    if (seen[slot] == 0) {
      seen[slot] = hash;
      states++;
      stack.push(t);
    }
  }
}
