package dev.fermata.client;

import dev.fermata.client.json.EqualRecords;
import dev.fermata.client.json.JsonValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks a transaction's {@code no-match}. A node runs none of the client's constructors, so it
 * misses a tuple that only they make equal to a record. The client looks for such a tuple among
 * those that were there at the transaction's position.
 */
final class MissCheck {
  record Take(Query channel, Record record, long count) {}

  /**
   * @param exact whether the tuple may have no fields beyond the query's
   */
  record PlainTake(Query query, boolean exact, long count) {
    boolean isShortIn(List<Snapshot.Row> rows) {
      int fields = JsonValues.toJson(query.match()).size();
      return rows.stream()
              .filter(row -> !exact || row.tuple().size() == fields)
              .mapToLong(Snapshot.Row::count)
              .sum()
          < count;
    }
  }

  private record Search(Query query, Class<? extends Record> type) {}

  private static final String ADVICE =
      "Read the channel, and take the record that you get, under a new id.";

  /** The takes by the texts of their records, with the counts of equal ones added up. */
  private final Map<Search, Map<String, Take>> searches = new LinkedHashMap<>();

  private final String transaction;

  private final List<PlainTake> others;

  MissCheck(String transaction, List<Take> takes, List<PlainTake> others) {
    this.others = List.copyOf(others);
    this.transaction = transaction;
    for (var take : takes) {
      var query = take.channel.matching(EqualRecords.fieldsOfAllEqualTo(take.record));
      searches
          .computeIfAbsent(new Search(query, take.record.getClass()), any -> new HashMap<>())
          .merge(
              EqualRecords.textOf(take.record),
              take,
              (one, other) -> new Take(one.channel, one.record, one.count + other.count));
    }
  }

  List<Query> queries() {
    return searches.keySet().stream().map(search -> search.query.literally()).toList();
  }

  List<Query> queriesOfOthers() {
    return others.stream().map(take -> take.query.literally()).toList();
  }

  boolean isAnotherShortIn(Snapshot ofOthers) {
    var results = ofOthers.results().iterator();
    return others.stream().anyMatch(take -> take.isShortIn(results.next()));
  }

  /** What to throw, if each take of a record had enough equal tuples, and a node misses some. */
  Optional<IllegalArgumentException> missIn(Snapshot snapshot) {
    var results = snapshot.results().iterator();
    var misses = new ArrayList<IllegalArgumentException>();
    for (var search : searches.entrySet()) {
      if (!hasEnough(results.next(), search.getKey().type, search.getValue(), misses)) {
        return Optional.empty();
      }
    }
    return misses.stream().findFirst();
  }

  private boolean hasEnough(
      List<Snapshot.Row> rows,
      Class<? extends Record> type,
      Map<String, Take> takes,
      List<IllegalArgumentException> misses) {
    var equal = new HashMap<String, Long>();
    var examples = new HashMap<String, Snapshot.Row>();
    for (var row : rows) {
      var text = EqualRecords.textOf(row.tuple(), type).orElse("");
      var take = takes.get(text);
      if (take != null) {
        equal.merge(text, row.count(), Long::sum);
        if (!EqualRecords.isFoundByANode(take.record, row.tuple())) {
          examples.putIfAbsent(text, row);
        }
      }
    }
    takes.forEach(
        (text, take) -> {
          var example = examples.get(text);
          if (example != null) {
            misses.add(
                new IllegalArgumentException(
                    """
                The transaction %s found no match, and changed nothing. But %s held %.200s, which \
                is read as an equal %s. A node cannot run that record's constructor. %s"""
                        .formatted(
                            transaction,
                            take.channel.channel(),
                            example.tuple(),
                            type.getSimpleName(),
                            ADVICE)));
          }
        });
    return takes.entrySet().stream()
        .allMatch(take -> equal.getOrDefault(take.getKey(), 0L) >= take.getValue().count);
  }

  /** For a snapshot that is no longer kept, or that this client may not read. */
  IllegalArgumentException impossible(RefusedException why) {
    return new IllegalArgumentException(
        """
        The transaction %s found no match, and changed nothing. A tuple may have been there that \
        its record's constructor makes equal, and the read to check that got %s. %s"""
            .formatted(transaction, why.status(), ADVICE),
        why);
  }
}
