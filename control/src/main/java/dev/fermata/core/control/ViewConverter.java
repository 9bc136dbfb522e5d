package dev.fermata.core.control;

import dev.fermata.core.port.Formats;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.view.Views;
import java.util.Optional;

/**
 * Converts a view that an earlier release has stored, in a node's record or in the control group's
 * state or log. It keeps its version, since every node converts it alike.
 *
 * <p>Invariant: a node saves the converted view before it opens any replica. Every release refuses
 * a folder whose view requires a later format, so none can open what this build has written.
 */
public final class ViewConverter {
  /** The format of the earliest release whose folders open in place. */
  private static final int OLDEST_IN_PLACE = 6;

  private static final int FIRST_TO_RESTORE_STAMPS = 11;

  private ViewConverter() {}

  public static View convert(View view) {
    if (!Views.isBootstrapped(view) || view.getFormat() >= Formats.OLDEST) {
      return view;
    }
    var converted = view.toBuilder().setFormat(Formats.OLDEST).setRequiredFormat(Formats.OLDEST);
    if (view.hasOrigin() && view.getFormat() < FIRST_TO_RESTORE_STAMPS) {
      Stamps.inherit(converted, Stamps.unknownUpTo(view.getOrigin().getPosition()));
    }
    return converted.build();
  }

  /** Why this build cannot take over a data folder that holds this view. */
  public static Optional<String> whyNot(View view) {
    if (!Views.isBootstrapped(view) || view.getFormat() >= OLDEST_IN_PLACE) {
      return Optional.empty();
    }
    return Optional.of(
        ("This data folder is in a format before %d, which Fermata %s cannot upgrade in place. It was"
                + " not changed. Take a backup with the version that wrote it, and restore that.")
            .formatted(OLDEST_IN_PLACE, Formats.VERSION));
  }
}
