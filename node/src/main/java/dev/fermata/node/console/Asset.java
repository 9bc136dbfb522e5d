package dev.fermata.node.console;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;

/** One of the console's files. */
public record Asset(String type, byte[] content) {
  /**
   * The Content Security Policy, a second defence against scripts in tuples. The first is that the
   * console shows data only as text nodes; Trusted Types make the browser enforce that.
   */
  public static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html",
          "css", "text/css",
          "js", "text/javascript",
          "svg", "image/svg+xml",
          "yaml", "application/yaml");

  /** Reads an asset from the class path, which may block. The name may be untrusted. */
  public static Optional<Asset> named(String name) {
    var type = TYPES.get(name.substring(name.indexOf('.') + 1));
    if (type == null || !name.matches("[a-z]+\\.[a-z]+")) {
      return Optional.empty();
    }
    try (var in = Asset.class.getResourceAsStream(name)) {
      return in == null
          ? Optional.empty()
          : Optional.of(new Asset(type + "; charset=utf-8", in.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
