package dev.fermata.core.cluster;

import static java.util.function.Predicate.not;

import dev.fermata.core.schema.Gossip;
import dev.fermata.core.schema.TokenStoreStep;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The step of a bootstrap that marks the founders' token store. The first node writes the mark, and
 * all others must then find that very mark. So folders that only have the same path on each machine
 * do not pass for one store.
 */
final class SharedStoreCheck {
  private final List<String> addresses;
  private final Map<String, TokenStoreStep> answers = new LinkedHashMap<>();

  /** Takes the addresses of the nodes that have a store, in the order of their ids. */
  SharedStoreCheck(List<String> addresses) {
    this.addresses = addresses;
  }

  void onAnswer(Gossip answer) {
    if (answer.hasTokenStore() && addresses.contains(answer.getAskedAs())) {
      answers.putIfAbsent(answer.getAskedAs(), answer.getTokenStore());
    }
  }

  /** The nodes to ask now. There are none once all have answered. */
  List<String> awaited() {
    var silent = addresses.stream().filter(not(answers::containsKey));
    return answers.isEmpty() ? silent.limit(1).toList() : silent.toList();
  }

  TokenStoreStep request(String cluster) {
    return TokenStoreStep.newBuilder().setMarks(answers.isEmpty()).setCluster(cluster).build();
  }

  /** Why the answers so far rule the bootstrap out, if they do. */
  Optional<String> objection() {
    return answers.keySet().stream().flatMap(address -> objectionOf(address).stream()).findFirst();
  }

  private Optional<String> objectionOf(String address) {
    String first = addresses.getFirst();
    TokenStoreStep answer = answers.getOrDefault(address, TokenStoreStep.getDefaultInstance());
    String marked = answers.getOrDefault(first, answer).getId();
    if (address.equals(first)) {
      return Optional.of(answer.getTrouble())
          .filter(not(String::isEmpty))
          .map(why -> "%s cannot use its token store: %s".formatted(address, why));
    }
    if (answer.getId().equals(marked)) {
      return Optional.empty();
    }
    String found = answer.getId().isEmpty() ? answer.getTrouble() : "it has another mark";
    return Optional.of(
        "all nodes need one token store, but %s does not reach the one that %s has marked. Give them the same bucket, or a folder that all have mounted. Of its own it says: %s"
            .formatted(address, first, found));
  }
}
