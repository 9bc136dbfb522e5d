package dev.fermata.core.home.tables;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Start;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Json;

/** Tells whether two starts have the same input. The scale of a number does not count. */
public final class Inputs {
  /** Half a SHA-256 is enough to tell inputs apart. Older records have the whole digest. */
  private static final int DIGEST_BYTES = 16;

  private Inputs() {}

  public static boolean areEqual(Start one, Start other) {
    return Json.withoutScale(one.getInput()).equals(Json.withoutScale(other.getInput()));
  }

  /** What stands for the input once that is purged. */
  public static ByteString digest(Start start) {
    return wholeDigest(start).substring(0, DIGEST_BYTES);
  }

  public static boolean hasDigest(Start start, ByteString digest) {
    return wholeDigest(start).startsWith(digest);
  }

  private static ByteString wholeDigest(Start start) {
    return Digests.sha256(Json.withoutScale(start.getInput()));
  }
}
