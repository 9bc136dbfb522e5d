package dev.fermata.verification.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Query;
import dev.fermata.core.snapshot.Snapshots.Reading;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.memory.SoloCluster;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;

/** A cursor's checksum is no secret, so each input is given a right one and followed to a shard. */
final class CursorsTarget implements Target {
  private static final int INPUTS_A_CLUSTER = 5_000;
  private static final List<Query> QUERIES =
      List.of(query("b", "{}", false), query("b", "{\"n\":3}", false), query("", "{}", true));

  private SoloCluster cluster = open();
  private long inputs;

  @Override
  public List<byte[]> seeds() {
    var cursors = new ArrayList<byte[]>();
    for (var next = page(null).next(); next != null; next = page(next).next()) {
      var sealed = Base64.getUrlDecoder().decode(next);
      cursors.add(Arrays.copyOfRange(sealed, Integer.BYTES, sealed.length));
    }
    return cursors;
  }

  @Override
  public void take(byte[] input) {
    // The seeds' snapshot expires as virtual time passes, and a new cluster brings it back.
    if (++inputs % INPUTS_A_CLUSTER == 0 || cluster.scheduler().millis() > 30_000) {
      cluster = open();
      page(null);
    }
    var checksum = new CRC32C();
    checksum.update(input);
    QUERIES.forEach(query -> checksum.update(query.toByteArray()));
    var sealed =
        ByteBuffer.allocate(Integer.BYTES + input.length).putInt((int) checksum.getValue());
    follow(Base64.getUrlEncoder().withoutPadding().encodeToString(sealed.put(input).array()));
    follow(new String(input, ISO_8859_1));
  }

  private void follow(String after) {
    cluster.<Outcome<Reading>>await(
        then -> cluster.lane().clientService().read(QUERIES, 2, after, then));
  }

  private Reading page(String after) {
    return cluster.done(then -> cluster.lane().clientService().read(QUERIES, 1, after, then));
  }

  private static SoloCluster open() {
    var cluster = new SoloCluster(1, 2, new Shop()::services);
    cluster.lane().clientService().transact("stock", Shop.json(Shop.STOCK), _ -> {});
    cluster.scheduler().runFor(1_000);
    return cluster;
  }

  private static Query query(String key, String match, boolean everyKey) {
    var pattern = Patterns.ofMatch(Limits.channel("notes", key), Json.parse(Shop.json(match)));
    return Query.newBuilder().setPattern(pattern).setEveryKey(everyKey).build();
  }
}
