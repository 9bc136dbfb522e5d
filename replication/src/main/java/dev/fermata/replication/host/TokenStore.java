package dev.fermata.replication.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.port.ObjectStores;
import dev.fermata.core.port.TokenStoreSetup;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.disk.LogEnds;
import dev.fermata.replication.schema.Candidacy;
import dev.fermata.replication.schema.StoredProxy;
import dev.fermata.replication.schema.Survivors;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one node's stop tokens in an object store, which can confirm them when no peer can. Each
 * replica has one object, which also holds its proxy. The store also settles, once, whether a
 * naming of survivors holds, and knows where each group last moved.
 *
 * <p>Invariant: an object never has the same content twice, and changes only by compare-and-set. So
 * a write that arrives late cannot bring back a token that has been spent. And what is absent from
 * a place counts for nothing unless the place has the {@link TokenStoreMark}. The absence of a move
 * counts only if the store took part in this very cluster's founding, or a leader has introduced
 * the group to it. Nobody's word replaces that.
 */
public final class TokenStore implements TokenStoreSetup {
  public enum Verdict {
    /** Two of the survivors are enough as witnesses, so no quorum may do without two of them. */
    UPHELD,
    /** Any majority is a quorum, so two survivors are not enough as witnesses. */
    VOID
  }

  /** A stopped voter's proxy, and where its group had last moved when that was read. */
  public record FoundProxy(StoredProxy stored, Candidacy lastMove) {}

  /** A replica's object: a line of text, which earlier releases wrote alone, and then its proxy. */
  private record Token(String line, StoredProxy stored) {
    static Token parse(byte @Nullable [] content) {
      var bytes = content == null ? ByteString.EMPTY : ByteString.copyFrom(content);
      int end = bytes.toString(ISO_8859_1).indexOf('\n') + 1;
      try {
        String line = bytes.substring(0, end).toStringUtf8().strip();
        return new Token(line, StoredProxy.parseFrom(bytes.substring(end)));
      } catch (InvalidProtocolBufferException e) {
        throw new ObjectStore.Unavailable("a token in it is damaged", e);
      }
    }

    byte[] bytes() {
      return ByteString.copyFromUtf8(line + "\n").concat(stored.toByteString()).toByteArray();
    }

    Token with(UnaryOperator<StoredProxy> change) {
      return new Token(line, change.apply(stored));
    }

    Token endedBy(String nextLine) {
      return new Token(nextLine, stored.toBuilder().clearProxy().build());
    }
  }

  private static final Token NO_TOKEN = new Token("no token", StoredProxy.getDefaultInstance());
  private static final Candidacy NO_MOVE = Candidacy.getDefaultInstance();
  private static final byte[] NOT_INTRODUCED = "not introduced\n".getBytes(UTF_8);
  private static final byte[] INTRODUCED = "introduced\n".getBytes(UTF_8);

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

  @Override
  public void mark(String id, String newCluster, Consumer<String> then, Consumer<String> failed) {
    stores.use(
        url,
        store -> {
          String marked = TokenStoreMark.write(store, id);
          store.create(foundingOf(newCluster), INTRODUCED);
          return marked;
        },
        then,
        failed);
  }

  @Override
  public void check(Consumer<String> then, Consumer<String> failed) {
    stores.use(url, store -> TokenStoreMark.check(store, node), then, failed);
  }

  @Override
  public void checkRights(Consumer<String> failed) {
    stores.use(url, store -> TokenStoreMark.tryConditionalWrites(store, node), _ -> {}, failed);
  }

  /**
   * Replaces the replica's earlier token, and ends its proxy. If it did, it calls back with what
   * that has promised. Try each token only once.
   *
   * <p>The read and the write are separate steps, and only a caller that is still waiting takes the
   * second. Otherwise an attempt that had been given up could run late, and replace a later token.
   */
  public void deposit(
      int group, long token, Consumer<Optional<StoredProxy>> then, Consumer<String> failed) {
    String name = nameOf(group, node);
    stores.use(
        url,
        store -> Optional.ofNullable(read(store, name, NO_TOKEN.bytes())),
        earlier ->
            stores.use(url, store -> replace(store, name, earlier, left(token)), then, failed),
        failed);
  }

