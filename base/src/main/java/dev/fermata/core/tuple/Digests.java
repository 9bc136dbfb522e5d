package dev.fermata.core.tuple;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Fingerprints of bytes. */
public final class Digests {
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Digests::newSha256);

  private Digests() {}

  public static ByteString sha256(ByteString bytes) {
    return UnsafeByteOperations.unsafeWrap(sha256().digest(bytes.toByteArray()));
  }

  /**
   * This thread's own digest, reset. Finish with it before calling anything that may also use it.
   */
  public static MessageDigest sha256() {
    var digest = SHA_256.get();
    digest.reset(); // Its last user may have been stopped halfway.
    return digest;
  }

  private static MessageDigest newSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
