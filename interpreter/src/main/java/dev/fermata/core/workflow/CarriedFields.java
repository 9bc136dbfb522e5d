package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.binding.UnknownFields;
import dev.fermata.core.workflow.matching.OwnChannels;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Carries the fields that a record does not declare from a workflow's takes to its puts, so that
 * every record sees a staged tuple as it will be committed.
 *
 * <p>A tuple that is put back on its own channel gets its fields at once. Any other gets them at
 * the commit, when all takes and puts are known. Until then, another record must not look at it.
 *
 * <p>The state is kept as notes in {@link OwnChannels}, where it follows joins and cancellations.
 */
final class CarriedFields {
  private static final ByteString NO_FIELDS = ByteString.copyFromUtf8("{}");
  private static final int DIGEST_CHARS = 64;

  /** Has a note once any copies have been held. */
  private static final ChannelId ANY_HELD = ChannelId.newBuilder().setName("ANY_HELD").build();

  /** What a note says. Checkpoints hold these names. */
  private enum Note {
    /** These copies were taken with a record that lacks some of their fields. */
    HELD,
    /** Such copies were put back, and are no longer held. */
    PUT_BACK,
    /** This put has cancelled the take of a tuple without such fields, while some were held. */
    CANCELLED,
    /** Another record has looked at a channel on which this record had staged tuples. */
    SEEN;

    ChannelId about(Class<?> record, ChannelId channel, ByteString asRead) {
      var digest = Digests.sha256(channel.toByteString().concat(asRead)).toByteArray();
      return ChannelId.newBuilder()
          .setName(name() + " " + record.getName())
          .setKey(HexFormat.of().formatHex(digest) + channel.getName())
          .build();
    }

    static boolean isAbout(Delta note, Class<?> record) {
      return note.getChannel().getName().endsWith(" " + record.getName());
    }

    boolean isKindOf(Delta note) {
      return note.getChannel().getName().startsWith(name() + " ");
    }
  }

  /** A tuple as it will be committed, and the record that wrote it. */
  private record Put(String channel, Class<?> record, ByteString tuple, long copies) {}

  /** A taken tuple that has fields which its record lacks, and is not put back. */
  record Held(String channel, ByteString tuple) {}

  private final OwnChannels channels;
  private final ChannelTypes types;
  private final ByteString input;

  CarriedFields(OwnChannels channels, ChannelTypes types, ByteString input) {
    this.input = input;
    this.channels = channels;
    this.types = types;
  }

  /**
   * Call it before the finding is applied. Throws {@link Stop} if the match has looked at a staged
   * tuple that still lacks a field.
   */
  void matched(int branch, Wait.Matching matching, Finding finding) {

    for (int i = 0; i < matching.asked().size(); i++) {
      if (matching.wants().get(i).shared()) {
        looked(branch, matching.wants().get(i).channel(), recordOf(matching, i));
      }
    }
    for (var pick : finding.getPicksList()) {
      var want = matching.wants().get(pick.getWant());
      if (want.shared() && want.takes() && !pick.getTuple().equals(NO_FIELDS)) {
        // A consumer's take comes before its program runs, so its input is the only record taken.
        var records =
            matching.asked().isEmpty()
                ? types.takenFrom(want.channel().getName())
                : List.<Class<?>>of(recordOf(matching, pick.getWant()));
        for (var record : records) {
          var tuple =
              matching.asked().isEmpty() ? asGiven(pick.getTuple(), record) : pick.getTuple();
          taken(branch, want.channel(), record, tuple, pick.getCopies());
        }
      }
    }
  }

  /** Forgets the take of copies that a reservation has been cut by. */
  void cut(int branch, Wait.Matching take, ByteString tuple, long copies) {
    var record = recordOf(take, 0);
    if (hasHeldAny() && UnknownFields.areIn(tuple, record)) {
      var channel = take.wants().getFirst().channel();
      var place = Note.HELD.about(record, channel, UnknownFields.without(tuple, record));
      long held = channels.firstNotes(place, Integer.MAX_VALUE).getOrDefault(tuple, 0L);
      if (held > 0) {
        channels.note(branch, place, tuple, -Math.min(held, copies));
      }
    }
  }

  /** Throws {@link Stop} if a match may be waiting for a field that a staged tuple still lacks. */
  void blocked(Wait.Matching matching) {
    for (int i = 0; i < matching.asked().size(); i++) {
      if (matching.wants().get(i).shared()) {
        checkComplete(matching.wants().get(i).channel(), recordOf(matching, i));
      }
    }
  }

