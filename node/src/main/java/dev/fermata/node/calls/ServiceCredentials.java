package dev.fermata.node.calls;

import dev.fermata.core.tuple.Namespace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The credentials for outside services. They are read from a file on each node and added as a call
 * is sent, so the core never journals, replicates or shows them. They are keyed by URL, not by
 * service name, so redeploying a name with another address does not leak them.
 */
public final class ServiceCredentials {
  public static final ServiceCredentials NONE = new ServiceCredentials(List.of());

  sealed interface Credential permits Header, OAuthClient, Signer, ServiceTls, Users {}

  /**
   * The namespaces that get the credentials at or below its URL. Without one, that is the default
   * one.
   */
  record Users(Set<Namespace> namespaces) implements Credential {}

  record Header(String name, String value) implements Credential {
    @Override
    public String toString() {
      return name;
    }
  }

  /** A credential for the services whose base URLs are at or below this one. */
  record Entry(Target under, Credential credential) {}

  private final List<Entry> entries;

  ServiceCredentials(List<Entry> entries) {
    this.entries = entries;
  }

  /** Reads the file once. {@link CredentialsWatcher} follows its changes. */
  public static ServiceCredentials read(Path file) throws IOException {
    return new CredentialsFile(file).parse();
  }

  /**
   * Those that a namespace's calls may carry. A team could otherwise borrow another's, by its URL.
   */
  ServiceCredentials usableBy(Namespace namespace) {
    return new ServiceCredentials(entries.stream().filter(it -> isFor(it, namespace)).toList());
  }

  private boolean isFor(Entry entry, Namespace namespace) {
    var users = closest(Users.class, entry.under());
    return users == null ? namespace.isDefault() : users.namespaces().contains(namespace);
  }

  List<Header> of(Target service) {
    return applying(Header.class, service).map(entry -> (Header) entry.credential()).toList();
  }

  /** Returns the credential of this kind with the longest matching base URL, if there is one. */
  <T extends Credential> @Nullable T closest(Class<T> kind, Target service) {
    return applying(kind, service)
        .max(Comparator.comparingInt(entry -> entry.under().path().length()))
        .map(entry -> kind.cast(entry.credential()))
        .orElse(null);
  }

  boolean has(Credential credential) {
    return entries.stream().anyMatch(entry -> entry.credential().equals(credential));
  }

  private Stream<Entry> applying(Class<? extends Credential> kind, Target service) {
    return entries.stream()
        .filter(entry -> kind.isInstance(entry.credential()) && service.liesUnder(entry.under()));
  }
}
