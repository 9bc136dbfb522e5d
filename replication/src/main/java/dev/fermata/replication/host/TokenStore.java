package dev.fermata.replication.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.port.ObjectStores;
import dev.fermata.replication.schema.Survivors;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps one node's stop tokens in an object store, which can confirm them when no peer can. Each
 * replica has one object. The store also settles, once, whether a naming of survivors holds.
 *
 * <p>Invariant: an object never has the same content twice, and changes only by compare-and-set. So
 * a write that arrives late cannot bring back a token that has been spent.
 */
public final class TokenStore {
  public enum Verdict {
    /** Two of the survivors are enough as witnesses, so no quorum may do without two of them. */
    UPHELD,
    /** Any majority is a quorum, so two survivors are not enough as witnesses. */
    VOID
  }

  private final ObjectStores stores;
  private final String url;
  private final Supplier<String> cluster;
  private final String node;

  /**
   * @param cluster gives the cluster's id. It is asked only while a replica is open
   */
  public TokenStore(ObjectStores stores, String url, Supplier<String> cluster, String node) {
    this.stores = stores;
    this.url = url;
    this.cluster = cluster;
    this.node = node;
  }

  /** Reads from the store, which shows a mistake early and readies its client for a quick stop. */
  public void probe(Consumer<String> failed) {
    stores.use(url, store -> store.get("tokens/probe") != null, _ -> {}, failed);
  }

  /** Replaces the replica's earlier token, and says whether it did. Try each token only once. */
  public void deposit(int group, long token, Consumer<Boolean> then, Consumer<String> failed) {
    String name = nameOf(group);
    stores.use(url, store -> replace(store, name, left(token)), then, failed);
  }

  /** Spends a token on one start, and says whether that start has it. May be repeated. */
  public void redeem(
      int group, long token, long start, Consumer<Boolean> then, Consumer<String> failed) {
    String name = nameOf(group);
    byte[] spent = ("token " + token + " was spent on start " + start + "\n").getBytes(UTF_8);
    stores.use(
        url,
        store ->
            store.compareAndSet(name, left(token), spent) || Arrays.equals(store.get(name), spent),
        then,
        failed);
  }

  /**
   * Makes this the only store that can judge a naming. A node whose volume is not mounted sees an
   * empty store of its own, where it could otherwise get a second verdict.
   */
  public void register(int group, long naming, Runnable then, Consumer<String> failed) {
    String name = registrationOf(group, naming);
    stores.use(url, store -> store.create(name, "open\n".getBytes(UTF_8)), _ -> then.run(), failed);
  }

  /** Records a verdict on a naming unless it has one, and calls back with the one that it has. */
  public void decide(
      int group,
      Survivors naming,
      Verdict wanted,
      Consumer<Verdict> then,
      Consumer<String> failed) {
    String name = folderOf(group) + "survivors-" + naming.getId();
    String registration = registrationOf(group, naming.getId());
    stores.use(
        url,
        store -> {
          if (naming.getRegistered() && store.get(registration) == null) {
            throw new ObjectStore.Unavailable(
                "it is not the store that the group's leader had, or is not mounted", null);
          }
          byte[] content = wanted.name().getBytes(UTF_8);
          store.create(name, content);
          requireRefusal(store, name, content);
          return Verdict.valueOf(new String(requireNonNull(store.get(name)), UTF_8));
        },
        then,
        failed);
  }

  private static boolean replace(ObjectStore store, String name, byte[] content) {
    byte[] earlier = store.get(name);
    boolean replaced =
        earlier == null ? store.create(name, content) : store.compareAndSet(name, earlier, content);
    requireRefusal(store, name, content);
    return replaced;
  }

  /** Creates an object that exists, since some services accept a write whatever its condition. */
  private static void requireRefusal(ObjectStore store, String name, byte[] content) {
    if (store.create(name, content)) {
      throw new ObjectStore.Unavailable("it ignores the conditions of writes", null);
    }
  }

  private static byte[] left(long token) {
    return ("token " + token + " is valid\n").getBytes(UTF_8);
  }

  private String registrationOf(int group, long naming) {
    return folderOf(group) + "naming-" + naming;
  }

  private String nameOf(int group) {
    return folderOf(group) + "node-" + node;
  }

  private String folderOf(int group) {
    return "tokens/" + cluster.get() + "/group-" + group + "/";
  }
}