  /** Returns the tuple to stage: the one that was taken from this channel, if this puts it back. */
  ByteString toPut(int branch, ChannelId channel, Class<?> record, ByteString tuple, long copies) {
    if (!hasHeldAny()) {
      return tuple;
    }
    if (channels.staged(channel, tuple) < 0) {
      channels.note(branch, Note.CANCELLED.about(record, channel, tuple), tuple, 1);
      return tuple;
    }
    var place = Note.HELD.about(record, channel, tuple);
    var held = channels.firstNotes(place, 2);
    if (held.size() != 1 || held.firstEntry().getValue() < copies) {
      return tuple;
    }
    var original = held.firstEntry().getKey();
    channels.note(branch, place, original, -copies);
    channels.note(branch, Note.PUT_BACK.about(record, channel, tuple), original, 1);
    return original;
  }

  /** The changes that a commit would make. Throws {@link Stop} if they might lose a field. */
  List<Delta> deltas() {
    var deltas = channels.deltas();
    if (types.put().isEmpty() || !channels.hasNotes()) {
      return deltas;
    }
    var unknown = unknownFields(deltas);
    if (unknown.isEmpty()) {
      return deltas;
    }
    var net = new LinkedHashMap<Delta, Long>();
    var puts = new ArrayList<Put>();
    for (var delta : deltas) {
      var blank = delta.toBuilder().clearChange();
      var forms =
          restore(
              delta,
              unknown,
              it -> !channels.firstNotes(seen(it, delta.getChannel()), 1).isEmpty());
      forms.forEach((tuple, change) -> net.merge(blank.setTuple(tuple).build(), change, Long::sum));
      var name = delta.getChannel().getName();
      for (var record : types.putOn(name)) {
        if (delta.getChange() > 0 && isWrittenBy(delta, record)) {
          forms.forEach((tuple, copies) -> puts.add(new Put(name, record, tuple, copies)));
        }
      }
    }
    checkMeant(puts, unknownFields(deltas));
    var restored = new ArrayList<Delta>();
    net.forEach(
        (delta, change) -> {
          if (change != 0) {
            Limits.tuple(delta.getTuple());
            restored.add(delta.toBuilder().setChange(change).build());
          }
        });
    Budget.TUPLE_BYTES.check(restored.stream().mapToLong(it -> it.getTuple().size()).sum());
    return restored;
  }

  List<Held> held() {
    return channels.notes().stream()
        .filter(it -> Note.HELD.isKindOf(it) && it.getChange() > 0)
        .map(it -> new Held(it.getChannel().getKey().substring(DIGEST_CHARS), it.getTuple()))
        .toList();
  }

  /** A consumer's tuple, with the key that was added to it if the record reads that. */
  private ByteString asGiven(ByteString stored, Class<?> record) {
    boolean readsKey =
        UnknownFields.areIn(stored, record)
            && !UnknownFields.without(stored, record).equals(UnknownFields.without(input, record));
    return readsKey ? input : stored;
  }

  private void taken(int branch, ChannelId from, Class<?> record, ByteString tuple, long copies) {
    if (UnknownFields.areIn(tuple, record)) {
      var asRead = UnknownFields.without(tuple, record);
      channels.note(branch, Note.HELD.about(record, from, asRead), tuple, copies);
      channels.note(branch, ANY_HELD, NO_FIELDS, 1);
    }
  }

  private void looked(int branch, ChannelId channel, Class<?> record) {
    otherWriters(channel, record)
        .forEach(it -> channels.note(branch, seen(it, channel), NO_FIELDS, 1));
    checkComplete(channel, record);
  }

  private List<Class<?>> otherWriters(ChannelId channel, Class<?> record) {
    return channels.hasStagedPuts(channel)
        ? types.putOn(channel.getName()).stream().filter(it -> it != record).toList()
        : List.of();
  }

  /** Throws {@link Stop} if another record has staged a tuple here that still lacks a field. */
  private void checkComplete(ChannelId channel, Class<?> record) {
    var others = otherWriters(channel, record);
    if (others.isEmpty() || !hasHeldAny()) {
      return;
    }
    var doubtful = channels.stagedPuts(channel);
    doubtful.removeIf(put -> others.stream().noneMatch(it -> isWrittenBy(put, it)));
    if (!doubtful.isEmpty()) {
      var unknown = unknownFields(channels.deltas());
      for (var put : doubtful) {
        var _ = restore(put, unknown, _ -> true);
      }
    }
  }

