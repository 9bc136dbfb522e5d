package dev.fermata.cli.backup;

import dev.fermata.cli.options.Output;
import dev.fermata.client.Client;
import dev.fermata.client.RefusedException;
import dev.fermata.client.UnknownOutcomeException;
import dev.fermata.core.port.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/**
 * Keeps a cluster at its archive's latest cut. It outlasts outages of either, and keeps no state.
 */
record Standby(ArchiveRestore restore, Client client) {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(2);
  private static final Duration TELL_EVERY = Duration.ofSeconds(10);

  /** Returns once the archive has ended, or the cluster serves. */
  void follow() throws IOException, InterruptedException {
    var loaded = "";
    var tellAt = Instant.MIN;
    for (boolean goesOn = true; ; ) {
      try {
        goesOn = restore.advance();
        if (restore.point().equals(loaded)) {
          Thread.sleep(POLL);
        } else {
          restore.follow(client, _ -> {});
          loaded = restore.point();
        }
        if (!goesOn) {
          Output.tell("The archive has ended at %s, and the standby has all of it.", loaded);
          return;
        }
        if (Instant.now().isAfter(tellAt)) {
          Output.tell("The standby is at %s.", loaded);
          tellAt = Instant.now().plus(TELL_EVERY);
        }
      } catch (ObjectStore.Unavailable | UnknownOutcomeException e) {
        Output.tell("%s Trying again.", e.getMessage());
        Thread.sleep(RETRY_PAUSE);
      } catch (ObjectStore.Damaged e) {
        if (!goesOn) {
          throw e;
        }
        Output.tell("%s Waiting for its cluster to write a new image.", e.getMessage());
        Thread.sleep(TELL_EVERY);
      } catch (RefusedException e) {
        if (client.cluster().path("restoring").asBoolean()) {
          throw e;
        }
        Output.tell("The cluster serves, and so follows the archive no longer.");
        return;
      }
    }
  }
}
