package dev.fermata.core.tuple;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Reads the values at some paths of a stored tuple, and builds nothing for the rest of it. */
final class Projection {
  private final List<String> names = new ArrayList<>(1);
  private final List<Projection> inner = new ArrayList<>(1);
  private boolean isWhole;

  /** Adds a path, and returns this. The empty path stands for the whole tuple. */
  Projection with(List<String> path) {
    var at = this;
    for (var name : path) {
      if (!at.names.contains(name)) {
        at.names.add(name);
        at.inner.add(new Projection());
      }
      at = at.inner.get(at.names.indexOf(name));
    }
    at.isWhole = true;
    return this;
  }

  Json of(ByteString tuple) {
    return isWhole ? Json.parse(tuple) : of(JsonScanner.scanUntil(tuple, names), JsonText.ROOT);
  }

  private Json of(JsonText json, int value) {
    if (isWhole) {
      return json.tree(value);
    }
    var fields = new TreeMap<String, Json>();
    for (int i = 0; i < names.size(); i++) {
      int field = json.field(value, names.get(i));
      if (field != JsonText.ABSENT) {
        fields.put(names.get(i), inner.get(i).of(json, field));
      }
    }
    return new Json.Fields(fields);
  }
}
