package dev.fermata.core.tuple;

import dev.fermata.core.schema.ChannelId;
import java.util.Collection;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One team's part of a cluster, and the only class that adds or strips its prefix. Users give and
 * see the <em>local</em> names of workflows, types, channels, services and triggers. The cluster
 * works with their <em>stored</em> names, which begin with that prefix. {@link #DEFAULT} has none.
 *
 * <p>Invariant: no local name begins like a prefix, so each stored name has one namespace.
 */
public final class Namespace {
  public static final int MAX_NAME_CHARS = 63;
  public static final Namespace DEFAULT = new Namespace("");

  /** "Shift out" and "shift in", which enclose a namespace's name. No id has such characters. */
  private static final char OPEN = 0x0e;

  private static final char CLOSE = 0x0f;

  /** Holds the cluster's own tuples about all namespaces. No user can name it. */
  public static final Namespace INTERNAL = new Namespace(OPEN + "_internal" + CLOSE);

  /** Stands for all that a request may claim and the cluster does not know. It holds nothing. */
  public static final Namespace UNKNOWN = new Namespace(OPEN + "_unknown" + CLOSE);

  private static final String DEFAULT_NAME = "default";
  private static final Pattern NAME =
      Pattern.compile("[a-z0-9][a-z0-9_-]{0," + (MAX_NAME_CHARS - 1) + "}");

  /** A prefix in plain text, or in JSON. */
  private static final Pattern PREFIX =
      Pattern.compile("(?:\\x0e|(?<!\\\\)\\\\u000[eE])([a-z0-9_-]+)(?:\\x0f|\\\\u000[fF])");

  private final String prefix;

  private Namespace(String prefix) {
    this.prefix = prefix;
  }

  /** Throws an {@link IllegalArgumentException} if no namespace can have this name. */
  public static Namespace named(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "A namespace's name has 1 to %d small letters, digits, '-' and '_', and begins with a letter or a digit."
              .formatted(MAX_NAME_CHARS));
    }
    return name.equals(DEFAULT_NAME) ? DEFAULT : new Namespace(OPEN + name + CLOSE);
  }

  /** The namespace of a stored name or id. For the default one, this reads one character. */
  public static Namespace of(String stored) {
    int length = prefixLength(stored);
    return length == 0 ? DEFAULT : new Namespace(stored.substring(0, length));
  }

  /** A stored name as its own namespace knows it. */
  public static String localName(String stored) {
    return stored.substring(prefixLength(stored));
  }

  private static int prefixLength(String stored) {
    if (stored.isEmpty() || stored.charAt(0) != OPEN) {
      return 0;
    }
    int close = stored.indexOf(CLOSE);
    for (int i = 1; i < close; i++) {
      char c = stored.charAt(i);
      if ((c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '-' && c != '_') {
        return 0;
      }
    }
    return close > 1 ? close + 1 : 0;
  }

  public String name() {
    return isDefault() ? DEFAULT_NAME : prefix.substring(1, prefix.length() - 1);
  }

  public boolean isDefault() {
    return prefix.isEmpty();
  }

  /** The namespace that a request or a program names beside a channel, or else this one. */
  public Namespace orNamed(@Nullable String name) {
    return name == null ? this : named(name);
  }

  /** The name of the namespace that this belongs to, or null if that is this one. */
  public @Nullable String otherOwnerOf(String stored) {
    return owns(stored) ? null : of(stored).name();
  }

  public boolean owns(String stored) {
    return isDefault() ? prefixLength(stored) == 0 : stored.startsWith(prefix);
  }

  /** Throws an {@link IllegalArgumentException} for a name that could pass for another's. */
  public static String checkLocal(String name) {
    if (prefixLength(name) > 0) {
      throw new IllegalArgumentException(
          "A name or an id cannot begin with the character U+000E, a word and U+000F, which mark a namespace.");
    }
    return name;
  }

  /** The stored form of one of its names, which must pass {@link #checkLocal}. */
  public String stored(String local) {
    return isDefault() ? checkLocal(local) : prefix + checkLocal(local);
  }

  /** The stored form of one of its channels. */
  public ChannelId stored(ChannelId local) {
    var name = stored(local.getName());
    return isDefault() ? local : local.toBuilder().setName(name).build();
  }

  /**
   * Where a sorted table of stored ids or services has this namespace's, from any text on. Those of
   * one namespace are next to each other, and the default one's come last.
   */
  public String searchKey(String from) {
    var first = String.valueOf(CLOSE);
    return prefix + (from.compareTo(first) < 0 ? first : from);
  }

  /** A stored name for people in this namespace. Another's is shown as {@code NAMESPACE/NAME}. */
  public String label(String stored) {
    return owns(stored) ? localName(stored) : of(stored).name() + "/" + localName(stored);
  }

  /**
   * Finds the stored name that has this {@link #label}. If none has, it is taken as a local one.
   */
  public String labelled(String label, Collection<String> among) {
    var own = stored(label);
    return among.contains(own)
        ? own
        : among.stream().filter(it -> label(it).equals(label)).findAny().orElse(own);
  }

  /**
   * Rewrites the stored names in one of the cluster's own messages. Never use it on users' data.
   */
  public String readable(String message) {
    return PREFIX.matcher(message).replaceAll(it -> label(OPEN + it.group(1) + CLOSE));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Namespace that && prefix.equals(that.prefix);
  }

  @Override
  public int hashCode() {
    return prefix.hashCode();
  }

  @Override
  public String toString() {
    return name();
  }
}
