package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import dev.fermata.core.tuple.Namespace;
import dev.fermata.node.calls.ServiceCredentials.Credential;
import dev.fermata.node.calls.ServiceCredentials.Entry;
import dev.fermata.node.calls.ServiceCredentials.Header;
import dev.fermata.node.calls.ServiceCredentials.Users;
import dev.fermata.node.security.Pem;
import dev.fermata.node.security.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One reading of the file of {@code --service-headers}, and of the files that it names. No error
 * quotes a line, since that holds secrets.
 */
final class CredentialsFile {
  private static final Pattern HEADER = Pattern.compile("([A-Za-z0-9_-]+):\\s*([!-~][ -~]*)");
  private static final Pattern FOR =
      Pattern.compile("for\\s+(\\S+)\\s+(?!namespaces(?:\\s|$))(\\S.*)");
  private static final Pattern OAUTH = Pattern.compile("oauth\\s+(\\S+)\\s+(.+)");
  private static final Pattern SIGN =
      Pattern.compile("sign\\s+(\\S+)\\s+(secret|secret64|key)=(" + Words.VALUE + ")\\s+(.+)");
  private static final Pattern TLS_FILE =
      Pattern.compile("(authority|certificate|key)=(" + Words.VALUE + ")");
  private static final Pattern TLS = Pattern.compile("tls(\\s+" + TLS_FILE + ")+");
  private static final Pattern OURS =
      Pattern.compile(
          "host|connection|transfer-encoding|content-(type|length)|idempotency-key|fermata-.*",
          Pattern.CASE_INSENSITIVE);

  private final Path file;
  private final boolean hasPeers;
  private final Map<Path, String> seen = new HashMap<>();

  /**
   * @param hasPeers whether the node is known to be one of several
   */
  CredentialsFile(Path file, boolean hasPeers) {
    this.file = file;
    this.hasPeers = hasPeers;
  }

  /** What each file held when {@link #parse} read it, also if that then failed. */
  Map<Path, String> seen() {
    return seen;
  }

  /** What the same files hold now. */
  Map<Path, String> lookAgain() {
    var now = new HashMap<>(seen);
    now.replaceAll(
        (path, _) -> {
          try {
            return TextFiles.read(path);
          } catch (IOException e) {
            return TextFiles.explain(e);
          }
        });
    return now;
  }

  private String read(Path path) throws IOException {
    try {
      var text = TextFiles.read(path);
      seen.put(path, text);
      return text;
    } catch (IOException e) {
      seen.put(path, TextFiles.explain(e));
      throw path.equals(file) && !Files.isReadable(file)
          ? new IOException("Cannot read " + file + ". Check --service-headers.", e)
          : new IOException(TextFiles.explain(e), e);
    }
  }

  ServiceCredentials parse() throws IOException {
    var lines = TextFiles.uncommentedLines(read(file));
    var entries = new LinkedHashMap<Integer, Entry>();
    for (int i = 0; i < lines.size(); i++) {
      if (!lines.get(i).isEmpty()) {
        entries.put(i + 1, entry(lines.get(i), where(i + 1)));
      }
    }
    var credentials = new ServiceCredentials(new ArrayList<>(entries.values()));
    checkRivals(credentials, entries);
    for (var line : entries.entrySet()) {
      check(credentials, line.getValue(), where(line.getKey()));
    }
    return credentials;
  }

  private String where(int line) {
    return "Line %d of %s".formatted(line, file);
  }

  private Entry entry(String line, String where) throws IOException {
    var parts = (line + " ").split("\\s+", 2);
    var under = baseUrl(parts[0], where);
    var own = FOR.matcher(parts[1].strip());
    if (!own.matches()) {
      return new Entry(under, null, credential(parts[1].strip(), where));
    }
    var users = (Users) credential("namespaces " + own.group(1), where);
    return new Entry(under, users, credential(own.group(2), where));
  }

  /** The order of lines means nothing, so it must never decide whose secret a call carries. */
  private void checkRivals(ServiceCredentials credentials, Map<Integer, Entry> entries)
      throws IOException {
    for (var line : entries.entrySet()) {
      for (var earlier : entries.entrySet()) {
        if (earlier.getKey() < line.getKey()
            && credentials.areRivals(earlier.getValue(), line.getValue())) {
          throw new IOException(
              ("%s contradicts line %d, which is for the same URL. To give each namespace its own"
                      + " credential, write 'BASE_URL for NAMESPACE NAME: VALUE'.")
                  .formatted(where(line.getKey()), earlier.getKey()));
        }
      }
    }
  }

