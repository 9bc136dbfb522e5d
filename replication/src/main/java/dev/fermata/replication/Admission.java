package dev.fermata.replication;

/** The progress of admitting one run of an unproven follower. {@link Admissions} advances it. */
final class Admission {
  enum Step {
    /** The follower is receiving the log. Another machine with its node id is not fenced yet. */
    CATCHING_UP,
    /** The follower has a new incarnation, and must store it before any member stores the fence. */
    NUMBERED,
    /** The leader has raised the fence, and other members must store it. */
    FENCED,
    /** Every message to the follower now tells it that it is proven. */
    ADMITTED
  }

  /** Whether all voters elected this leader. If so, admitting them needs no proven majority. */
  final boolean unanimous;

  Step step = Step.CATCHING_UP;
  long incarnation;

  /** The follower must hold the log up to this index before the next step. */
  long index;

  /** The other members must answer a message of a later round than this before the next step. */
  long round;

  Admission(long index, long round, boolean unanimous) {
    this.index = index;
    this.round = round;
    this.unanimous = unanimous;
  }

  /**
   * The latest round that a member has answered in the way that the next step needs. A new number
   * voids the follower's stop token, so it waits for disks that could also store the fence.
   */
  long roundAnsweredBy(FollowerProgress member) {
    return step == Step.CATCHING_UP
        ? Math.min(member.storedRound, member.testedRound)
        : member.storedRound;
  }
}