  /**
   * Throws {@link Stop} if a put was given no fields, as it equals a tuple that was taken without
   * any, but may have meant one that had some.
   */
  private void checkMeant(List<Put> puts, UnknownFields taken) {
    puts.forEach(it -> taken.putBack(it.record, it.tuple, it.copies));
    var doubtful = new ArrayList<>(puts);
    for (var note : channels.notes()) {
      if (Note.CANCELLED.isKindOf(note)) {
        var channel = note.getChannel().getKey().substring(DIGEST_CHARS);
        types.putOn(channel).stream()
            .filter(record -> Note.isAbout(note, record))
            .forEach(record -> doubtful.add(new Put(channel, record, note.getTuple(), 1)));
      }
    }
    for (var put : doubtful) {
      if (put.copies > 0 && taken.isLeftOut(put.record, put.tuple)) {
        throw stop(
            """
            The workflow puts a %s that may stand for either of two that it took, and only one \
            of those has more fields. It puts that on '%s'."""
                .formatted(put.record.getSimpleName(), put.channel));
      }
    }
  }

  private boolean hasHeldAny() {
    return channels.hasNotes() && !channels.firstNotes(ANY_HELD, 1).isEmpty();
  }

  private UnknownFields unknownFields(List<Delta> deltas) {
    var unknown = new UnknownFields();
    for (var delta : deltas) {
      if (delta.getChange() < 0 && !delta.getTuple().equals(NO_FIELDS)) {
        var name = delta.getChannel().getName();
        for (var record : types.takenFrom(name)) {
          if (!UnknownFields.areIn(delta.getTuple(), record)) {
            unknown.taken(name, record, delta.getTuple(), -delta.getChange());
          }
        }
      }
    }
    for (var note : channels.notes()) {
      if (Note.HELD.isKindOf(note) || Note.PUT_BACK.isKindOf(note)) {
        add(note, unknown);
      }
    }
    return unknown;
  }

  private void add(Delta note, UnknownFields unknown) {
    var channel = note.getChannel().getKey().substring(DIGEST_CHARS);
    if (note.getChange() < 0) {
      throw stop(
          "A tuple was put back on '%s' with the fields of one that a dropped branch had taken."
              .formatted(channel));
    }
    for (var record : types.takenFrom(channel)) {
      if (Note.isAbout(note, record)) {
        long held = Note.HELD.isKindOf(note) ? note.getChange() : 0;
        unknown.taken(channel, record, note.getTuple(), held);
      }
    }
  }

  /**
   * @param isSeen whether another record has looked at what this one has staged there
   */
  private Map<ByteString, Long> restore(
      Delta delta, UnknownFields unknown, Predicate<Class<?>> isSeen) {
    var channel = delta.getChannel();
    var unchanged = Map.of(delta.getTuple(), delta.getChange());
    if (delta.getChange() < 0) {
      return unchanged;
    }
    try {
      for (var record : types.putOn(channel.getName())) {
        if (!isWrittenBy(delta, record)) {
          continue;
        }
        var restored = unknown.restore(record, delta.getTuple(), delta.getChange());
        if (changes(restored, delta.getTuple())) {
          checkUnseen(record, channel, isSeen);
          return restored;
        }
      }
      return unchanged;
    } catch (UnknownFields.WouldBeLost e) {
      throw stop(
          "%s The workflow puts a changed one on '%s', which would lose that."
              .formatted(e.getMessage(), Namespace.localName(channel.getName())));
    }
  }

  private static void checkUnseen(Class<?> record, ChannelId channel, Predicate<Class<?>> isSeen) {
    if (isSeen.test(record)) {
      throw stop(
          """
          The workflow puts a %s on '%s' that stands for a tuple with more fields, and then \
          matches there with another record, which would not see those fields."""
              .formatted(record.getSimpleName(), Namespace.localName(channel.getName())));
    }
  }

  private boolean isWrittenBy(Delta put, Class<?> record) {
    return UnknownFields.isWrittenBy(put.getTuple(), record);
  }

  private static boolean changes(Map<ByteString, Long> restored, ByteString tuple) {
    return restored.entrySet().stream()
        .anyMatch(it -> it.getValue() > 0 && !tuple.equals(it.getKey()));
  }

  private static ChannelId seen(Class<?> record, ChannelId channel) {
    return Note.SEEN.about(record, channel, ByteString.EMPTY);
  }

  private static Class<?> recordOf(Wait.Matching matching, int want) {
    return matching.asked().get(want).pattern().channel().type();
  }

  private static Stop stop(String problem) {
    return new Stop(
        Stop.UNKNOWN_FIELD,
        problem
            + " Nothing was committed. Deploy a program whose record has the field, or names it in"
            + " @Retired.");
  }
}
