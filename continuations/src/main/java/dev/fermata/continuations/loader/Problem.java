package dev.fermata.continuations.loader;

import dev.fermata.continuations.runtime.Location;

/** One reason why a program is refused: where, what is wrong, and what to do instead. */
public record Problem(Location location, String what, String instead) {
  @Override
  public String toString() {
    return location + ": " + what + ". " + instead;
  }
}
