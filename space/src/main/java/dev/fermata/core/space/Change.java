package dev.fermata.core.space;

import com.google.protobuf.ByteString;
import dev.fermata.core.tuple.Json;
import org.jspecify.annotations.Nullable;

/** What a commit does to the count of one tuple. The tuple is parsed at most once, if at all. */
public final class Change {
  private final ByteString tuple;
  private final long amount;
  private @Nullable Json parsed;

  Change(ByteString tuple, long amount) {
    this.tuple = tuple;
    this.amount = amount;
  }

  public ByteString tuple() {
    return tuple;
  }

  public long amount() {
    return amount;
  }

  Json parsed() {
    if (parsed == null) {
      parsed = Json.parse(tuple);
    }
    return parsed;
  }
}
