import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Searches every history of one group of three, within bounds, for a lost write or a stale read.
 * Run it with {@code java -Xmx8g Identity.java [SCENARIO [MISTAKE]]}.
 *
 * <p>Nodes A and C have one machine each. Node B has two, and either can be given a copy of the
 * other's disk or a blank one. Any machine may act at any time, so that covers twins, returning
 * machines and old disks. Any machine may reboot. An election, or one round of a leader, is a
 * single step among any subset of the machines; the simulations cover the finer interleavings.
 */
public final class Identity {
  enum Mistake {
    NONE,
    NO_FENCES,
    FENCE_AT_LEADER_ONLY,
    CANDIDATE_KEEPS_INCARNATION,
    STOP_KEEPS_MARK,
    TOKEN_NOT_SPENT,
    UNPROVEN_HOLDER,
    EITHER_OF_TWO_HOLDERS,
    TOKEN_OUTLIVES_INCARNATION,
    LEARNERS_NOT_HEARD,
    LEAVERS_NOT_HEARD,
    PROXY_IGNORES_LOG,
    PROXY_OUTLIVES_FENCE,
    PROXY_REPLACES_A_DISK,
    REDEEMER_LEARNS_NOTHING,
    STORE_IS_NOT_SPENT,
    STORE_AND_PEER,
    STORED_PROXY_FORGETS,
    STORE_PASSES_NOTHING_ON,
    TWO_VERDICTS,
    SURVIVORS_BEFORE_THE_COMMIT,
    FREE_BEFORE_THE_COMMIT,
    PROXY_REPLACES_A_SURVIVOR,
    COPY_NEEDS_ONE_HOLDER,
    ONE_OF_TWO_HOLDERS_IS_A_PROXY
  }

  /** How many of each a history may have. */
  record Bounds(
      String name, int terms, int entries, int reboots, int copies, int numbers, int stops, int changes) {
    /** Whether holders are proxies. Every node can then be in two places, and needs incarnations. */
    boolean proxies() {
      return name.startsWith("prox") || store() || holders();
    }

    boolean store() {
      return name.startsWith("store");
    }

    /** Whether the store is the proxy of those whose tokens it has. */
    boolean storedProxies() {
      return name.startsWith("stored");
    }

    /** Whether a token may have two holders. */
    boolean holders() {
      return name.startsWith("holders");
    }

    /** How often a log may name two survivors, or end that. A void naming is the same as none. */
    int namings() {
      return name.contains("survivors") ? (store() ? 1 : 2) : 0;
    }
  }

  static final List<Bounds> SCENARIOS =
      List.of(
          new Bounds("twins", 2, 3, 1, 1, 2, 0, 0),
          new Bounds("stops", 2, 2, 0, 1, 2, 1, 0),
          new Bounds("chain", 2, 2, 0, 1, 1, 2, 0),
          new Bounds("absence", 2, 4, 0, 1, 1, 0, 3),
          new Bounds("all", 1, 2, 1, 1, 1, 1, 1),
          new Bounds("proxies", 2, 2, 0, 1, 2, 1, 0),
          new Bounds("proxies-twice", 1, 2, 0, 1, 2, 2, 0),
          new Bounds("proxies-reboot", 2, 2, 1, 1, 2, 1, 0),
          new Bounds("proxies-absence", 1, 4, 0, 1, 1, 1, 3),
          new Bounds("store", 1, 2, 0, 1, 1, 3, 0),
          new Bounds("stored-proxies", 2, 2, 0, 1, 2, 1, 0),
          new Bounds("stored-proxies-twice", 1, 2, 0, 1, 1, 2, 0),
          new Bounds("stored-proxies-reboot", 1, 2, 1, 1, 2, 1, 0),
          new Bounds("survivors", 2, 4, 0, 1, 2, 0, 0),
          new Bounds("survivors-reboot", 1, 3, 1, 1, 2, 0, 0),
          new Bounds("survivors-absence", 1, 3, 0, 1, 1, 0, 2),
          new Bounds("stored-survivors", 1, 3, 0, 1, 2, 1, 0),
          new Bounds("holders", 2, 2, 0, 1, 2, 1, 0));

