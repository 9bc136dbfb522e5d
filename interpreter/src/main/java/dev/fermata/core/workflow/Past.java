package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;

/**
 * All that has reached a branch, directly or through others. Two runs in which a branch has the
 * same past have given it the same inputs, so it has done the same in both.
 *
 * @param hash of the results of matches, of the key and kind of each answer, and of what the
 *     answers to questions say
 * @param latestDeed the key of the deed among those answers whose response came last, or empty
 * @param said a sum of the {@link Outputs} that have led here, since the branch was forked
 */
record Past(long hash, ByteString latestDeed, long said) {
  static final Past NONE = new Past(0, ByteString.EMPTY, 0);

  Past with(long input) {
    return new Past(Keys.mix(hash, input), latestDeed, said);
  }

  Past saying(long output) {
    return new Past(hash, latestDeed, said + output);
  }

  Past silent() {
    return said == 0 ? this : new Past(hash, latestDeed, 0);
  }
}
