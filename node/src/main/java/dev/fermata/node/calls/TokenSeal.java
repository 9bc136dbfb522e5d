package dev.fermata.node.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.schema.TokenLoan;
import dev.fermata.core.tuple.Digests;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Encrypts an OAuth client's tokens for those nodes that have its secret too. */
record TokenSeal(OAuthClient client) {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Is equal on nodes that ask for tokens in the same way. */
  ByteString name() {
    return digest("name");
  }

  ByteString nameOf(String token) {
    return digest("token " + token);
  }

  ByteString seal(TokenLoan loan) {
    var nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    try {
      return ByteString.copyFrom(nonce)
          .concat(run(Cipher.ENCRYPT_MODE, nonce, loan.toByteString()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }

  Optional<TokenLoan> open(ByteString sealed) {
    if (sealed.size() < NONCE_BYTES + TAG_BITS / Byte.SIZE) {
      return Optional.empty();
    }
    try {
      var nonce = sealed.substring(0, NONCE_BYTES).toByteArray();
      return Optional.of(
          TokenLoan.parseFrom(run(Cipher.DECRYPT_MODE, nonce, sealed.substring(NONCE_BYTES))));
    } catch (GeneralSecurityException | InvalidProtocolBufferException _) {
      return Optional.empty();
    }
  }

  private ByteString run(int mode, byte[] nonce, ByteString input) throws GeneralSecurityException {
    var cipher = Cipher.getInstance("AES/GCM/NoPadding");
    var key = new SecretKeySpec(digest("key").toByteArray(), "AES");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
    return ByteString.copyFrom(cipher.doFinal(input.toByteArray()));
  }

  private ByteString digest(String purpose) {
    var request = client.tokenRequest();
    var secret = request.http().toByteString().concat(request.body());
    return Digests.sha256(ByteString.copyFromUtf8(purpose + " " + client).concat(secret));
  }
}
