package dev.fermata.node.security;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashSet;

/** The files of an authority, or of one node. */
record Folder(Path path) {
  static final String AUTHORITY = "authority.pem";
  static final String AUTHORITY_KEY = "authority.key";
  static final String CERTIFICATE = "node.pem";
  static final String KEY = "node.key";
  static final String TOKENS_KEY = "tokens.key";
  static final String REVOKED = "revoked";

  boolean has(String name) {
    return Files.exists(path.resolve(name));
  }

  String read(String name) {
    try {
      return TextFiles.read(path.resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(
          TextFiles.explain(e) + (has(name) ? "" : " 'fermata certify' makes it."), e);
    }
  }

  /**
   * Writes a file atomically. It starts as a temporary file, so only its owner can ever read it.
   */
  void write(String name, String text) {
    try {
      var draft = Files.createTempFile(PrivateFolders.create(path), name, null);
      Files.move(Files.writeString(draft, text), path.resolve(name), ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + path.resolve(name) + ": " + e, e);
    }
  }

  void addRevocations(String lines) {
    var all = new LinkedHashSet<>((has(REVOKED) ? read(REVOKED) : "").lines().toList());
    if (all.addAll(lines.lines().toList())) {
      write(REVOKED, String.join("\n", all) + "\n");
    }
  }

  byte[] tokensKey() {
    var key = TextFiles.uncommented(read(TOKENS_KEY));
    if (!key.matches("[0-9a-fA-F]{" + 2 * Tokens.KEY_BYTES + "}")) {
      throw new IllegalStateException(path.resolve(TOKENS_KEY) + " is damaged. Copy it again.");
    }
    return HexFormat.of().parseHex(key);
  }

  /** Reads the revocations. A missing file means none, but an unreadable file is an error. */
  Revocations revocations() {
    return Revocations.parse(Files.notExists(path.resolve(REVOKED)) ? "" : read(REVOKED));
  }

  Revocations requiredRevocations() {
    if (Files.notExists(path.resolve(REVOKED))) {
      throw new IllegalStateException(
          path.resolve(REVOKED)
              + " is missing. Copy it again, or make it empty to revoke nothing.");
    }
    return Revocations.parse(read(REVOKED));
  }
}
