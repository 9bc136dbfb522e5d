package dev.fermata.core.view;

import dev.fermata.core.schema.GrantChange;
import dev.fermata.core.schema.View;
import dev.fermata.core.tuple.ChannelUse;
import dev.fermata.core.tuple.ChannelUse.Right;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The view's table of what namespaces may do with each other's channels. */
public final class Grants {
  /** Each new view carries them all to every node. */
  public static final int MAX_GRANTS = 10_000;

  /** The rights that one namespace has on the channels of one stored name. */
  public record Grant(String channel, Namespace to, List<Right> rights) {
    /** Throws an {@link IllegalArgumentException} if there can be no such grant. */
    public GrantChange asChange(boolean revoke) {
      if (to.owns(channel)) {
        throw new IllegalArgumentException("A namespace needs no grant for its own channels.");
      }
      if (Namespace.localName(channel).startsWith(Limits.TRIGGER_CHANNELS)) {
        throw new IllegalArgumentException("The channels that hold triggers cannot be granted.");
      }
      if (rights.isEmpty()) {
        throw new IllegalArgumentException("Name at least one right: read, put or take.");
      }
      return GrantChange.newBuilder()
          .setKey(key(to, channel))
          .setRights(rights.stream().distinct().mapToInt(Right::bit).sum())
          .setRevoke(revoke)
          .build();
    }
  }

  private Grants() {}

  static boolean allow(View view, Namespace user, ChannelUse use) {
    return use.right().isGivenBy(view.getGrantsOrDefault(key(user, use.channel()), 0));
  }

  /** It has no rights if there is no such grant. */
  public static Grant find(View view, String channel, Namespace to) {
    int bits = view.getGrantsOrDefault(key(to, channel), 0);
    var rights = Arrays.stream(Right.values()).filter(right -> (bits & right.bit()) != 0);
    return new Grant(channel, to, rights.toList());
  }

  public static List<Grant> all(View view) {
    return view.getGrantsMap().keySet().stream()
        .map(key -> key.split(" ", 2))
        .map(parts -> find(view, parts[1], Namespace.named(parts[0])))
        .sorted(Comparator.comparing(Grant::channel).thenComparing(it -> it.to().name()))
        .toList();
  }

  /** Returns the reason for a refusal, or null. */
  public static @Nullable String change(View.Builder view, GrantChange change) {
    int before = view.getGrantsOrDefault(change.getKey(), 0);
    int after = change.getRevoke() ? before & ~change.getRights() : before | change.getRights();
    if (view.getRestoring()) {
      return "the cluster is being restored, and will have the grants of its backup.";
    } else if (after == before) {
      return null;
    } else if (view.getWriteMode().getReadOnly()) {
      return "the cluster is read-only.";
    } else if (before == 0 && view.getGrantsCount() >= MAX_GRANTS) {
      return "a cluster may have " + MAX_GRANTS + " grants at most.";
    }
    var _ =
        after == 0 ? view.removeGrants(change.getKey()) : view.putGrants(change.getKey(), after);
    return null;
  }

  private static String key(Namespace to, String channel) {
    return to.name() + " " + channel;
  }
}
