package dev.fermata.node.security;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reloads a node's certificates and revocations when their files change. It compares contents,
 * which also works when a mounted secret is replaced through a symbolic link. It waits for two
 * equal readings, so that a half-copied file cannot undo a revocation.
 */
public final class SecurityWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(SecurityWatcher.class);
  private static final Duration EXPIRY_NOTICE = Duration.ofDays(30);
  private static final Duration BETWEEN_NOTICES = Duration.ofDays(1);

  private final Security security;
  private final String host;
  private final AuditLog audit;
  private List<String> lastRead = List.of();
  private List<String> loaded = List.of();
  private List<String> problems = List.of();
  private Instant nextNotice = Instant.MIN;

  public SecurityWatcher(Security security, String host, AuditLog audit) {
    this.security = security;
    this.host = host;
    this.audit = audit;
  }

  public void poll() {
    var contents =
        Stream.of(
                Folder.CERTIFICATE, Folder.KEY, Folder.AUTHORITY, Folder.TOKENS_KEY, Folder.REVOKED)
            .map(this::contentsOf)
            .toList();
    // A problem may pass by itself, as when a certificate becomes valid.
    if (contents.equals(lastRead) && !(contents.equals(loaded) && problems.isEmpty())) {
      var before = problems;
      problems = security.reload(host);
      if (!contents.equals(loaded) || !problems.equals(before)) {
        report(loaded.isEmpty());
      }
      loaded = contents;
    }
    lastRead = contents;
    var now = Instant.now();
    if (security.expiry().isBefore(now.plus(EXPIRY_NOTICE)) && now.isAfter(nextNotice)) {
      LOG.warn("The certificate expires at {}. Run 'fermata certify' again.", security.expiry());
      nextNotice = now.plus(BETWEEN_NOTICES);
    }
  }

  /** Writes an audit record of a reload. The first is not logged as a change. */
  private void report(boolean first) {
    var folder = security.folder().path();
    problems.forEach(problem -> LOG.warn("In {}: {}", folder, problem));
    if (!first) {
      LOG.info("Read {} again. The certificate expires at {}", folder, security.expiry());
    }
    var record = AuditLog.newRecord("security loaded").put("own", security.certificate());
    var revocations = security.revocations();
    Stream.concat(revocations.holders().stream(), revocations.certificates().stream())
        .sorted()
        .forEach(record.putArray("revoked")::add);
    problems.forEach(record.putArray("problems")::add);
    audit.add(record);
  }

  private String contentsOf(String name) {
    try {
      return security.folder().read(name);
    } catch (UncheckedIOException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
