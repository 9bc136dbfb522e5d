package dev.fermata.core.worker;

import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Position;
import java.util.OptionalLong;

/**
 * Keeps a verdict at a limit from resting on a view that was never true. Ordinary reads share no
 * snapshot, so together they can show what never was, and lead a sound program astray. Unless its
 * claims prove true, the workflow therefore runs once more with all reads at one position.
 *
 * <p>Invariant: {@link #isAtOnePosition} only if all that the run has read is from one snapshot.
 */
final class Retrial {
  private boolean atOnePosition = true;

  /** Whether a retrial has begun, and nobody else has changed the journal since. */
  private boolean begun;

  private boolean readsAtPosition;

  /** The default instance until the first read has chosen one. */
  private Position position = Position.getDefaultInstance();

  private OptionalLong cut = OptionalLong.empty();

  boolean isAtOnePosition() {
    return atOnePosition;
  }

  /** Begins from an event that no claim precedes. */
  void begin(long event) {
    atOnePosition = true;
    begun = true;
    readsAtPosition = true;
    position = Position.getDefaultInstance();
    cut = OptionalLong.of(event);
  }

  /** Where a load must end, since the home still has the events of the first run. */
  OptionalLong cut() {
    return cut;
  }

  void appended() {
    cut = OptionalLong.empty();
  }

  /** Another has changed the journal. */
  void abandon() {
    begun = false;
    readsAtPosition = false;
    cut = OptionalLong.empty();
  }

  /** The run replays events that may hold reads. */
  void loadedEvents() {
    atOnePosition &= begun;
  }

  void rewound(long event) {
    leavePosition();
    if (cut.orElse(event) > event) {
      cut = OptionalLong.of(event);
    }
  }

  /** The run needs the present: it is rewound, or the position is gone. */
  void leavePosition() {
    readsAtPosition = false;
  }

  /** A position that is yet to be chosen will have that change. */
  void watchFired() {
    readsAtPosition &= position.equals(Position.getDefaultInstance());
  }

  boolean readsAtPosition() {
    return readsAtPosition;
  }

  Find atPosition(Find find) {
    return find.toBuilder().setSnapshot(position).build();
  }

  /** Returns the page as an ordinary read would give it. */
  Found found(Found page) {
    position = page.getSnapshot();
    return page.toBuilder().clearSnapshot().build();
  }

  void readElsewhere() {
    atOnePosition = false;
  }
}
