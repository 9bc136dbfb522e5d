package dev.fermata.node.calls;

import static java.util.Collections.disjoint;
import static java.util.Comparator.comparingInt;

import dev.fermata.core.tuple.Namespace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The credentials for outside services. They are read from a file on each node and added as a call
 * is sent, so the core never journals, replicates or shows them. They are keyed by URL, not by
 * service name, so redeploying a name with another address does not leak them.
 */
public final class ServiceCredentials {
  public static final ServiceCredentials NONE = new ServiceCredentials(List.of());

  sealed interface Credential permits Header, OAuthClient, Signer, ServiceTls, Users {
    /** A call carries at most one credential for each slot. */
    default Object slot() {
      return getClass();
    }
  }

  /**
   * The namespaces that get the credentials at or below its URL. Without one, that is the default
   * one.
   */
  record Users(Set<Namespace> namespaces) implements Credential {}

  record Header(String name, String value) implements Credential {
    @Override
    public Object slot() {
      return name.toLowerCase(Locale.ROOT);
    }

    @Override
    public String toString() {
      return name;
    }
  }

  /**
   * A credential for the services whose base URLs are at or below this one.
   *
   * @param users those that its own line names, in place of those of its URL
   */
  record Entry(Target under, @Nullable Users users, Credential credential) {}

  private final List<Entry> entries;

  ServiceCredentials(List<Entry> entries) {
    this.entries = entries;
  }

  /**
   * Reads the file once, as a node without peers does. {@link CredentialsWatcher} follows its
   * changes.
   */
  public static ServiceCredentials read(Path file) throws IOException {
    return new CredentialsFile(file, false).parse();
  }

  /**
   * Those that a namespace's calls may carry. A team could otherwise borrow another's, by its URL.
   */
  ServiceCredentials usableBy(Namespace namespace) {
    return new ServiceCredentials(
        entries.stream().filter(it -> usersOf(it).contains(namespace)).toList());
  }

  Set<Namespace> usersOf(Entry entry) {
    var users = entry.users() != null ? entry.users() : closest(Users.class, entry.under());
    return users == null ? Set.of(Namespace.DEFAULT) : users.namespaces();
  }

  /** Whether some call would have to choose between the two. */
  boolean areRivals(Entry one, Entry other) {
    return one.credential().slot().equals(other.credential().slot())
        && one.under().liesUnder(other.under())
        && other.under().liesUnder(one.under())
        && !one.credential().equals(other.credential())
        && (one.credential() instanceof Users || !disjoint(usersOf(one), usersOf(other)));
  }

  List<Header> of(Target service) {
    return chosen(Header.class, service).toList();
  }

  <T extends Credential> @Nullable T closest(Class<T> kind, Target service) {
    return chosen(kind, service).findFirst().orElse(null);
  }

  boolean has(Credential credential) {
    return entries.stream().anyMatch(entry -> entry.credential().equals(credential));
  }

  /** Of the credentials for one slot, that with the longest matching base URL is chosen. */
  private <T extends Credential> Stream<T> chosen(Class<T> kind, Target service) {
    var bySlot = new LinkedHashMap<Object, Entry>();
    var closer = BinaryOperator.<Entry>maxBy(comparingInt(it -> it.under().path().length()));
    for (var entry : entries) {
      if (service.liesUnder(entry.under())) {
        bySlot.merge(entry.credential().slot(), entry, closer);
      }
    }
    return bySlot.values().stream().map(Entry::credential).filter(kind::isInstance).map(kind::cast);
  }
}
