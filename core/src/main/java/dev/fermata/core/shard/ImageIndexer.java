package dev.fermata.core.shard;

import dev.fermata.core.home.leader.Home;
import dev.fermata.core.port.Store;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the entries of one piece of a backup, since old backups lack some indexes. It keeps
 * nothing from one piece to the next, so a replica can start between any two.
 */
final class ImageIndexer {
  private final Store store;
  private @Nullable Home home;

  ImageIndexer(Store store) {
    this.store = store;
  }

  void written(byte[] key, byte[] value) {
    if (Home.indexesWhenRestored(key)) {
      if (home == null) {
        home = new Home(store);
      }
      home.restored(key, value);
    }
  }

  void save() {
    if (home != null) {
      home.save();
    }
  }
}
