package dev.fermata.verification.simulation.world;

/** What a simulation checks from the inside, beyond what the checker finds in its history. */
public enum Check {
  /** No exception leaves a task: in a real node it would end the process. */
  INVARIANT,
  /** Nothing is logged as an error. */
  NO_ERRORS,
  /** All replicas of a group apply the same commands, with the same results, for ever. */
  ONE_LOG,
  /** A term has one leader. */
  ONE_LEADER,
  /** A workflow runs only on the release of its home's leader, which never falls. */
  ONE_RELEASE,
  /** Once the cluster is idle, the replicas of a group store the same. */
  ONE_STATE,
  /** A client is never told what contradicts an earlier answer, nor refused without cause. */
  HONEST_ANSWERS,
  /** The index of labels says what the records say, and so does a list. */
  INDEX,
  /** The notice of an ending has one key, and so has a call that is retried by hand. */
  ONE_KEY,
  /**
   * A business key is the same in all of a namespace's workflows and clusters, and in no other's.
   */
  BUSINESS_KEYS,
  /** Nothing crosses between namespaces without a grant, and every node obeys a grant's changes. */
  WALLS,
  /**
   * A trigger makes each deed once for a tuple or a time, and commits only what its deeds bear out.
   */
  ONE_DEED,

  /**
   * A call has one lease at a time, and a once call one in all. A lease lasts as long as its worker
   * was told, and a repeat of its claim gets it again.
   */
  LEASES,

  /** A tuple that cannot be served waits, and every other gets its turn. */
  FAIR_TURNS,

  /** Once a promotion has returned, the old cluster answers and sends nothing. */
  ONE_CLUSTER,
  /**
   * Inputs reach a program in the order in which they came, and a rewind gives no reply to another
   * question. One that changes no call or wait is invisible.
   */
  REPLIES,
  /** A patch is false exactly where older code has passed it, and a ramp gets only its share. */
  PATCHES,
  /** A restored cluster has exactly the commits below its backup's position. */
  EXACT_BACKUP,
  /**
   * A prepare is confirmed if the run that committed has used it, and only then and thereafter. Any
   * other is released.
   */
  ONE_ENDING,

  /** No tuple has fewer copies than workflows were told that they have reserved. */
  RESERVATIONS,
  /** No task, stored value, message or queue is larger than its bound. */
  BOUNDS,
  /** No workflow that was accepted aborts for want of capacity. */
  ACCEPTED_WORK,
  /** Soon after a stall, latency is normal again and nothing is refused. */
  RECOVERS,
  /** Once the faults are over, all that was asked gets done. */
  FINISHES,
  /** And then every replica serves, and no hold, attempt, waiter or move is left. */
  NOTHING_LEFT,
  /** Some fault struck while work was under way. */
  FAULTS_HIT
}