  // The last three are the proxies in the store.
  static final int[] NODE = {0, 1, 2, 1, 0, 1, 2};
  static final int STORED = 4;
  static final String[] MACHINE = {"A", "B", "C", "B2"};
  static final int B = 1;
  static final int ABSENT = 0, LOST = 1, UNPROVEN = 2, PROVEN = 3;

  // A machine's fields. ELECTORS is the set of machines that elected it unanimously.
  static final int STANDING = 0, TERM = 1, LOG = 2, COMMIT = 3, LEADS = 4, ELECTORS = 5, NUMBER = 6,
      TOKEN = 7, GRANTED = 8;
  // These have a value for each node. A holder knows the term, log and incarnation at the stop.
  static final int FENCE = 9, HELD = 12, HELD_TERM = 15, HELD_LOG = 18, HELD_NUMBER = 21;
  // The nodes that hold a machine's token, and whether it has kept the mark of its stop.
  static final int HOLDERS = 24, MARKED = 25, FIELDS = 26;
  // The history's fields.
  static final int COMMITTED = 7 * FIELDS, COPIES = COMMITTED + 1, NUMBERS = COPIES + 1,
      STOPS = NUMBERS + 1, REBOOTS = STOPS + 1, STORE = REBOOTS + 1, SHARED = STORE + 3,
      SIZE = SHARED + 1;

  /** The last entry of a log, and through its parent all of it. Members are sets of nodes. */
  record Log(int parent, int term, int voters, int learners, int length, int changes, Naming naming) {}

  /** The survivors by the latest entry that could name any, at its place in the log; and before. */
  record Naming(int latest, int earlier, int at, int count) {}

  record State(short[] values) {
    int get(int machine, int field) {
      return values[machine * FIELDS + field];
    }

    void set(int machine, int field, int value) {
      values[machine * FIELDS + field] = (short) value;
    }

    State copy() {
      return new State(values.clone());
    }

    long fingerprint() {
      long hash = 0;
      for (short value : values) {
        hash = (hash + value + 1) * 0x9e3779b97f4a7c15L;
        hash ^= hash >>> 29;
      }
      return hash | 1;
    }
  }

  record Step(Step before, String action, int machine, int others) {}

  record Reached(State state, Step step) {}

  final Bounds bounds;
  final Mistake mistake;
  final List<Log> logs = new ArrayList<>();
  final Map<Log, Integer> logIds = new HashMap<>();
  final long[] seen = new long[1 << 27]; // Fingerprints, as TLC keeps them.
  final ArrayDeque<Reached> queue = new ArrayDeque<>();
  State now;
  Step path;
  Step violation;
  long states;

  Identity(Bounds bounds, Mistake mistake) {
    this.bounds = bounds;
    this.mistake = mistake;
  }

  public static void main(String[] args) {
    for (Bounds bounds : SCENARIOS) {
      for (Mistake mistake : Mistake.values()) {
        if (args.length > 0 && !args[0].equals(bounds.name)
            || (args.length > 1 ? !args[1].equals(mistake.name()) : !belongsTo(mistake, bounds))) {
          continue;
        }
        System.out.printf("%s, %s: %s%n", bounds, mistake, new Identity(bounds, mistake).search());
      }
    }
  }

  static boolean belongsTo(Mistake mistake, Bounds bounds) {
    return switch (mistake) {
      case NONE -> true;
      case NO_FENCES, FENCE_AT_LEADER_ONLY, CANDIDATE_KEEPS_INCARNATION -> bounds.name.equals("twins");
      case LEARNERS_NOT_HEARD, LEAVERS_NOT_HEARD -> bounds.name.equals("absence");
      case PROXY_IGNORES_LOG, PROXY_OUTLIVES_FENCE, PROXY_REPLACES_A_DISK, REDEEMER_LEARNS_NOTHING ->
          bounds.name.equals("proxies");
      case STORE_IS_NOT_SPENT, STORE_AND_PEER -> bounds.name.equals("store");
      case STORED_PROXY_FORGETS, STORE_PASSES_NOTHING_ON -> bounds.name.equals("stored-proxies");
      case TWO_VERDICTS, SURVIVORS_BEFORE_THE_COMMIT, FREE_BEFORE_THE_COMMIT -> bounds.name.equals("survivors");
      case PROXY_REPLACES_A_SURVIVOR -> bounds.name.equals("stored-survivors");
      case COPY_NEEDS_ONE_HOLDER, ONE_OF_TWO_HOLDERS_IS_A_PROXY -> bounds.holders();
      default -> bounds.name.equals("stops");
    };
  }

