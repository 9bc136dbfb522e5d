package dev.fermata.replication;

import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Members;
import dev.fermata.replication.schema.Point;

/** A {@link Point} that is cheap to move along the log. */
record Place(long index, int term, Members members) {
  static Place of(Point point) {
    return new Place(point.getIndex(), point.getTerm(), point.getMembers());
  }

  Place after(Entry entry) {
    return new Place(index + 1, entry.getTerm(), entry.hasMembers() ? entry.getMembers() : members);
  }

  Point point() {
    return Point.newBuilder().setIndex(index).setTerm(term).setMembers(members).build();
  }
}
