package dev.fermata.core.workflow.format;

import dev.fermata.api.Http;
import dev.fermata.api.Operation;
import dev.fermata.continuations.loader.HostCall;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The names of the records that a program declares as its operations' answers. An operation goes by
 * "service/name", or by its record's name if those are no literals.
 */
public final class AnswerTypes {
  private final Map<String, Set<String>> byOperation = new TreeMap<>();
  private final Set<String> headerReaders = new TreeSet<>();

  /**
   * @param records any of these may be the answer of an operation whose class is no literal
   */
  public AnswerTypes(List<HostCall> calls, Collection<? extends Class<?>> records) {
    for (var call : calls) {
      if (call.owner().equals(Operation.class.getName())
          && (call.method().equals("of") || call.method().equals("<init>"))) {
        var literals = call.literals();
        if (literals.isEmpty() || !(literals.getLast() instanceof Class<?> answer)) {
          records.forEach(record -> add(record.getName(), record));
        } else if (literals.size() == 3) {
          add(literals.get(0) + "/" + literals.get(1), answer);
        } else {
          add(answer.getName(), answer);
        }
      }
    }
  }

  /** Empty if the program declares no such operation. */
  public Set<String> of(String operation) {
    return byOperation.getOrDefault(operation, Set.of());
  }

  /** Returns the operation that a deed's label names, or else all. A question has no label. */
  public List<String> operationsFor(String label) {
    var words = List.of(label.split(" ", 3));
    var named = words.stream().limit(2).filter(byOperation::containsKey).toList();
    return named.isEmpty() ? List.copyOf(byOperation.keySet()) : named;
  }

  /** The operations that have a record with a header among its components. */
  public Set<String> headerReaders() {
    return headerReaders;
  }

  private void add(String operation, Class<?> record) {
    byOperation.computeIfAbsent(operation, _ -> new TreeSet<>()).add(record.getName());
    if (record.isRecord()
        && Stream.of(record.getRecordComponents())
            .anyMatch(it -> it.isAnnotationPresent(Http.Header.class))) {
      headerReaders.add(operation);
    }
  }
}
