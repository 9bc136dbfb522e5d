package dev.fermata.core.archive;

import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ArchiveSettings.Mode;
import dev.fermata.core.schema.ArchiveSettings.State;

/** Tells a backup from a standby. */
public final class ArchiveModes {
  public static final String CHOOSE =
      "An earlier release started this archive, and it needs a mode. Until you run 'fermata archive URL' with"
          + " --backup or --standby, it acts as a standby: every answer and every call waits for it.";

  private ArchiveModes() {}

  /** An archive with no mode counts as a standby, since its operator may rely on a promotion. */
  public static boolean isStandby(ArchiveSettings settings) {
    return settings.getState() != State.OFF && settings.getMode() != Mode.BACKUP;
  }

  /**
   * Whether these settings alone do not show that the archive is no standby, and has ceased to be
   * one.
   */
  static boolean mayHoldOutput(ArchiveSettings settings) {
    return settings.getState() != State.OFF
        && !settings.getNeverStandby()
        && settings.getReleasedSince() != settings.getSince();
  }

  public static boolean isUnchosen(ArchiveSettings settings) {
    return settings.getState() == State.RUNNING && settings.getMode() == Mode.UNCHOSEN;
  }
}
