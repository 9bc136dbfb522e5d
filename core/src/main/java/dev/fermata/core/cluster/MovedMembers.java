package dev.fermata.core.cluster;

import dev.fermata.core.schema.Gossip;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.Views;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Introduces members that have new addresses to each other, while the view still has the old ones.
 * After a power cut the view cannot change until they have met, and all they know is their seeds.
 * The transport takes an address only from the member itself, so an introduction is just a hint.
 */
final class MovedMembers {
  private final String ownAddress;

  /** The new address of each member that this node has heard from one. */
  private final Map<String, String> heardAt = new LinkedHashMap<>();

  private final Set<String> introduced = new LinkedHashSet<>();

  MovedMembers(String ownAddress) {
    this.ownAddress = ownAddress;
  }

  void onGossip(Gossip gossip, View view) {
    var sender = gossip.getSender();
    var member = Views.node(view, sender.getId());
    if (member.isEmpty() || !gossip.getCluster().equals(view.getCluster())) {
      return;
    }
    if (member.get().getPeer().equals(sender.getPeer())) {
      heardAt.remove(sender.getId());
    } else {
      heardAt.put(sender.getId(), sender.getPeer());
    }
    for (var address : gossip.getMovedToList()) {
      if (introduced.size() < view.getNodesCount() && isStranger(address)) {
        introduced.add(address);
      }
    }
  }

  private boolean isStranger(String address) {
    return address.contains(":") && !address.equals(ownAddress) && !heardAt.containsValue(address);
  }

  /** The addresses to pass on in an answer. */
  List<String> addresses() {
    return List.copyOf(heardAt.values());
  }

  /** The addresses that others have named since the last call, at which to ask. */
  List<String> takeIntroduced() {
    var due = List.copyOf(introduced);
    introduced.clear();
    return due;
  }

  /** Forgets all, since the view is current again. */
  void clear() {
    heardAt.clear();
    introduced.clear();
  }
}
