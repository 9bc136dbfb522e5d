package dev.fermata.replication;

/** How far one start of an unproven follower has come. {@link Admissions} moves it along. */
final class Admission {
  enum Step {
    /** It is being filled. Nothing has changed yet for a twin that may still be at work. */
    CATCHING_UP,
    /** It has been given an incarnation, and must store that before anybody stores the fence. */
    NUMBERED,
    /** The leader has raised the fence, and the other members must store it. */
    FENCED,
    /** It is told with every message that it is proven. */
    ADMITTED
  }

  /** All voters elected this leader, so it needs no proven majority to admit them. */
  final boolean unanimous;

  Step step = Step.CATCHING_UP;
  long incarnation;

  /** It must hold the log up to here. */
  long index;

  /** The other members must answer something later than this. */
  long round;

  Admission(long index, long round, boolean unanimous) {
    this.index = index;
    this.round = round;
    this.unanimous = unanimous;
  }
}