  private static void check(ServiceCredentials credentials, Entry entry, String where)
      throws IOException {
    var under = entry.under();
    if (entry.credential() instanceof ServiceTls && !under.secure()) {
      throw new IOException(where + " gives 'tls' to a URL that is not https or h2.");
    }
    for (var namespace : credentials.usersOf(entry)) {
      var usable = credentials.usableBy(namespace);
      boolean signs = usable.closest(Signer.class, under) != null;
      if (signs != usable.of(under).stream().anyMatch(Signer::carriesSignature)) {
        throw new IOException(
            where
                + " needs both a 'sign' line and a header with {signature.hex} or {signature.base64} for its URL.");
      }
    }
  }

  private static Target baseUrl(String word, String where) throws IOException {
    try {
      return Target.parse(word);
    } catch (IllegalArgumentException _) {
      throw new IOException(where + " does not begin with a base URL.");
    }
  }

  private Credential credential(String text, String where) throws IOException {
    try {
      return switch (text.split("\\s", 2)[0]) {
        case "oauth" -> client(text);
        case "sign" -> signer(text);
        case "tls" -> tls(text);
        case "namespaces" -> users(text);
        default -> header(text);
      };
    } catch (IllegalArgumentException e) {
      throw new IOException(where + " " + e.getMessage(), e);
    } catch (IOException | GeneralSecurityException e) {
      throw new IOException(where + " cannot be used: " + e.getMessage(), e);
    }
  }

  private static Header header(String text) {
    var parts = HEADER.matcher(text);
    if (!parts.matches()) {
      throw notOfTheForm("NAME: VALUE");
    } else if (OURS.matcher(parts.group(1)).matches()) {
      throw new IllegalArgumentException("names a header that Fermata sets itself.");
    }
    return new Header(parts.group(1), parts.group(2));
  }

  private static Users users(String text) {
    try {
      return new Users(
          Stream.of(text.split("[\\s,]+")).skip(1).map(Namespace::named).collect(toSet()));
    } catch (IllegalArgumentException _) {
      throw notOfTheForm("namespaces NAME NAME");
    }
  }

  private OAuthClient client(String text) {
    var parts = OAUTH.matcher(text);
    if (!parts.matches()) {
      throw notOfTheForm(
          "oauth TOKEN_URL client_id=ID client_secret=SECRET tokens=shared|per-node");
    }
    var client = OAuthClient.parse(parts.group(1), parts.group(2));
    if (hasPeers && client.sharing() == OAuthClient.Sharing.UNSAID) {
      throw new IllegalArgumentException(OAuthClient.SAY_SHARING);
    }
    return client;
  }

  private Signer signer(String text) throws IOException, GeneralSecurityException {
    var parts = SIGN.matcher(text);
    if (!parts.matches()) {
      throw notOfTheForm("sign ALGORITHM secret=TEXT|secret64=BASE64|key=FILE TEMPLATE");
    }
    var algorithm = Signer.Algorithm.named(parts.group(1));
    var value = new Words.Word(parts.group(2), parts.group(3)).value();
    var key =
        switch (parts.group(2)) {
          case "secret" -> algorithm.keyOf(value.getBytes(UTF_8));
          case "secret64" -> algorithm.keyOf(decode(value));
          default -> Pem.anyKey(read(file.resolveSibling(value)));
        };
    return new Signer(algorithm, key, parts.group(4).replace("\\n", "\n"));
  }

  private static byte[] decode(String secret) {
    try {
      return Base64.getDecoder().decode(secret);
    } catch (IllegalArgumentException _) {
      throw new IllegalArgumentException("has a secret64 that is not in Base64.");
    }
  }

  private ServiceTls tls(String text) throws IOException, GeneralSecurityException {
    var malformed = notOfTheForm("tls [authority=FILE] [certificate=FILE key=FILE]");
    if (!TLS.matcher(text).matches()) {
      throw malformed;
    }
    var pems = new HashMap<String, String>();
    for (var word : Words.of(text.substring("tls".length()).strip())) {
      if (pems.put(word.name(), read(file.resolveSibling(word.value()))) != null) {
        throw new IllegalArgumentException("has '" + word.name() + "' twice.");
      }
    }
    if (pems.containsKey("certificate") != pems.containsKey("key")) {
      throw malformed;
    }
    return ServiceTls.of(pems.get("authority"), pems.get("certificate"), pems.get("key"));
  }

  private static IllegalArgumentException notOfTheForm(String form) {
    return new IllegalArgumentException("is not of the form 'BASE_URL " + form + "'.");
  }
}
