package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.Chunk;
import dev.fermata.core.schema.ProgramRequest;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.DeployedPrograms;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which shards store a JAR, and how it is cut into chunks. Stored data depends on the placement.
 */
public final class Jars {
  /** Small enough that one chunk does not hold up the commits behind it in a shard's log. */
  static final int CHUNK_BYTES = 128 * 1024;

  private static final int COPIES = 3;

  private Jars() {}

  public static String name(ByteString hash) {
    return HexFormat.of().formatHex(hash.toByteArray());
  }

  /** Whether new workflows may begin on this program, and running ones move to it. */
  public static boolean isOpen(ByteString hash, View view) {
    return DeployedPrograms.includes(view, hash) || view.getReplacedProgramsList().contains(hash);
  }

  /**
   * The groups that store a program. There are several, so that one dead shard blocks no other
   * shard.
   */
  static List<Integer> groups(ByteString hash, View view) {
    int shards = ShardMap.of(view).initial();
    int first = Groups.shardOf(name(hash), shards);
    return IntStream.range(0, Math.min(COPIES, shards))
        .mapToObj(copy -> Groups.ofShard((first + copy) % shards))
        .toList();
  }

  static Chunk chunk(ByteString hash, ByteString jar, int index) {
    int end = Math.min(jar.size(), (index + 1) * CHUNK_BYTES);
    return Chunk.newBuilder()
        .setProgram(hash)
        .setIndex(index)
        .setData(jar.substring(index * CHUNK_BYTES, end))
        .setLast(end == jar.size())
        .build();
  }

  static Request store(Chunk chunk, long version) {
    var request = ProgramRequest.newBuilder().setStore(chunk).setVersion(version);
    return Request.newBuilder().setProgram(request).build();
  }

  static Request fetch(ByteString hash, int index) {
    var chunk = Chunk.newBuilder().setProgram(hash).setIndex(index);
    return Request.newBuilder().setProgram(ProgramRequest.newBuilder().setFetch(chunk)).build();
  }
}