  String search() {
    int first = intern(new Log(-1, 0, 0b111, 0, 0, 0, new Naming(0, 0, 0, 0)));
    for (int leader = 0; leader <= B; leader++) {
      var start = new State(new short[SIZE]);
      for (int m = 0; m < 3; m++) {
        start.set(m, STANDING, PROVEN);
        start.set(m, LOG, first);
      }
      start.set(leader, LEADS, 1);
      if (!bounds.name.equals("stored-survivors")) {
        reach(start, "leads", leader, 0);
        continue;
      }
      // This scenario is too large unless it begins with its naming committed.
      for (int other : machines(0b111 & ~(1 << leader))) {
        var naming = new Naming(1 << leader | 1 << other, 0, 1, 1);
        State named = start.copy();
        named.values[COMMITTED] = (short) intern(new Log(first, 0, 0b111, 0, 1, 0, naming));
        for (int m = 0; m < 3; m++) {
          named.set(m, LOG, named.values[COMMITTED]);
          named.set(m, COMMIT, named.values[COMMITTED]);
        }
        reach(named, "leads, and has named itself and", leader, 1 << other);
      }
    }
    while (violation == null && !queue.isEmpty()) {
      now = queue.element().state;
      path = queue.remove().step;
      for (int m = 0; m < 4; m++) {
        copyDiskTo(m);
        if (now.get(m, STANDING) != ABSENT) {
          act(m);
        }
      }
    }
    return "%,d states, %s".formatted(states, violation == null ? "safe" : "UNSAFE" + trace());
  }

  void act(int m) {
    if (now.values[REBOOTS] < bounds.reboots && now.get(m, STANDING) == PROVEN) {
      step("reboots", m, 0, s -> {
        reboot(s, m);
        s.values[REBOOTS]++;
      });
    }
    for (int others = 0; others < 16; others++) {
      if (areOtherNodes(m, others)) {
        elect(m, others, -1);
        stopCleanly(m, others);
        if (now.get(m, LEADS) == 1) {
          round(m, others);
          admit(m, others, -1);
        }
        for (int node = 0; node < 3 && bounds.storedProxies(); node++) {
          if (now.values[STORE + node] != 0 && !has(nodes(others | 1 << m), node)) {
            elect(m, others, STORED + node);
            if (now.get(m, LEADS) == 1) {
              admit(m, others, STORED + node);
            }
          }
        }
        if (Integer.bitCount(others) == 1) {
          redeem(m, Integer.numberOfTrailingZeros(others));
        }
      }
    }
    if (bounds.store()) {
      useStore(m);
    }
    if (isGranted(m) && now.get(m, TOKEN) != 0 && now.get(m, STANDING) == UNPROVEN) {
      step("gets its token's answer", m, 0, s -> prove(s, m));
    }
    if (now.get(m, LEADS) == 1) {
      append(m);
    }
  }

  /** The machine that stopped needs any holder, and another needs all. */
  boolean isGranted(int m) {
    return now.get(m, GRANTED) != 0
        && ((now.get(m, HOLDERS) & ~now.get(m, GRANTED)) == 0 || now.get(m, MARKED) == 1
            || mistake == Mistake.COPY_NEEDS_ONE_HOLDER);
  }

  // Faults

  void reboot(State s, int m) {
    s.set(m, STANDING, Math.min(s.get(m, STANDING), UNPROVEN));
    s.set(m, MARKED, 0);
    restart(s, m);
    // A disk with a token of its own keeps those of others, for the start that redeems it.
    if (s.get(m, TOKEN) == 0) {
      dropTokens(s, m);
    }
  }

  void dropTokens(State s, int m) {
    if (mistake != Mistake.UNPROVEN_HOLDER) {
      for (int node = 0; node < 3; node++) {
        dropToken(s, m, node);
      }
    }
  }

  void dropToken(State s, int holder, int node) {
    for (int field = HELD; field < HOLDERS; field += 3) {
      s.set(holder, field + node, 0);
    }
  }

  void restart(State s, int m) {
    follow(s, m);
    s.set(m, GRANTED, 0);
    for (int other = 0; other < 4; other++) {
      s.set(other, ELECTORS, s.get(other, ELECTORS) & ~(1 << m));
    }
  }

