package dev.fermata.core.home.state;

import dev.fermata.core.home.tables.StartIndex.Entry;
import dev.fermata.core.home.tables.StartIndex.Section;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.tuple.Labels;
import dev.fermata.core.tuple.Namespace;
import java.util.HexFormat;

/** Says which workflows belong in a list. */
record ListFilter(Browse browse, Namespace namespace) {
  ListFilter(Browse browse) {
    this(
        browse, browse.hasNamespace() ? Namespace.named(browse.getNamespace()) : Namespace.DEFAULT);
  }

  boolean wants(Section section) {
    boolean running = section == Section.RUNNING || section == Section.PAUSED;
    boolean hasReason = section == Section.PAUSED || section == Section.ABORTED;
    boolean inState =
        switch (browse.getState()) {
          case RUNNING -> running;
          case COMMITTED -> section == Section.COMMITTED;
          case ABORTED -> section == Section.ABORTED;
          case ANY, UNRECOGNIZED -> true;
        };
    return inState
        && (!browse.getPaused() || section == Section.PAUSED)
        && (browse.getReason().isEmpty() || hasReason)
        && (browse.getProgram().isEmpty() || running);
  }

  boolean matches(Entry entry) {
    var value = entry.value();
    return wants(entry.section())
        && Labels.haveAll(entry.labels(), browse.getLabelsList())
        && isWanted(entry.workflow())
        && entry.startedMillis() >= browse.getSinceWallMillis()
        && (!browse.hasUntilWallMillis() || entry.startedMillis() < browse.getUntilWallMillis())
        && (browse.getType().isEmpty()
            || browse.getType().equals(Namespace.localName(value.getType())))
        && (browse.getReason().isEmpty() || browse.getReason().equals(value.getReason()))
        && (browse.getProgram().isEmpty()
            || HexFormat.of()
                .formatHex(value.getProgram().toByteArray())
                .startsWith(browse.getProgram()));
  }

  boolean isWanted(String id) {
    return namespace.owns(id) && Namespace.localName(id).startsWith(browse.getPrefix());
  }
}
