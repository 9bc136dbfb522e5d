package dev.fermata.verification.simulation;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Key;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.StoredChannel;
import dev.fermata.core.space.channel.Tables;
import dev.fermata.verification.simulation.world.WatchedMachine;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** What a replica stores, without the hint of each channel's oldest tuple, which reads advance. */
record Contents(Map<ByteString, ByteString> records) {
  static Contents of(WatchedMachine<?, ?> replica) {
    var records = new LinkedHashMap<>(replica.contents());
    var ages = records.keySet().stream().filter(key -> isIn(Tables.AGES, key)).toList();
    records.replaceAll(
        (key, value) -> isIn(Tables.CHANNELS, key) ? withoutTrueHint(key, value, ages) : value);
    return new Contents(records);
  }

  /** The keys under which the two differ, in hexadecimal. */
  List<String> differences(Contents other) {
    return Stream.concat(records.keySet().stream(), other.records.keySet().stream())
        .distinct()
        .filter(key -> !Objects.equals(records.get(key), other.records.get(key)))
        .map(key -> HexFormat.of().formatHex(key.toByteArray()))
        .toList();
  }

  private static boolean isIn(Key table, ByteString key) {
    return key.startsWith(ByteString.copyFrom(table.bytes()));
  }

  /** Replicas may differ in where they begin to look for the oldest tuple, unless one skips it. */
  private static ByteString withoutTrueHint(
      ByteString key, ByteString record, List<ByteString> ages) {
    var own = Tables.AGES.andRaw(Tables.CHANNELS.partsAfter(key.toByteArray()).raw());
    var channel = Stored.parse(StoredChannel.parser(), record.toByteArray()).toBuilder();
    long head = channel.getMany().getHead();
    if (ages.stream()
        .noneMatch(age -> isIn(own, age) && own.partsAfter(age.toByteArray()).number() < head)) {
      channel.getManyBuilder().clearHead();
    }
    return channel.build().toByteString();
  }
}
