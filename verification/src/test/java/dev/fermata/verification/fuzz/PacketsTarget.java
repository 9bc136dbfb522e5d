package dev.fermata.verification.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.cluster.Settings;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Query;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.memory.MemoryNetwork;
import dev.fermata.memory.MemoryNode;
import dev.fermata.memory.MemoryRecords;
import dev.fermata.memory.Scheduler;
import dev.fermata.replication.Replicas;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.schema.Envelope;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Three whole nodes in virtual time are each handed the packet, as from a fellow. Any failure in
 * them comes out here, also one that waits for a timer, a follower or a restart. A cluster serves
 * for many inputs, so a finding may need earlier ones too; its stack trace then has to do. An input
 * is the choices of a {@link Mutator}, and then a packet.
 */
final class PacketsTarget implements Target {
  static final int SHARDS = 3;

  private static final List<String> NODES = List.of("n1", "n2", "n3");
  private static final int PACKETS_A_CLUSTER = 4_000;
  private static final int SEEDS_OF_A_KIND = 3;
  private static final int MUTATIONS_A_SEED = 20;
  private static final int CHOICES = 48;

  private final List<Packet> overheard = new ArrayList<>();
  private final Map<String, MemoryNode> nodes = new LinkedHashMap<>();
  private final Map<String, MemoryDisk> disks = new LinkedHashMap<>();
  private final Map<String, MemoryRecords> records = new LinkedHashMap<>();
  private Scheduler time;
  private MemoryNetwork network;
  private Shop shop;
  private int packets;
  private long sent;

  PacketsTarget() {
    found();
  }

  @Override
  public List<byte[]> seeds() {
    var random = new Random(1);
    var kinds = new LinkedHashMap<String, Integer>();
    return overheard.stream()
        .filter(packet -> packet.getSerializedSize() < 2_000)
        .filter(packet -> kinds.merge(kindOf(packet), 1, Integer::sum) <= SEEDS_OF_A_KIND)
        .flatMap(
            packet -> Stream.generate(() -> withChoices(packet, random)).limit(MUTATIONS_A_SEED))
        .toList();
  }

  private static byte[] withChoices(Packet packet, Random random) {
    var choices = new byte[CHOICES];
    random.nextBytes(choices);
    return ByteString.copyFrom(choices).concat(packet.toByteString()).toByteArray();
  }

  /** The names of the messages in it, which are much the same for packets of one kind. */
  private static String kindOf(Packet packet) {
    var names = packet.toString().lines().filter(line -> line.endsWith("{")).distinct().toList();
    return packet.getBodyCase() + " " + names + " " + envelopeOf(packet).getBodyCase();
  }

  private static Envelope envelopeOf(Packet packet) {
    try {
      return Envelope.parseFrom(packet.getReplication());
    } catch (InvalidProtocolBufferException _) {
      return Envelope.getDefaultInstance();
    }
  }

  @Override
  public void take(byte[] input) {
    Packet packet;
    try {
      int choices = Math.min(CHOICES, input.length);
      var mutator = new Mutator(ByteBuffer.wrap(input, 0, choices));
      packet = Packet.parser().parseFrom(input, choices, input.length - choices);
      if (packet.hasReplication() && envelopeOf(packet).getSerializedSize() > 0) {
        var envelope = mutator.of(envelopeOf(packet));
        packet = packet.toBuilder().setReplication(envelope.toByteString()).build();
      } else {
        packet = mutator.of(packet);
      }
    } catch (InvalidProtocolBufferException _) {
      return;
    }
    if (bringsEntries(packet)) {
      return;
    }
    try {
      deliver(packet);
    } catch (RuntimeException | Error failure) {
      found();
      throw failure;
    }
  }

  /**
   * A follower believes its leader about the log. One that makes entries up is not malformed but
   * lying, which only mutual TLS can rule out.
   */
  private static boolean bringsEntries(Packet packet) {
    return envelopeOf(packet).getAppend().getEntriesCount() > 0;
  }

  String clusterId() {
    return nodes.get("n1").view().getCluster();
  }

  void deliver(Packet packet) {
    for (int i = 0; i < NODES.size(); i++) {
      nodes.get(NODES.get(i)).lane(0).receive(NODES.get((i + 1) % NODES.size()), packet);
    }
    time.runFor(1);
    if (++packets == PACKETS_A_CLUSTER) {
      close();
      found();
    }
  }

  /** Lets a second pass, and counts what the nodes send each other. */
  long packetsInASecond() {
    long before = sent;
    time.runFor(1_000);
    return sent - before;
  }

  /** Lets timers fire, and has every node read its disk back. */
  @Override
  public void close() {
    time.runFor(3_000);
    nodes.values().forEach(MemoryNode::kill);
    disks.values().forEach(MemoryDisk::crash);
    NODES.forEach(this::start);
    time.runFor(3_000);
  }

  private void found() {
    packets = 0;
    overheard.clear();
    time = new Scheduler(1);
    shop = new Shop();
    network = new MemoryNetwork(time);
    network.setConditions(
        (_, _, packet) -> {
          sent++;
          if (packets == 0) {
            overheard.add(packet);
          }
          return new long[] {200};
        });
    for (var id : NODES) {
      disks.put(id, new MemoryDisk(time.newRandom()));
      records.put(id, new MemoryRecords());
      start(id);
    }
    var lane = nodes.get("n1").lane(0);
    Shop.<String>done(time, then -> lane.admin().bootstrap(peers(), SHARDS, 3, then));
    time.runFor(2_000);
    shop.open(time, lane);

    var notes = Patterns.any(Limits.channel("notes", ""));
    var query = Query.newBuilder().setPattern(notes).setEveryKey(true).build();
    lane.clientService().read(List.of(query), 9, null, _ -> {});
    lane.admin().cluster(_ -> {});
    lane.admin().drain("n3", false, _ -> {});
    Stream.of("po2", "po3", "po4").forEach(id -> lane.inspector().inspect(id, _ -> {}));
    time.runFor(100);
  }

  private void start(String id) {
    // Workflows run away from their homes, so that appends and loads cross the network too.
    var usual = Settings.of(MemoryNode.info(id), peers(), Lanes.ONE);
    var homes = usual.shard().homes();
    var policy = new HomePolicy(homes.journalRetention(), homes.outcomeRetention(), true);
    nodes.put(
        id,
        new MemoryNode(
            time,
            network,
            usual.withShard(new Shard.Settings(policy)),
            records.get(id),
            loop -> new Replicas(id, loop, disks.get(id).mount(loop)),
            shop::services));
  }

  private static List<String> peers() {
    return NODES.stream().map(id -> MemoryNode.info(id).getPeer()).toList();
  }
}
