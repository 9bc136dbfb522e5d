package dev.fermata.continuations.codec;

import static java.util.Objects.requireNonNull;

import dev.fermata.continuations.codec.Shape.Kind;
import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.library.Live;
import dev.fermata.continuations.library.Views;
import java.util.AbstractMap.SimpleEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Takes apart the {@link Live} entries of one walk. Each is first written as if it had been removed
 * from its map, with a plain entry in place of the JDK's node. If the walk reaches its map too, an
 * {@link Attachment} follows. So an entry never takes a map along that nothing else could see.
 */
@SuppressWarnings({"unchecked", "rawtypes"}) // Keys and values are of any type here.
final class LiveEntries {
  /** Says that an entry is the one at this position of its map. */
  record Attachment(Live entry, Map map, int position) {}

  static final Shape ATTACHMENT =
      Shape.built(
              Attachment.class,
              Kind.MUTABLE,
              it -> Parts.of(it.entry, it.map, it.position),
              p -> new Attachment(p.get(0), p.get(1), p.<Integer>get(2)))
          .named("EntryAttachment");

  final Shape shape =
      Shape.built(
              Live.class,
              Kind.MUTABLE,
              it -> Parts.of(it.getKey(), it.lastSeen(), it.isReadOnly(), savableNodeOf(it)),
              p ->
                  new Live(p.get(0), p.get(1), p.<Boolean>get(2), Collections.emptyMap(), p.get(3)))
          .named("LiveEntry");

  private final IdentityHashMap<Object, SimpleEntry> standIns = new IdentityHashMap<>();
  private final List<Live> withJdkNodes = new ArrayList<>();

  static boolean isOne(Object value) {
    return value instanceof Live entry && entry.node() != null;
  }

  /** Returns what must follow the walk, given which maps it has reached. */
  List<Attachment> attachments(Predicate<Object> isReached) {
    var positions = new IdentityHashMap<Map, IdentityHashMap<Object, Integer>>();
    var attachments = new ArrayList<Attachment>();
    for (Live entry : withJdkNodes) {
      var map = (Map) Views.originOf(entry);
      if (isPlain(map) && isReached.test(map)) {
        var position = positions.computeIfAbsent(map, LiveEntries::positionsIn).get(entry.node());
        if (position != null) {
          attachments.add(new Attachment(entry, map, position));
        }
      }
    }
    return attachments;
  }

  /** Must wait until the maps are whole, since filling one again makes new nodes. */
  static void attach(List<Attachment> attachments) {
    var nodes = new IdentityHashMap<Map, Object[]>();
    for (var it : attachments) {
      var ofItsMap = nodes.computeIfAbsent(it.map, map -> map.entrySet().toArray());
      it.entry.attach(it.map, (Map.Entry) ofItsMap[it.position]);
    }
  }

  private Map.Entry savableNodeOf(Live entry) {
    Map.Entry node = requireNonNull(entry.node());
    if (!Shapes.isJdk(node.getClass()) || CollectionShapes.BY_TYPE.containsKey(node.getClass())) {
      return node;
    }
    Object map = Views.originOf(entry);
    if (!isPlain(map) && !neverChanges(map)) {
      throw new Shape.Unfit("Its map cannot be saved: keep its key and its value instead");
    }
    withJdkNodes.add(entry);
    return standIns.computeIfAbsent(node, _ -> new SimpleEntry(node));
  }

  private static boolean isPlain(Object map) {
    return map.getClass() == LinkedHashMap.class || map.getClass() == TreeMap.class;
  }

  private static boolean neverChanges(Object map) {
    var shape = CollectionShapes.BY_TYPE.get(map.getClass());
    return shape != null && shape.kind() == Kind.HOLDER;
  }

  private static IdentityHashMap<Object, Integer> positionsIn(Map<?, ?> map) {
    var positions = new IdentityHashMap<Object, Integer>();
    map.entrySet().forEach(node -> positions.put(node, positions.size()));
    return positions;
  }
}