  void copyDiskTo(int m) {
    int twin = 4 - m;
    if (NODE[m] != B || now.values[COPIES] == bounds.copies || now.get(twin, STANDING) == ABSENT) {
      return;
    }
    step("gets a copy of the disk of", m, 1 << twin, s -> {
      System.arraycopy(s.values, twin * FIELDS, s.values, m * FIELDS, FIELDS);
      reboot(s, m);
      s.values[COPIES]++;
    });
    step("gets a blank disk", m, 0, s -> {
      Arrays.fill(s.values, m * FIELDS, (m + 1) * FIELDS, (short) 0);
      s.set(m, STANDING, LOST);
      restart(s, m);
      s.values[COPIES]++;
    });
  }

  // Incarnations. Without proxies only B's matter, since only B has two machines.

  boolean isFenced(State s, int m, int by) {
    return s.get(m, STANDING) > LOST && s.get(m, NUMBER) < s.get(by, FENCE + NODE[m])
        && mistake != Mistake.NO_FENCES;
  }

  void merge(State s, int from, int to) {
    for (int node = 0; node < 3; node++) {
      raiseFence(s, to, node, s.get(from, FENCE + node));
    }
    if (isFenced(s, to, to)) {
      reboot(s, to);
      s.set(to, STANDING, LOST);
    }
  }

  void raiseFence(State s, int m, int node, int number) {
    s.set(m, FENCE + node, Math.max(s.get(m, FENCE + node), number));
  }

  boolean takeNumber(State s, int m) {
    if (NODE[m] == B || bounds.proxies()) {
      s.set(m, NUMBER, ++s.values[NUMBERS]);
    }
    if (mistake != Mistake.TOKEN_OUTLIVES_INCARNATION) {
      s.set(m, TOKEN, 0);
    }
    dropTokens(s, m);
    return s.values[NUMBERS] <= bounds.numbers;
  }

  void prove(State s, int m) {
    s.set(m, STANDING, PROVEN);
    s.set(m, TOKEN, 0);
    s.set(m, GRANTED, 0);
    raiseFence(s, m, NODE[m], s.get(m, NUMBER));
  }

  // Clean stops

  void stopCleanly(int m, int holders) {
    int allowed = mistake == Mistake.EITHER_OF_TWO_HOLDERS || bounds.holders() ? 2 : 1;
    if (now.values[STOPS] == bounds.stops || now.get(m, STANDING) != PROVEN
        || Integer.bitCount(holders) != allowed) {
      return;
    }
    State s = now.copy();
    int token = ++s.values[STOPS];
    for (int holder : machines(holders)) {
      if (s.get(holder, STANDING) != PROVEN || isFenced(s, m, holder) || isFenced(s, holder, m)) {
        return;
      }
      s.set(holder, HELD + NODE[m], token);
      if (bounds.proxies()) {
        // Nobody else counts what a leader holds in its own term, so it names only its commits.
        boolean leads = s.get(m, LEADS) == 1 && logs.get(s.get(m, COMMIT)).term == s.get(m, TERM);
        s.set(holder, HELD_LOG + NODE[m], s.get(m, leads ? COMMIT : LOG));
        s.set(holder, HELD_TERM + NODE[m], s.get(m, TERM));
        s.set(holder, HELD_NUMBER + NODE[m], s.get(m, NUMBER));
        merge(s, m, holder);
      }
    }
    if (mistake == Mistake.STORE_AND_PEER) {
      s.values[STORE + NODE[m]] = (short) token;
    }
    s.set(m, TOKEN, token);
    if (mistake != Mistake.STOP_KEEPS_MARK) {
      reboot(s, m);
    }
    if (bounds.holders()) {
      s.set(m, HOLDERS, s.values[SHARED] = (short) nodes(holders));
      s.set(m, MARKED, 1);
    }
    reach(s, "stops, leaving a token with", m, holders);
  }

