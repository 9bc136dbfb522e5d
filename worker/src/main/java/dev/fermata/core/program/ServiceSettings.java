package dev.fermata.core.program;

import dev.fermata.core.schema.CallRate;
import dev.fermata.core.schema.ServiceUsers;
import dev.fermata.core.schema.View;
import dev.fermata.core.service.ServiceLimits;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A deploy's settings for services. Service names are shared by the whole cluster, so the view
 * lists the workflow types that use each. A deploy may change a service that another program uses
 * only if it says so explicitly.
 *
 * @param addresses base URLs
 * @param limits the most calls at once; 0 removes a limit
 * @param rates one of no calls removes a rate
 * @param shared the services that may be changed although other programs use them
 */
public record ServiceSettings(
    Map<String, String> addresses,
    Map<String, Integer> limits,
    Map<String, CallRate> rates,
    Set<String> shared) {

  /** Leaves the rates as they are. */
  public ServiceSettings(
      Map<String, String> addresses, Map<String, Integer> limits, Set<String> shared) {
    this(addresses, limits, Map.of(), shared);
  }

  public static ServiceSettings of(Map<String, String> addresses) {
    return new ServiceSettings(addresses, Map.of(), Set.of());
  }

  /** Why a program with these types may not be deployed with these settings. */
  public List<String> conflicts(View view, Set<String> types) {
    var conflicts = new ArrayList<String>();
    for (var name : named()) {
      var others = usersOf(view, name);
      others.removeAll(earlierVersions(view, types));
      if (changes(view, name) && !others.isEmpty() && !shared.contains(name)) {
        conflicts.add(
            ("The service '%s', now at %s, is also used by the workflow types %s, and this deploy would change it for them."
                    + " Give yours another name, or add --change-shared %s.")
                .formatted(name, view.getServicesOrDefault(name, "no address"), others, name));
      }
    }
    return conflicts;
  }

  /**
   * The lists of users that change in the view, once a program with these types and calls is
   * deployed.
   */
  public Map<String, ServiceUsers> users(View view, Set<String> types, Set<String> called) {
    var earlier = earlierVersions(view, types);
    var names = named();
    called.stream().filter(Namespace.DEFAULT::owns).forEach(names::add); // No other can be called.

    names.addAll(view.getServicesMap().keySet());
    var changed = new TreeMap<String, ServiceUsers>();
    for (var name : names) {
      var users = usersOf(view, name);
      // Workflows of an earlier version may still call it, so the program stays among its users.
      if (users.removeAll(earlier) || named().contains(name) || called.contains(name)) {
        users.addAll(types);
      }
      var entry = ServiceUsers.newBuilder().addAllTypes(users).build();
      if (!entry.equals(view.getServiceUsersMap().get(name))) {
        changed.put(name, entry);
      }
    }
    return changed;
  }

  public boolean hasOnlyLocalNames() {
    return named().stream().allMatch(Namespace.DEFAULT::owns);
  }

  private NavigableSet<String> named() {
    var names = new TreeSet<>(addresses.keySet());
    names.addAll(limits.keySet());
    names.addAll(rates.keySet());
    return names;
  }

  /**
   * Whether this deploy changes a service's address or limit. Setting its first address is no
   * change.
   */
  private boolean changes(View view, String name) {
    var address = view.getServicesMap().get(name);
    int limit = view.getServiceLimitsOrDefault(name, 0);
    var rate = ServiceLimits.rate(view, name);
    return address != null
        && (!addresses.getOrDefault(name, address).equals(address)
            || limits.getOrDefault(name, limit) != limit
            || !rates.getOrDefault(name, rate).equals(rate));
  }

  /** The types that use a service. A service that predates these lists may be used by any type. */
  private static NavigableSet<String> usersOf(View view, String name) {
    var users = view.getServiceUsersMap().get(name);
    if (users != null) {
      return new TreeSet<>(users.getTypesList());
    }
    return new TreeSet<>(
        view.containsServices(name) ? view.getTypesMap().keySet() : Collections.<String>emptySet());
  }

  /** These types, and all others of the programs that run them now. */
  private static Set<String> earlierVersions(View view, Set<String> types) {
    var deployed = view.getTypesMap();
    var programs = types.stream().filter(deployed::containsKey).map(deployed::get).toList();
    var all = new TreeSet<>(types);
    deployed.keySet().stream()
        .filter(type -> programs.contains(deployed.get(type)))
        .forEach(all::add);
    return all;
  }
}
