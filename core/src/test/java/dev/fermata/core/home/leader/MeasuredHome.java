package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.state.HistoryPages;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Load;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A home whose store counts its reads and writes. */
final class MeasuredHome implements Store {
  final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  Home home = new Home(this);
  long reads;
  long written;
  int largest;

  @Override
  public byte @Nullable [] get(byte[] key) {
    reads++;
    return entries.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    written += key.length + value.length;
    largest = Math.max(largest, value.length);
    entries.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    entries.remove(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    var _ =
        entries.subMap(from, to).entrySet().stream()
            .allMatch(entry -> visitor.visit(entry.getKey(), entry.getValue()));
  }

  WorkflowState workflow(String id) {
    return Objects.requireNonNull(home.workflows.find(id));
  }

  void restart() {
    home.save();
    home = new Home(this);
  }

  List<String> contents() {
    home.save();
    var hex = HexFormat.of();
    return entries.entrySet().stream()
        .map(it -> hex.formatHex(it.getKey()) + "=" + Arrays.hashCode(it.getValue()))
        .toList();
  }

  History history(String id) {
    var whole = History.newBuilder();
    for (var load = Load.newBuilder(); ; ) {
      var page = History.newBuilder();
      var next = HistoryPages.load(workflow(id), load.build(), page);
      assertThat(page.build().getSerializedSize()).isLessThan(2 << 20);
      whole.mergeFrom(page.build());
      if (next == null) {
        return whole.build();
      }
      load.setCursor(next);
    }
  }
}
