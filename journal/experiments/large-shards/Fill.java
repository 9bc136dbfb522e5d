package dev.fermata.node.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.home.leader.Home;
import dev.fermata.core.port.*;
import dev.fermata.core.schema.*;
import dev.fermata.memory.SoloCluster;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.store.Keys;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;

/**
 * Parks workflows in the only shard of a stopped node. It records the commands of two real ones, and applies them to the real Home
 * again and again, with other ids and texts. Every tenth waits for a tuple. It compacts by levels, which needs little room.
 * Arguments: the JAR to write; then the state's folder, the number, and the characters of each text.
 */
public class Fill {
  public static void main(String[] a) throws Exception {
    var jar = dev.fermata.core.workflow.Program.pack(List.of(parked.Parked.class));
    Files.write(Path.of(a[0]), jar.toByteArray());
    if (a.length == 1) return;
    var tokens = new ArrayList<String>();
    var solo = new SoloCluster(1, 1, loop -> (post, then) -> { tokens.add(post.replyToken()); loop.after(1, () -> then.accept(new CallTransport.Responded(202, ByteString.EMPTY))); });
    solo.<Admin.Deployed>done(then -> solo.lane().admin().deploy(jar, Map.of("service", "http://service"), then));
    var text = "Z".repeat(Integer.parseInt(a[3]));
    var templates = new ArrayList<List<String>>();
    for (var type : List.of("calls", "tuple")) {
      var commands = new ArrayList<String>(); templates.add(commands);
      solo.onProposal(it -> { if (it instanceof Command c && c.hasHome() && !c.getHome().hasPurge()) commands.add(c.getHome().toByteString().toString(ISO_8859_1).replace("w-" + type + "--", "w########")); });
      solo.<Status>done(then -> solo.lane().clientService().start("w-" + type + "--", type, ByteString.copyFromUtf8("{\"text\":\"" + text + "\"}"), "", then));
      solo.scheduler().runFor(3_000);
    }
    Files.writeString(Path.of(a[0] + ".token"), tokens.getFirst());

    NativeLibrary.load();
    var tuning = new Tuning(1L << 30); tuning.limitObsoleteFiles(0);
    tuning.state.setCompactionStyle(org.rocksdb.CompactionStyle.LEVEL).setTargetFileSizeBase(64 << 20).setWriteBufferSize(128 << 20).setMaxBytesForLevelBase(1L << 30);
    var db = new Database(Path.of(a[1]), tuning.state, new DamageReports());
    long generation = Long.parseUnsignedLong(a[1].substring(a[1].lastIndexOf('-') + 1), 16);
    Objects.requireNonNull(db.get(Keys.head(1)));
    var unsaved = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
    var store = new Store() {
      byte[] full(byte[] key) { return Keys.of(1, generation, key); }
      public byte[] get(byte[] key) { return unsaved.containsKey(key) ? unsaved.get(key) : db.get(full(key)); }
      public void put(byte[] key, byte[] value) { unsaved.put(key, value); }
      public void delete(byte[] key) { unsaved.put(key, null); }
      public void scan(byte[] from, byte[] to, Visitor visitor) { save(); db.scan(full(from), full(to), (k, v) -> visitor.visit(Arrays.copyOfRange(k, 12, k.length), v)); }
      void save() {
        var changes = new ArrayList<Change>();
        unsaved.forEach((k, v) -> changes.add(v == null ? new Change.Delete(full(k)) : new Change.Put(full(k), v)));
        db.write(changes); unsaved.clear();
      }
    };
    var home = new Home(store); home.limitCache(() -> 32L << 20);
    var random = new SplittableRandom(1); var noise = new byte[text.length() * 3 / 4];
    long time = 0, began = System.currentTimeMillis();
    for (int n = 0; n < Integer.parseInt(a[2]) && (n % 10_000 > 0 || db.bytes() < 26e9); n++) {
      random.nextBytes(noise); time = 60_000 + n / 10;
      var id = "w" + Integer.toString(100_000_000 + n).substring(1);
      for (var template : templates.get(n % 10 == 0 ? 1 : 0)) {
        var command = HomeCommand.parseFrom(template.replace("w########", id).replace(text, Base64.getEncoder().encodeToString(noise)).getBytes(ISO_8859_1)).toBuilder();
        if (command.hasAppend()) command.getAppendBuilder().setRevision(time << 16 | command.getAppend().getRevision() & 0xffff); // Revisions begin at the start's time.
        home.apply(command.build(), time);
      }
      if (n % 500 == 499) { home.save(); store.save(); }
      if (n % 1_000_000 == 999_999) System.out.printf("%d parked, %.1f GB, %d s%n", n + 1, db.bytes() / 1e9, (System.currentTimeMillis() - began) / 1000);
    }
    home.save(); store.put(new byte[] {1}, ByteBuffer.allocate(8).putLong(time).array()); store.save(); db.flush(); db.close();
    System.exit(0);
  }
}
