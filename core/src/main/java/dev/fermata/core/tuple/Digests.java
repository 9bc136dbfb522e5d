package dev.fermata.core.tuple;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Fingerprints of bytes. */
public final class Digests {
  private Digests() {}

  public static ByteString sha256(ByteString bytes) {
    try {
      var digest = MessageDigest.getInstance("SHA-256");
      return UnsafeByteOperations.unsafeWrap(digest.digest(bytes.toByteArray()));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
