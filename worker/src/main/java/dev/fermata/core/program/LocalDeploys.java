package dev.fermata.core.program;

import dev.fermata.core.schema.Deploy;
import dev.fermata.core.schema.View;
import dev.fermata.core.tuple.Namespace;
import java.util.Map;
import java.util.TreeMap;

/**
 * Translates between the view's stored names of types and services, and one namespace's local ones.
 * The lists of a service's users always have local names.
 */
public final class LocalDeploys {
  private LocalDeploys() {}

  /** A view that has only what this namespace has deployed. */
  public static View in(View view, Namespace namespace) {
    return View.newBuilder()
        .putAllTypes(own(view.getTypesMap(), namespace))
        .putAllRamps(own(view.getRampsMap(), namespace))
        .putAllServices(own(view.getServicesMap(), namespace))
        .putAllServiceLimits(own(view.getServiceLimitsMap(), namespace))
        .putAllServiceRates(own(view.getServiceRatesMap(), namespace))
        .putAllServiceUsers(own(view.getServiceUsersMap(), namespace))
        .build();
  }

  public static Deploy stored(Deploy local, Namespace namespace) {
    var stored = Deploy.newBuilder();
    if (local.hasRampPercent()) {
      stored.setRampPercent(local.getRampPercent());
    }
    return stored
        .setProgram(local.getProgram())
        .setAfter(local.getAfter())
        .addAllTypes(local.getTypesList().stream().map(namespace::stored).toList())
        .putAllServices(stored(local.getServicesMap(), namespace))
        .putAllServiceLimits(stored(local.getServiceLimitsMap(), namespace))
        .putAllServiceRates(stored(local.getServiceRatesMap(), namespace))
        .putAllServiceUsers(stored(local.getServiceUsersMap(), namespace))
        .build();
  }

  private static <T> Map<String, T> stored(Map<String, T> local, Namespace namespace) {
    var stored = new TreeMap<String, T>();
    local.forEach((name, value) -> stored.put(namespace.stored(name), value));
    return stored;
  }

  private static <T> Map<String, T> own(Map<String, T> all, Namespace namespace) {
    var local = new TreeMap<String, T>();
    for (var entry : all.entrySet()) {
      if (namespace.owns(entry.getKey())) {
        local.put(Namespace.localName(entry.getKey()), entry.getValue());
      }
    }
    return local;
  }
}
