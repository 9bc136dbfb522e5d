package dev.fermata.core.workflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.tuple.Digests;
import java.nio.ByteBuffer;

/**
 * Derives call keys, ids and random numbers from a workflow's secret. They depend on the branch's
 * place in the tree and on what it asks, but not on how branches interleave, so a rewind finds the
 * same ones again. If it has moved them, the {@link Ledger} finds the calls.
 */
final class Keys {
  private static final int KEY_BYTES = 16;

  private Keys() {}

  /** Returns the key for this branch's next occurrence of this request. */
  static ByteString next(ByteString secret, Branch branch, String purpose, ByteString request) {
    var first = derive(secret, branch.path, purpose, request);
    int occurrence = branch.occurrenceOf(number(first));
    // Later keys need the secret too, since a service sees the first key in its reply token.
    return occurrence == 0 ? first : derive(secret, occurrence, "again", first);
  }

  static ByteString derive(ByteString secret, long number, String purpose, ByteString request) {
    var name = purpose.getBytes(UTF_8);
    var text = ByteBuffer.allocate(secret.size() + 12 + name.length + request.size());
    secret.copyTo(text);
    text.putLong(number).putInt(name.length).put(name);
    request.copyTo(text);
    return ByteString.copyFrom(Digests.sha256().digest(text.array()), 0, KEY_BYTES);
  }

  /** Hashes a call's operation and request, whichever branch makes it. */
  static long request(ByteString secret, Intent call) {
    return number(derive(secret, 0, Requests.signature(call), call.getRequest()));
  }

  static long number(ByteString key) {
    long number = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      number = number << Byte.SIZE | Byte.toUnsignedLong(key.byteAt(i));
    }
    return number;
  }

  /**
   * Hashes a branch's path from the root, so that it takes constant space however deep forks nest.
   */
  static long childPath(long parentPath, int ordinal) {
    return scramble(parentPath + ordinal + 1);
  }

  /** Adds a value to a hash. */
  static long mix(long hash, long value) {
    return scramble(scramble(hash + 1) + value);
  }

  private static long scramble(long value) {
    long mixed = value * 0x9e3779b97f4a7c15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xd6e8feb86659fd93L;
    return mixed ^ (mixed >>> 32);
  }
}
