#!/bin/bash
# Replaces the StatefulSet's outdated pods, one at a time. It evicts them, so the disruption budget
# counts them together with pods that are down or being drained.

# Takes the next step, and succeeds once no pod is outdated.
step() {
  local set pods outdated next
  set=$(api "/apis/apps/v1/namespaces/$NAMESPACE/statefulsets/$RELEASE") &&
    jq --exit-status '.status.observedGeneration == .metadata.generation' <<<"$set" >/dev/null &&
    pods=$(api "/api/v1/namespaces/$NAMESPACE/pods?labelSelector=$SELECTOR") &&
    outdated=$(jq --arg revision "$(jq --raw-output .status.updateRevision <<<"$set")" '
      [.items[] | select(.metadata.labels["controller-revision-hash"] != $revision)
        | {name: .metadata.name, uid: .metadata.uid, ending: (.metadata | has("deletionTimestamp")),
           ready: any(.status.conditions[]?; .type == "Ready" and .status == "True")}]' <<<"$pods") ||
    return 1
  [ "$outdated" != "[]" ] || return 0

  # A ready pod goes only when all have been ready for a while. One that is not may be the broken one.
  next=$(jq --compact-output --argjson calm "$(jq '.status.availableReplicas == .spec.replicas' <<<"$set")" '
    map(select((.ending | not) and ($calm or (.ready | not)))) | last // empty
      | {apiVersion: "policy/v1", kind: "Eviction", metadata: {name}, deleteOptions: {preconditions: {uid}}}' \
    <<<"$outdated")
  evict "$next" || echo "Waiting until all pods are ready. $(jq length <<<"$outdated") are outdated."
  return 1
}

evict() {
  local pod
  [ -n "$1" ] && pod=$(jq --raw-output .metadata.name <<<"$1") &&
    api "/api/v1/namespaces/$NAMESPACE/pods/$pod/eviction" --json "$1" >/dev/null &&
    echo "Replacing $pod."
}

until step; do sleep 2; done
echo "No pod is outdated."