  /**
   * Spends a token on one start, and ends its proxy. If that start has the token, it calls back
   * with what the proxy has promised. May be repeated.
   */
  public void redeem(
      int group,
      long token,
      long start,
      Consumer<Optional<StoredProxy>> then,
      Consumer<String> failed) {
    String spent = "token " + token + " was spent on start " + start;
    Predicate<Token> isOurs = it -> it.line.equals(left(token)) || it.line.equals(spent);
    change(nameOf(group, node), isOurs, it -> it.endedBy(spent), then, failed);
  }

  /** Gives this node's token its proxy, unless it has been spent or replaced. */
  public void appoint(
      int group,
      long token,
      UnaryOperator<StoredProxy> change,
      Consumer<Optional<StoredProxy>> then,
      Consumer<String> failed) {
    change(
        nameOf(group, node),
        it -> it.line.equals(left(token)),
        it -> it.with(change),
        then,
        failed);
  }

  /** Changes a stopped voter's proxy, if it has one, and calls back with the result. */
  public void changeProxy(
      int group,
      String voter,
      UnaryOperator<StoredProxy> change,
      Consumer<Optional<FoundProxy>> then,
      Consumer<String> failed) {
    String name = nameOf(group, voter);
    String move = lastMoveOf(group);
    stores.use(
        url,
        store ->
            change(store, name, it -> it.stored.hasProxy(), it -> it.with(change))
                .map(stored -> new FoundProxy(stored, readMove(store, move))),
        then,
        failed);
  }

  private void change(
      String name,
      Predicate<Token> condition,
      UnaryOperator<Token> change,
      Consumer<Optional<StoredProxy>> then,
      Consumer<String> failed) {
    stores.use(url, store -> change(store, name, condition, change), then, failed);
  }

  /** The result is empty if the token does not meet the condition, or another write came first. */
  private static Optional<StoredProxy> change(
      ObjectStore store, String name, Predicate<Token> condition, UnaryOperator<Token> change) {
    byte[] earlier = store.get(name);
    Token token = Token.parse(earlier);
    if (earlier == null || !condition.test(token)) {
      return Optional.empty();
    }
    Token next = change.apply(token);
    boolean holds = next.equals(token) || store.compareAndSet(name, earlier, next.bytes());
    return holds ? Optional.of(next.stored) : Optional.empty();
  }