  void redeem(int m, int holder) {
    int token = now.get(m, TOKEN);
    if (token != 0 && now.get(m, STANDING) == UNPROVEN && now.get(holder, HELD + NODE[m]) == token
        && (now.get(holder, STANDING) == PROVEN || mistake == Mistake.UNPROVEN_HOLDER)
        && !isFenced(now, m, holder)) {
      step("shows its token to", m, 1 << holder, s -> {
        s.set(m, GRANTED, bounds.holders() ? s.get(m, GRANTED) | 1 << NODE[holder] : 1);
        if (mistake != Mistake.TOKEN_NOT_SPENT) {
          dropToken(s, holder, NODE[m]);
        }
        if (bounds.proxies() && mistake != Mistake.REDEEMER_LEARNS_NOTHING) {
          s.set(m, TERM, Math.max(s.get(m, TERM), s.get(holder, TERM)));
          merge(s, holder, m);
        }
      });
    }
  }

  void useStore(int m) {
    int token = now.get(m, TOKEN);
    if (now.get(m, STANDING) == PROVEN && now.values[STOPS] < bounds.stops) {
      step("stops, leaving a token in the store", m, 0, s -> {
        s.set(m, TOKEN, s.values[STORE + NODE[m]] = ++s.values[STOPS]);
        if (bounds.storedProxies()) {
          boolean leads = s.get(m, LEADS) == 1 && logs.get(s.get(m, COMMIT)).term == s.get(m, TERM);
          s.set(STORED + NODE[m], LOG, s.get(m, leads ? COMMIT : LOG));
          s.set(STORED + NODE[m], NUMBER, s.get(m, NUMBER));
          promise(s, m, STORED + NODE[m], s.get(m, TERM));
        }
        reboot(s, m);
      });
    } else if (token != 0 && now.get(m, STANDING) == UNPROVEN && now.values[STORE + NODE[m]] == token) {
      step("spends its token in the store", m, 0, s -> {
        s.set(m, GRANTED, 1);
        if (mistake != Mistake.STORE_IS_NOT_SPENT) {
          s.values[STORE + NODE[m]] = 0;
        }
        if (mistake != Mistake.STORE_PASSES_NOTHING_ON) {
          s.set(m, TERM, Math.max(s.get(m, TERM), s.get(STORED + NODE[m], TERM)));
          merge(s, STORED + NODE[m], m);
        }
      });
    }
  }

  void promise(State s, int m, int proxy, int term) {
    s.set(proxy, TERM, Math.max(s.get(proxy, TERM), term));
    for (int node = 0; node < 3; node++) {
      raiseFence(s, proxy, node, s.get(m, FENCE + node));
    }
  }

  /** The node of a proxy in the store, if that votes for m, or witnesses its admission. */
  int storedProxy(State s, int m, int proxy, int term, boolean voting) {
    boolean agrees = proxy >= 0 && s.get(proxy, TERM) + (voting ? 1 : 0) <= term && !isFenced(s, m, proxy)
        && s.get(proxy, NUMBER) >= s.get(m, FENCE + NODE[proxy])
        && !(voting && isBehind(logOf(s, m), logOf(s, proxy)));
    return agrees ? 1 << NODE[proxy] : 0;
  }

  /** The stopped voters for which these machines vote for m, or witness its admissions. */
  int proxies(State s, int m, int holders, int term, boolean voting) {
    if ((s.values[SHARED] & ~nodes(holders)) != 0 && mistake != Mistake.ONE_OF_TWO_HOLDERS_IS_A_PROXY) {
      return 0;
    }
    int nodes = 0;
    for (int holder : machines(bounds.proxies() ? holders : 0)) {
      for (int node = 0; node < 3; node++) {
        boolean fenced = s.get(holder, HELD_NUMBER + node) < s.get(m, FENCE + node);
        boolean refuses = voting && isBehind(logOf(s, m), logs.get(s.get(holder, HELD_LOG + node)));
        if (s.get(holder, HELD + node) != 0 && s.get(holder, HELD_TERM + node) + (voting ? 1 : 0) <= term
            && (!fenced || mistake == Mistake.PROXY_OUTLIVES_FENCE)
            && (!refuses || mistake == Mistake.PROXY_IGNORES_LOG)) {
          nodes |= 1 << node;
        }
      }
    }
    return nodes;
  }

  /** A proven majority, in which proxies count, and a majority of disks, in which they do not. */
  boolean vouch(int provenNodes, int machines, Log log) {
    return isMajority(Integer.bitCount(provenNodes & log.voters), log)
        && (isMajority(Integer.bitCount(nodes(machines) & log.voters), log)
            || mistake == Mistake.PROXY_REPLACES_A_DISK);
  }

  // Raft, with the guard's rules

