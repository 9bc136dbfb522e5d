package dev.fermata.node.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.core.port.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and authenticates another store's objects, with their names, by AES-256-GCM. An archive
 * can have more objects than random nonces allow for one key. So each gets a key of its own, by
 * HKDF from a random salt, and its nonce is fixed.
 */
final class EncryptedStore implements ObjectStore {
  private static final int KEY_BYTES = 32;
  private static final int SALT_BYTES = 32;
  private static final GCMParameterSpec NONCE = new GCMParameterSpec(128, new byte[12]);

  private final ObjectStore store;
  private final byte[] secret;
  private final SecureRandom random = new SecureRandom();

  EncryptedStore(ObjectStore store, Path keyFile) {
    this.store = store;
    try (var in = Files.newInputStream(keyFile)) {
      secret = in.readNBytes(KEY_BYTES + 1);
    } catch (IOException e) {
      throw new Unavailable("Cannot read the key: " + e, e);
    }
    if (secret.length != KEY_BYTES) {
      throw new Unavailable(keyFile + " must hold 32 bytes, as from 'openssl rand 32'.", null);
    }
  }

  @Override
  public byte @Nullable [] get(String name) {
    var sealed = store.get(name);
    return sealed == null ? null : decrypt(name, sealed);
  }

  @Override
  public @Nullable Stat stat(String name) {
    return store.stat(name);
  }

  @Override
  public boolean create(String name, byte[] content) {
    return store.create(name, encrypt(name, content));
  }

  @Override
  public boolean compareAndSet(String name, byte[] expected, byte[] content) {
    var sealed = store.get(name);
    return sealed != null
        && Arrays.equals(decrypt(name, sealed), expected)
        && store.compareAndSet(name, sealed, encrypt(name, content));
  }

  @Override
  public List<String> list(String folder, String after, int limit) {
    return store.list(folder, after, limit);
  }

  @Override
  public void delete(String name) {
    store.delete(name);
  }

  private byte[] encrypt(String name, byte[] content) {
    var salt = new byte[SALT_BYTES];
    random.nextBytes(salt);
    try {
      var cipher = cipher(Cipher.ENCRYPT_MODE, name, salt);
      var sealed = Arrays.copyOf(salt, SALT_BYTES + cipher.getOutputSize(content.length));
      cipher.doFinal(content, 0, content.length, sealed, SALT_BYTES);
      return sealed;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("This JDK cannot encrypt: " + e, e);
    }
  }

  private byte[] decrypt(String name, byte[] sealed) {
    int from = Math.min(SALT_BYTES, sealed.length);
    try {
      return cipher(Cipher.DECRYPT_MODE, name, Arrays.copyOf(sealed, SALT_BYTES))
          .doFinal(sealed, from, sealed.length - from);
    } catch (AEADBadTagException _) {
      throw new Damaged(name + " is damaged, or was not written with this key.");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("This JDK cannot decrypt: " + e, e);
    }
  }

  private Cipher cipher(int mode, String name, byte[] salt) throws GeneralSecurityException {
    var derivation =
        HKDFParameterSpec.ofExtract().addIKM(secret).addSalt(salt).thenExpand(null, KEY_BYTES);
    var cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, KDF.getInstance("HKDF-SHA256").deriveKey("AES", derivation), NONCE);
    cipher.updateAAD(name.getBytes(UTF_8));
    return cipher;
  }
}