  /**
   * Makes this the only store that can judge a naming. A node whose volume is not mounted sees an
   * empty store of its own, where it could otherwise get a second verdict.
   */
  public void register(int group, long naming, Runnable then, Consumer<String> failed) {
    String name = registrationOf(group, naming);
    byte[] content = "open\n".getBytes(UTF_8);
    stores.use(url, store -> marked(store).create(name, content), _ -> then.run(), failed);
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
          (naming.getRegistered() ? store : marked(store)).create(name, content);
          requireRefusal(store, name, content);
          return Verdict.valueOf(new String(requireNonNull(store.get(name)), UTF_8));
        },
        then,
        failed);
  }

  /**
   * Calls back with the end of the group's log after its last move, which is a default one if it
   * has never moved. The result is empty if the store cannot know.
   */
  public void readLastMove(int group, Consumer<Optional<Candidacy>> then, Consumer<String> failed) {
    String name = lastMoveOf(group);
    String founding = foundingOf(cluster.get());
    String introduction = introductionOf(group);
    stores.use(
        url,
        store ->
            isIntroduced(store, founding) || isIntroduced(store, introduction)
                ? Optional.of(readMove(store, name))
                : Optional.empty(),
        then,
        failed);
  }

  /**
   * Like {@link #readLastMove}, but a store that cannot know of all moves tells of those it has.
   */
  public void readRecordedMove(int group, Consumer<Candidacy> then, Consumer<String> failed) {
    String name = lastMoveOf(group);
    stores.use(url, store -> readMove(store, name), then, failed);
  }

  private Candidacy readMove(ObjectStore store, String name) {
    return parseMove(read(store, name, Checksummed.seal(NO_MOVE)));
  }

  /**
   * Has a store that does not know the group yet count the log up to this end as its last move.
   * Every later move must be recorded here.
   */
  public void introduce(int group, Candidacy end, Runnable then, Consumer<String> failed) {
    String name = lastMoveOf(group);
    String founding = foundingOf(cluster.get());
    String introduction = introductionOf(group);
    stores.use(
        url,
        store -> {
          if (isIntroduced(store, founding) || isIntroduced(store, introduction)) {
            return true;
          }
          raise(store, name, end);
          return store.create(introduction, INTRODUCED)
              || store.compareAndSet(introduction, NOT_INTRODUCED, INTRODUCED);
        },
        _ -> then.run(),
        failed);
  }

  private boolean isIntroduced(ObjectStore store, String name) {
    return Arrays.equals(read(store, name, NOT_INTRODUCED), INTRODUCED);
  }

  /** Raises that end to at least the given one, and calls back with the result. */
  public void recordMove(
      int group, Candidacy end, Consumer<Candidacy> then, Consumer<String> failed) {
    String name = lastMoveOf(group);
    stores.use(url, store -> raise(store, name, end), then, failed);
  }

  /**
   * Reads an object that may not exist yet. S3 refuses that to a caller without the right to list,
   * so after a refusal the object is created, with content that means the same as its absence.
   */
  private byte @Nullable [] read(ObjectStore store, String name, byte[] blank) {
    TokenStoreMark.require(store);
    try {
      return store.get(name);
    } catch (ObjectStore.Unavailable _) {
      TokenStoreMark.check(
          store, node); // A store that ignores conditions would overwrite the object.
      return store.create(name, blank) ? blank : store.get(name);
    }
  }

  private static ObjectStore marked(ObjectStore store) {
    TokenStoreMark.require(store);
    return store;
  }

  private Candidacy raise(ObjectStore store, String name, Candidacy end) {
    byte[] earlier = read(store, name, Checksummed.seal(NO_MOVE));
    Candidacy recorded = parseMove(earlier);
    if (!LogEnds.isBehind(recorded, end.getLastTerm(), end.getLast())) {
      return recorded;
    }
    if (!write(store, name, earlier, Checksummed.seal(end))) {
      throw new ObjectStore.Unavailable("another write came first", null);
    }
    return end;
  }

  private static Candidacy parseMove(byte @Nullable [] content) {
    Candidacy end = content == null ? NO_MOVE : Checksummed.open(content, Candidacy.parser());
    if (end == null) {
      throw new ObjectStore.Unavailable("its record of a move is damaged", null);
    }
    return end;
  }

  private static Optional<StoredProxy> replace(
      ObjectStore store, String name, Optional<byte[]> found, String line) {
    byte[] earlier = found.orElse(null);
    Token next = Token.parse(earlier).endedBy(line);
    return write(store, name, earlier, next.bytes()) ? Optional.of(next.stored) : Optional.empty();
  }

  private static boolean write(
      ObjectStore store, String name, byte @Nullable [] earlier, byte[] content) {
    boolean replaced =
        earlier == null ? store.create(name, content) : store.compareAndSet(name, earlier, content);
    requireRefusal(store, name, content);
    return replaced;
  }

  /** Creates an object that exists, since some services accept a write whatever its condition. */
  static void requireRefusal(ObjectStore store, String name, byte[] content) {
    if (store.create(name, content)) {
      throw new ObjectStore.Unavailable("it ignores the conditions of writes", null);
    }
  }

  private static String left(long token) {
    return "token " + token + " is valid";
  }

  private String registrationOf(int group, long naming) {
    return folderOf(group) + "naming-" + naming;
  }

  /** Introduces all of a cluster's groups, since it is written before any of them exists. */
  private static String foundingOf(String cluster) {
    return "tokens/" + cluster + "/founding";
  }

  private String introductionOf(int group) {
    return folderOf(group) + "introduction";
  }

  private String lastMoveOf(int group) {
    return folderOf(group) + "last-move";
  }

  private String nameOf(int group, String owner) {
    return folderOf(group) + "node-" + owner;
  }

  private String folderOf(int group) {
    return "tokens/" + cluster.get() + "/group-" + group + "/";
  }
}