  void elect(int m, int others, int stored) {
    State s = now.copy();
    Log log = logOf(s, m);
    int term = Math.max(s.get(m, TERM), stored < 0 ? 0 : s.get(stored, TERM));
    for (int voter : machines(others)) {
      merge(s, voter, m);
    }
    int proven = s.get(m, STANDING) == PROVEN ? 1 << m : 0;
    int lost = s.get(m, STANDING) == LOST ? 1 : 0;
    for (int voter : machines(others)) {
      merge(s, m, voter);
      boolean behind = isBehind(log, logOf(s, voter));
      boolean yields = !has(logOf(s, voter).voters, voter) && !isBehind(log, logs.get(s.get(voter, COMMIT)));
      if (behind && !yields) {
        return;
      }
      term = Math.max(term, s.get(voter, TERM));
      proven |= has(log.voters, voter) && s.get(voter, STANDING) == PROVEN && !behind ? 1 << voter : 0;
      lost += has(log.voters, voter) && s.get(voter, STANDING) == LOST ? 1 : 0;
    }
    int witnesses = nodes(proven) | proxies(s, m, proven, term + 1, true) | storedProxy(s, m, stored, term + 1, true);
    boolean majority = (s.get(m, STANDING) == PROVEN || bounds.proxies())
        && vouch(witnesses, others | 1 << m, log)
        && (haveTheSurvivors(s, m, witnesses) || mistake == Mistake.TWO_VERDICTS)
        && (haveTheSurvivors(s, m, nodes(others | 1 << m))
            || mistake == Mistake.TWO_VERDICTS || mistake == Mistake.PROXY_REPLACES_A_SURVIVOR);
    boolean unanimous = (electorate(s, m) & ~nodes(others | 1 << m)) == 0 && !isMajority(lost, log);
    if (!has(log.voters, m) || ++term > bounds.terms || log.length == bounds.entries
        || !(majority || unanimous)) {
      return;
    }
    if (s.get(m, STANDING) != PROVEN) {
      if (mistake != Mistake.CANDIDATE_KEEPS_INCARNATION && !takeNumber(s, m)) {
        return;
      }
      prove(s, m);
    }
    if (stored >= 0 && mistake != Mistake.STORED_PROXY_FORGETS) {
      promise(s, m, stored, term);
    }
    int unproven = 0;
    for (int voter : machines(others)) {
      merge(s, m, voter);
      follow(s, voter);
      s.set(voter, TERM, term);
      unproven |= s.get(voter, STANDING) != PROVEN && has(log.voters, voter) ? 1 << voter : 0;
    }
    s.set(m, TERM, term);
    s.set(m, LEADS, 1);
    s.set(m, ELECTORS, unanimous ? unproven : 0);
    extend(s, m, log.voters, log.learners);
    reach(s, "is elected by", m, others);
  }

  /** The nodes whose votes make an election unanimous. */
  int electorate(State s, int m) {
    Log log = logOf(s, m);
    int survivors = log.naming.latest;
    if (survivors != 0
        && (isNamingCommitted(s, m) || log.naming.earlier == survivors || mistake == Mistake.SURVIVORS_BEFORE_THE_COMMIT)) {
      return survivors;
    }
    if (Integer.bitCount(log.voters) % 2 == 1) {
      return log.voters;
    }
    int leavers = logs.get(s.get(m, COMMIT)).voters & ~log.learners;
    return log.voters
        | (mistake == Mistake.LEARNERS_NOT_HEARD ? 0 : log.learners)
        | (mistake == Mistake.LEAVERS_NOT_HEARD ? 0 : leavers);
  }

  boolean isNamingCommitted(State s, int m) {
    return logs.get(s.get(m, COMMIT)).length >= logOf(s, m).naming.at;
  }

  boolean haveTheSurvivors(State s, int m, int nodes) {
    Naming naming = logOf(s, m).naming;
    boolean free = isNamingCommitted(s, m) || mistake == Mistake.FREE_BEFORE_THE_COMMIT;
    return ((naming.latest | (free ? 0 : naming.earlier)) & ~nodes) == 0;
  }

