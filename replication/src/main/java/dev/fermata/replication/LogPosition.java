package dev.fermata.replication;

import dev.fermata.core.port.Formats;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Members;
import dev.fermata.replication.schema.Point;

/** A {@link Point} as a plain record, which is cheaper to advance than the protobuf message. */
record LogPosition(long index, int term, Members members, int format) {
  static LogPosition of(Point point) {
    return new LogPosition(
        point.getIndex(), point.getTerm(), point.getMembers(), Formats.named(point.getFormat()));
  }

  LogPosition after(Entry entry) {
    return new LogPosition(
        index + 1, entry.getTerm(), membersAfter(entry), Math.max(format, entry.getFormat()));
  }

  private Members membersAfter(Entry entry) {
    if (entry.hasSurvivors()) {
      return members.toBuilder().setSurvivors(entry.getSurvivors()).build();
    }
    return entry.hasMembers() ? entry.getMembers() : members;
  }

  Point point() {
    return Point.newBuilder()
        .setIndex(index)
        .setTerm(term)
        .setMembers(members)
        .setFormat(format)
        .build();
  }
}
