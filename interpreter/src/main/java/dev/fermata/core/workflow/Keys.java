package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.IntentOrBuilder;
import dev.fermata.core.schema.Start;
import dev.fermata.core.tuple.TimedIds;
import dev.fermata.core.workflow.format.Scratch;
import java.util.HexFormat;

/**
 * Derives call keys, ids and random numbers from a workflow's secret. They depend on the branch's
 * place in the tree and on what it asks, but not on how branches interleave, so a rewind finds the
 * same ones again. If it has moved them, the {@link Ledger} finds the calls.
 */
public final class Keys {
  private static final int KEY_BYTES = 16;
  private static final ByteString LASTING = ByteString.copyFromUtf8("last");
  private static final ByteString PEEK = ByteString.copyFromUtf8("peek");

  private Keys() {}

  /** Returns the key for this branch's next occurrence of this request. */
  static ByteString next(ByteString secret, Branch branch, String purpose, ByteString request) {
    return next(secret, branch, derive(secret, branch.path, purpose, request));
  }

  /** The same for a call. Its operation follows the purpose. */
  static ByteString next(ByteString secret, Branch branch, String purpose, IntentOrBuilder call) {
    return next(secret, branch, hash(secret, branch.path, purpose, call).first(KEY_BYTES));
  }

  private static ByteString next(ByteString secret, Branch branch, ByteString first) {
    int occurrence = branch.occurrenceOf(number(first));
    // Later keys need the secret too, since a service sees the first key in its reply token.
    return occurrence == 0 ? first : derive(secret, occurrence, "again", first);
  }

  static ByteString derive(ByteString secret, long number, String purpose, ByteString request) {
    var text = Scratch.empty().add(secret).addLong(number);
    int name = text.beginPart();
    return text.add(purpose).endPart(name).add(request).hash().first(KEY_BYTES);
  }

  /**
   * The id carries a time that every replay and every attempt at a consumer's tuple finds alike. It
   * may be long past, since a home never refuses a child whose id the cluster has made.
   */
  static String idOfChild(Start parent, ByteString secretOfChild) {
    var random = derive(secretOfChild, 0, "id", ByteString.EMPTY);
    if (!parent.getHasTimedChildren()) {
      return HexFormat.of().formatHex(random.toByteArray());
    }
    long time = parent.hasRun() ? parent.getRun().getDueWallMillis() : parent.getWallMillis();
    var bits = random.asReadOnlyByteBuffer();
    return TimedIds.of(time, bits.getLong(), bits.getLong());
  }

  /** Marks a memo's key, so that whoever loads the call table knows not to evict it. */
  static ByteString lasting(ByteString key) {
    return key.substring(0, KEY_BYTES - LASTING.size()).concat(LASTING);
  }

  static ByteString lasting(ByteString secret, String purpose, int number) {
    return lasting(derive(secret, number, purpose, ByteString.EMPTY));
  }

  static boolean isLasting(ByteString key) {
    return isMarked(key, LASTING);
  }

  /** Marks a peek's memo. It holds a tuple, so it counts towards the limit on answers. */
  static ByteString ofPeek(ByteString key) {
    return key.substring(0, KEY_BYTES - PEEK.size()).concat(PEEK);
  }

  static boolean isOfPeek(ByteString key) {
    return isMarked(key, PEEK);
  }

  private static boolean isMarked(ByteString key, ByteString mark) {
    // Every answer comes by here, and endsWith would allocate.
    int from = key.size() - mark.size();
    for (int i = 0; i < mark.size(); i++) {
      if (from < 0 || key.byteAt(from + i) != mark.byteAt(i)) {
        return false;
      }
    }
    return true;
  }

  /** Hashes a call's operation and request, whichever branch makes it. */
  public static long request(ByteString secret, Intent call) {
    return hash(secret, 0, "", call).firstLong();
  }

  public static long hash(ByteString bytes) {
    return Scratch.empty().add(bytes).hash().firstLong();
  }

  /** Services and journals remember keys, so these bytes must never change. */
  private static Scratch hash(
      ByteString secret, long number, String purpose, IntentOrBuilder call) {
    var text = Scratch.empty().add(secret).addLong(number);
    int name = text.beginPart();
    if (!purpose.isEmpty()) {
      text.add(purpose).addAscii(' ');
    }
    text.add(call.getService()).addAscii(' ').add(call.getOperation());
    if (call.hasPrepares()) {
      var prepares = call.getPrepares();
      text.add(prepares.getAtCommit() ? " votes " : " prepares ")
          .add(prepares.getConfirm())
          .addAscii(' ')
          .add(prepares.getRelease());
    }
    var http = call.getHttp();
    if (!http.getTarget().isEmpty()) {
      text.addAscii('\n').add(http.getMethod()).addAscii(' ').add(http.getTarget());
      for (var header : http.getHeadersList()) {
        text.addAscii('\n').add(header.getName()).add(": ").add(header.getValue());
      }
    }
    return text.endPart(name).add(call.getRequest()).hash();
  }

  public static long number(ByteString key) {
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
  public static long mix(long hash, long value) {
    return scramble(scramble(hash + 1) + value);
  }

  private static long scramble(long value) {
    long mixed = value * 0x9e3779b97f4a7c15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xd6e8feb86659fd93L;
    return mixed ^ (mixed >>> 32);
  }
}