  /** A write, or the next step of dropping a voter and taking it back. */
  void append(int m) {
    Log log = logOf(now, m);
    if (log.length == bounds.entries || now.get(m, COMMIT) != now.get(m, LOG)) {
      return;
    }
    step("appends a write", m, 0, s -> extend(s, m, log.voters, log.learners));
    for (int survivors : new int[] {0, 0b011, 0b101, 0b110}) {
      if (log.naming.count < bounds.namings() && log.voters == 0b111
          && (survivors == 0 ? log.naming.latest != 0 : has(survivors, m))) {
        var naming = new Naming(survivors, log.naming.latest, log.length + 1, log.naming.count + 1);
        step("names as survivors", m, survivors, s -> s.set(m, LOG,
            intern(new Log(s.get(m, LOG), s.get(m, TERM), log.voters, 0, log.length + 1, log.changes, naming))));
      }
    }
    if (log.changes == bounds.changes) {
      return;
    }
    int missing = 0b111 & ~log.voters;
    if (log.learners != 0) {
      step("appends a promotion", m, 0, s -> extend(s, m, 0b111, 0));
    } else if (missing != 0) {
      step("appends a learner", m, 0, s -> extend(s, m, log.voters, missing));
    } else {
      for (int absent : machines(0b111 & ~(1 << NODE[m]))) {
        step("appends the removal of", m, 1 << absent, s -> extend(s, m, 0b111 & ~(1 << absent), 0));
      }
    }
  }

  /** Replicates, and with a proven majority commits and serves a read. */
  void round(int m, int others) {
    State s = now.copy();
    if (!feed(s, m, others, true)) {
      return;
    }
    int quorum = provenVoters(s, m, others) | 1 << NODE[m];
    if (isMajority(Integer.bitCount(quorum), logOf(s, m))
        && (haveTheSurvivors(s, m, quorum) || mistake == Mistake.TWO_VERDICTS)) {
      if (!isPrefix(s.values[COMMITTED], s.get(m, LOG))) {
        violation = new Step(path, "lacks a commit, yet has a majority with", m, others);
      }
      s.values[COMMITTED] = (short) s.get(m, LOG);
      s.set(m, COMMIT, s.get(m, LOG));
    }
    reach(s, "replicates to", m, others);
  }

  boolean feed(State s, int m, int others, boolean withFences) {
    Log log = logOf(s, m);
    for (int other : machines(others)) {
      if (s.get(other, TERM) > s.get(m, TERM) || isFenced(s, m, other) || isFenced(s, other, m)) {
        return false;
      }
      if (withFences) {
        merge(s, m, other);
      }
      follow(s, other);
      s.set(other, TERM, s.get(m, TERM));
      if (has(log.voters | log.learners, other)) {
        s.set(other, LOG, s.get(m, LOG));
        // A follower's commit index matters only for changes of members.
        if (logs.get(s.get(m, COMMIT)).changes > logs.get(s.get(other, COMMIT)).changes
            || logs.get(s.get(m, COMMIT)).naming.at > logs.get(s.get(other, COMMIT)).naming.at) {
          s.set(other, COMMIT, s.get(m, COMMIT));
        }
      }
    }
    return true;
  }

  /** An admission may stop after its number, or with its fence at some of the members. */
  void admit(int m, int others, int stored) {
    Log log = logOf(now, m);
    for (int newcomer : machines(others)) {
      int witnesses = others & ~(1 << newcomer);
      State s = now.copy();
      if (s.get(newcomer, STANDING) == PROVEN || !has(log.voters | log.learners, newcomer)
          || !feed(s, m, 1 << newcomer, true) || !takeNumber(s, newcomer)) {
        continue;
      }
      reach(s.copy(), "numbers", m, 1 << newcomer);
      raiseFence(s, m, NODE[newcomer], s.get(newcomer, NUMBER));
      if (!feed(s, m, witnesses, mistake != Mistake.FENCE_AT_LEADER_ONLY)) {
        continue;
      }
      reach(s.copy(), "numbers and fences among", m, others);
      int unheard = ~nodes(others | 1 << m);
      Log committed = logs.get(s.get(m, COMMIT));
      int proven = 1 << m;
      for (int witness : machines(witnesses)) {
        proven |= s.get(witness, STANDING) == PROVEN ? 1 << witness : 0;
      }
      int proxies = has(log.voters, newcomer) ? proxies(s, m, proven, s.get(m, TERM), false) : 0;
      proxies &= ~(1 << NODE[newcomer]);
      proxies |= has(log.voters, newcomer) ? storedProxy(s, m, stored, s.get(m, TERM), false) : 0;
      if (stored >= 0 && mistake != Mistake.STORED_PROXY_FORGETS) {
        promise(s, m, stored, s.get(m, TERM));
      }
      boolean ordinary = committed.changes == log.changes
          && ((log.voters | log.learners) & unheard & ~proxies) == 0
          && vouch(nodes(proven) | proxies, others | 1 << m, log)
          && haveTheSurvivors(s, m, (nodes(proven) | proxies) & ~unheard);
      boolean unanimous = (s.get(m, ELECTORS) & 1 << newcomer) != 0 && (electorate(s, m) & unheard) == 0;
      if (ordinary || unanimous) {
        prove(s, newcomer);
        s.set(m, ELECTORS, s.get(m, ELECTORS) & ~(1 << newcomer));
        reach(s, "admits " + MACHINE[newcomer] + " among", m, others);
      }
    }
  }

