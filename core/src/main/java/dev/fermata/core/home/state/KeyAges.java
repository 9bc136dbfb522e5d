package dev.fermata.core.home.state;

import dev.fermata.core.schema.SentKeys;

/**
 * When the keys of a consumer's deeds were first sent. Its attempts at one tuple are workflows of
 * their own that share those keys, so each ends with this in its status, and the trigger starts the
 * next one with it.
 *
 * <p>Invariant: no key that was sent is taken for younger than it is. One that was not sent is
 * taken for sent only if earlier attempts have made more than {@link #MAX_KEYS} deeds.
 */
final class KeyAges {
  /** With this many for each of its runs, a trigger's state still fits in a tuple. */
  private static final int MAX_KEYS = 32;

  private final SentKeys.Builder sent;

  /** This attempt's own unlisted keys do not count here, since its calls know their own times. */
  private final long earlierOthersWallMillis;

  KeyAges(SentKeys sent, SentKeys byEarlierAttempts) {
    this.earlierOthersWallMillis = byEarlierAttempts.getOthersWallMillis();
    this.sent = sent.toBuilder();
  }

  /** The wall time at which a service may first have seen the key, or 0. */
  long firstSent(String key) {
    int index = indexOf(key);
    return index < 0 ? earlierOthersWallMillis : sent.getKeys(index).getWallMillis();
  }

  /** Replaces what is known of the key, since an operator may have begun its lifetime anew. */
  void note(String key, long wallMillis) {
    var entry = SentKeys.Key.newBuilder().setHash(key.hashCode()).setWallMillis(wallMillis);
    int index = indexOf(key);
    if (index >= 0) {
      sent.setKeys(index, entry);
    } else if (sent.getKeysCount() < MAX_KEYS) {
      sent.addKeys(entry);
    } else if (sent.getOthersWallMillis() == 0 || wallMillis < sent.getOthersWallMillis()) {
      sent.setOthersWallMillis(wallMillis);
    }
  }

  SentKeys stored() {
    return sent.build();
  }

  private int indexOf(String key) {
    for (int i = 0; i < sent.getKeysCount(); i++) {
      if (sent.getKeys(i).getHash() == key.hashCode()) {
        return i;
      }
    }
    return -1;
  }
}