  void follow(State s, int m) {
    s.set(m, LEADS, 0);
    s.set(m, ELECTORS, 0);
  }

  int provenVoters(State s, int m, int others) {
    int nodes = 0;
    for (int other : machines(others)) {
      nodes |= s.get(other, STANDING) == PROVEN && has(logOf(s, m).voters, other) ? 1 << NODE[other] : 0;
    }
    return nodes;
  }

  // Logs and sets

  Log logOf(State s, int m) {
    return logs.get(s.get(m, LOG));
  }

  void extend(State s, int m, int voters, int learners) {
    Log log = logOf(s, m);
    int changes = log.changes + (voters == log.voters && learners == log.learners ? 0 : 1);
    Naming naming = changes == log.changes || bounds.namings() == 0
        ? log.naming
        : new Naming(0, log.naming.latest, log.length + 1, log.naming.count);
    s.set(m, LOG, intern(new Log(s.get(m, LOG), s.get(m, TERM), voters, learners, log.length + 1, changes, naming)));
  }

  int intern(Log log) {
    return logIds.computeIfAbsent(log, _ -> logs.add(log) ? logs.size() - 1 : -1);
  }

  boolean isPrefix(int prefix, int log) {
    return log == prefix || (log > 0 && isPrefix(prefix, logs.get(log).parent));
  }

  static boolean isBehind(Log log, Log other) {
    return log.term < other.term || (log.term == other.term && log.length < other.length);
  }

  static boolean isMajority(int count, Log log) {
    return 2 * count > Integer.bitCount(log.voters);
  }

  static boolean has(int nodes, int machine) {
    return (nodes & 1 << NODE[machine]) != 0;
  }

  static int nodes(int machines) {
    return machines & 0b111 | (machines & 0b1000) >> 2;
  }

  boolean areOtherNodes(int m, int others) {
    for (int other : machines(others)) {
      if (now.get(other, STANDING) == ABSENT) {
        return false;
      }
    }
    return !has(nodes(others), m) && Integer.bitCount(nodes(others)) == Integer.bitCount(others);
  }

  static final int[][] SETS = new int[16][];

  static {
    Arrays.setAll(SETS, set -> java.util.stream.IntStream.range(0, 4).filter(m -> (set & 1 << m) != 0).toArray());
  }

  static int[] machines(int set) {
    return SETS[set];
  }

  // The search

  void step(String action, int m, int others, Consumer<State> change) {
    State s = now.copy();
    change.accept(s);
    reach(s, action, m, others);
  }

  void reach(State s, String action, int m, int others) {
    long fingerprint = s.fingerprint();
    int slot = (int) (fingerprint >>> 37);
    for (; seen[slot] != 0; slot = (slot + 1) % seen.length) {
      if (seen[slot] == fingerprint) {
        return;
      }
    }
    if (++states > seen.length * 0.9) {
      throw new IllegalStateException("too many states");
    }
    seen[slot] = fingerprint;
    queue.add(new Reached(s, new Step(path, action, m, others)));
  }

  String trace() {
    var text = new StringBuilder();
    for (Step step = violation; step != null; step = step.before) {
      var others = Arrays.stream(machines(step.others)).mapToObj(m -> MACHINE[m]).toList();
      text.insert(0, "%n    %s %s %s".formatted(MACHINE[step.machine], step.action, String.join(", ", others)));
    }
    return text.toString();
  }
}
